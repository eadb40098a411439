// Which lineage a terminal follows, and when its cache passes to a later one.
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

constexpr std::size_t kFewRecords = 2000;
const Descent kFirst{.rank = {10, 20}, .name = 1};

/// A feed whose first key is set to `name` after two seconds. Two of them have the same versions.
class History : public Rig {
 public:
  History(const Descent& descent, const std::string& name) : Rig(noisy_store(kFewRecords, 20)) {
    loss = 0;
    go_on_as(descent);
    run(2s);
    commit_now({set_name(numbered_key(0), name)});
    run(3s);
  }

  void go_on_as(const Descent& descent, Epoch epoch = 1) {
    broadcaster.stand_down();
    broadcaster.continue_as(descent);
    broadcaster.take_over(epoch, store.version(), now);
  }

  std::optional<core::CoreAnswer> read_first(Duration most) {
    return read({.keys = {numbered_key(0)}}, most);
  }

  /// Takes the other's terminal, which has just read that key.
  void take_terminal_of(History& other) {
    ASSERT_TRUE(other.read_first(5s));
    run(other.now - now);
    terminal = std::move(other.terminal);
    remembered = other.remembered;
    terminal->take_events();
  }

  [[nodiscard]] bool dropped_cache() const {
    return std::ranges::count(terminal->take_events(), core::CoreEvent::Kind::kNewLineage,
                              &core::CoreEvent::kind) > 0;
  }
};

enum class Was : std::uint8_t { kRunning, kOff, kOffAndLostItsFloor };

class Lineages : public testing::TestWithParam<Was> {
 protected:
  void move_terminal(History& from, History& to) {
    ASSERT_NO_FATAL_FAILURE(to.take_terminal_of(from));
    if (GetParam() == Was::kOffAndLostItsFloor) to.remembered = {};
    if (GetParam() != Was::kRunning) to.restart_with(to.save_cache());
  }
};

INSTANTIATE_TEST_SUITE_P(ATerminalThatWas, Lineages,
                         testing::Values(Was::kRunning, Was::kOff, Was::kOffAndLostItsFloor));

TEST_P(Lineages, AnotherHistoryUnderTheSameNumberIsIgnored) {
  History first(kFirst, "first");
  History twin({.rank = kFirst.rank, .name = 2}, "twin");
  ASSERT_NO_FATAL_FAILURE(move_terminal(first, twin));
  twin.run(1s);
  EXPECT_FALSE(twin.read_first(8s));
  EXPECT_EQ(twin.pending.condition, core::Condition::kOldLineage);

  twin.go_on_as({{10, 21}, 3, {{20, twin.store.version(), 2, 1}}}, 2);
  EXPECT_TRUE(twin.read_first(10s));
  EXPECT_TRUE(twin.dropped_cache());
}

TEST_P(Lineages, AnEarlierSiteIsIgnoredHoweverHighItsNumberIs) {
  History successor(kFirst, "successor");
  History abandoned({.rank = {9, 1000}, .name = 2}, "abandoned");
  ASSERT_NO_FATAL_FAILURE(move_terminal(successor, abandoned));
  abandoned.run(1s);
  EXPECT_FALSE(abandoned.read_first(8s));
  EXPECT_EQ(abandoned.pending.condition, core::Condition::kOldLineage);

  // Its pages must not have put those of the successor out of reach either.
  successor.power_on();
  successor.run(abandoned.now - successor.now);
  successor.terminal = std::move(abandoned.terminal);
  successor.traffic = [&] { return std::vector{set_name(numbered_key(0), noise(successor.random, 5))}; };
  successor.black_out(200s);
  EXPECT_TRUE(successor.read_first(20s));
}

TEST_P(Lineages, ACacheStaysOnlyIfAllThatWasHeardIsInherited) {
  const std::vector<std::pair<bool, std::function<void(Ancestor&)>>> cases{
      {true, [](Ancestor&) {}},
      {false, [](Ancestor& ancestor) { --ancestor.last; }},
      {false, [](Ancestor& ancestor) { --ancestor.epoch; }},
      {false, [](Ancestor& ancestor) { --ancestor.lineage; }},
      {false, [](Ancestor& ancestor) { ++ancestor.name; }}};
  for (const auto& [inherits, alter] : cases) {
    History feed(kFirst, "first");
    Version heard = 0;
    feed.settings.observer = [&](const wire::Block& block) { heard = std::max(heard, block.label.reach); };
    feed.power_on();
    ASSERT_TRUE(feed.read_first(10s));
    if (GetParam() == Was::kOffAndLostItsFloor) feed.remembered = {};
    if (GetParam() != Was::kRunning) feed.restart_with(feed.save_cache());
    Ancestor ancestor{20, heard, 1, 1};
    alter(ancestor);
    feed.go_on_as({{10, 22}, 3, {ancestor, {21, feed.store.version(), 2, 1}}}, 2);
    feed.run(1s);
    EXPECT_EQ(feed.read_first(10s).value().lineage, 22U);
    EXPECT_NE(feed.dropped_cache(), inherits);
  }
}

TEST(Lineage, APastTimeIsMissedAtEveryMomentOfARestartThatKeepsTheCache) {
  History feed(kFirst, "first");
  const FeedTime past = feed.wall() - 201ms;  // It is no version's own stamp.
  ASSERT_TRUE(feed.read_first(5s));
  feed.run(500ms);
  // With nothing left to replay, the next report is the new lineage's own.
  feed.run_until([&] { return feed.status().version == feed.store.version(); });
  const FeedTime last = feed.status().time;
  feed.go_on_as({{10, 21}, 2, {{20, feed.store.version(), 1, 1}}}, 2);
  // Pages name the new lineage before any of its reports has come.
  feed.drops = [](ByteView datagram) { return wire::is_report_packet(datagram); };
  feed.run_until([&] { return feed.status().lineage == 21; });
  const core::PinId in_doubt = feed.pin({past});
  const core::PinId to_come = feed.pin({feed.wall()});
  EXPECT_FALSE(feed.read({.keys = {numbered_key(0)}, .pin = in_doubt}, 0s));
  EXPECT_EQ(feed.pending.condition, core::Condition::kAborted) << "it need not wait for a report";
  feed.drops = [](ByteView) { return false; };
  feed.run_until([&] { return feed.status().all_groups_live; });
  ASSERT_FALSE(feed.dropped_cache());
  for (const core::PinId pin : {in_doubt, feed.pin({past}), feed.pin({last})}) {
    EXPECT_FALSE(feed.read({.keys = {numbered_key(0)}, .pin = pin}, 1s));
    EXPECT_EQ(feed.pending.abort_cause, core::AbortCause::kTimeMissed);
  }
  EXPECT_TRUE(feed.read({.keys = {numbered_key(0)}, .pin = to_come}, 1s)) << feed.pending.reason;
}

TEST(Lineage, ItsReplayOfInheritedVersionsTakesNoTerminalBackBelowItsFloor) {
  History feed(kFirst, "first");
  feed.run(5s);
  ASSERT_TRUE(feed.read_first(10s));
  const SavedCache cache = feed.save_cache();
  const Version cached = feed.store.version();
  feed.traffic = [&] { return std::vector{set_name(numbered_key(1), noise(feed.random, 15000))}; };
  feed.run(6s);
  const Version returned = feed.read_first(5s).value().version;
  feed.broadcaster.stand_down();
  feed.broadcaster.continue_as({{10, 21}, 2, {{20, feed.store.version(), 1, 1}}});
  feed.broadcaster.take_over(2, cached - 3, feed.now);

  // Its clock is slow by as much as its link is late, so only the floor can tell.
  feed.terminal =
      std::make_unique<core::TerminalCore>(feed.settings, feed.remembered, feed.now - 9s, feed.wall() - 9s);
  for (const Bytes& piece : cache) feed.terminal->restore_cache(piece);
  feed.run_until([&] { return feed.status().condition == core::Condition::kLive; });
  EXPECT_GE(feed.status().version, returned);
  EXPECT_GE(feed.read({.keys = {numbered_key(0)}, .pin = feed.pin()}, 20s).value().version, returned);
}

TEST(Lineage, ACacheInDoubtServesNothingAndIsSavedAsOfItsOwnLineage) {
  History first(kFirst, "first");
  History fork({.rank = {10, 21}, .name = 2}, "fork");
  ASSERT_NO_FATAL_FAILURE(fork.take_terminal_of(first));
  // Only the pages' manifests come, and no beacon.
  fork.drops = [](ByteView datagram) { return wire::is_report_packet(datagram); };
  fork.run_until([&] { return fork.status().lineage == 21; });
  ASSERT_NE(fork.status().pages_held, 0U);
  EXPECT_FALSE(fork.read_first(0s));
  fork.drops = [](ByteView) { return false; };
  fork.restart_with(fork.save_cache());
  EXPECT_TRUE(fork.read_first(10s));
  EXPECT_TRUE(fork.dropped_cache());
}

}  // namespace
}  // namespace kestrel::terminal_testing
