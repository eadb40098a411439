// The whole core against late links, wrong clocks and changes of lineage.
#include <deque>
#include <set>

#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

/// The parameter says whether the terminal's kernel calls its clock synchronised.
class Freshness : public testing::TestWithParam<bool> {
 protected:
  Freshness() {
    begin_lineage(1);
    restart();
  }

  [[nodiscard]] FeedTime true_time() const { return FeedTime(now.time_since_epoch() + 500'000h); }

  void begin_lineage(Lineage lineage) {
    broadcaster.reset();
    store = loaded_store(10);
    broadcaster.emplace(Rig::kFeed, lineage, wire::certify(root, Rig::kFeed, wire::KeySeed{2}, 1),
                        broadcast::AirSettings{.rate_bits_per_second = 500'000}, store,
                        [](const auto& job) { job(); });
    commit();
    broadcaster->take_over(1, 0, now);
  }

  void restart() {
    terminal.emplace(
        core::CoreSettings{.feed = Rig::kFeed, .root_key = wire::public_key_of(root), .clock_bound = bound},
        remembered, now, true_time() + wall_error);
    read = terminal->open({.keys = {numbered_key(1)}});
  }

  void commit() {
    const FeedTime time = true_time() + feed_error;
    broadcaster->committed(
        {store.version() + 1, time, 1, false, {}, report_codec::encode_changes(store.schema(), {})}, {},
        store.apply({}), now);
  }

  void carry_air() {
    std::vector<Bytes> datagrams;
    broadcaster->poll(now, datagrams);
    for (Bytes& datagram : datagrams) link.emplace_back(now, std::move(datagram));
    for (; !link.empty() && link.front().first + lag <= now; link.pop_front())
      terminal->receive(link.front().second, now);
  }

  /// Asks at every version, checks each answer's age and order, and gives the last condition.
  core::Condition run(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += 25ms;
      terminal->observe_wall_clock(now, true_time() + wall_error,
                                   GetParam() ? std::optional<Duration>(10ms) : std::nullopt);
      commit();
      carry_air();
      terminal->advance(now);
      const core::Outcome outcome = terminal->answer(read, now);
      if (const auto* answer = std::get_if<core::CoreAnswer>(&outcome)) check(*answer);
      conditions.insert(terminal->status(now).condition);
      if (const auto due = terminal->to_remember(now, true_time() + wall_error))
        terminal->saved(remembered = *due);
    }
    return terminal->status(now).condition;
  }

  void check(const core::CoreAnswer& answer) {
    const Duration age = true_time() - answer.time;
    ASSERT_LE(age, 10s);
    ASSERT_LE(age, answer.age + 50ms);
    const std::pair position(answer.lineage, answer.version);
    ASSERT_GE(position, std::exchange(returned, position));
  }

  const wire::KeySeed root{1};
  Instant now{1000s};
  Duration lag{};
  Duration wall_error{};
  Duration feed_error{};
  Duration bound = 2s;
  store::Store store = loaded_store(10);
  std::optional<broadcast::Broadcaster> broadcaster;
  std::deque<std::pair<Instant, Bytes>> link;
  core::Remembered remembered;
  std::optional<core::TerminalCore> terminal;
  core::ReadId read = 0;
  std::pair<Lineage, Version> returned;
  std::set<core::Condition> conditions;  ///< All that the terminal has been in.
};

INSTANTIATE_TEST_SUITE_P(Terminal, Freshness, testing::Bool(),
                         [](const auto& kind) { return kind.param ? "Synchronised" : "FreeRunning"; });

TEST_P(Freshness, ALinkThatIsLaterAtEachRestartIsNeverFreshAndMayBeRepaired) {
  for (int start = 1; start <= 8; ++start) {
    lag = start * 1500ms;
    restart();
    EXPECT_EQ(run(20s) == core::Condition::kLive, lag < 8s) << start;
  }
  lag = {};
  EXPECT_EQ(run(1s), core::Condition::kLive);
}

TEST_P(Freshness, AnOldFolderAndALateLinkGiveNoEarlierVersion) {
  lag = 6s;
  run(20s);
  const core::Remembered old = remembered;
  lag = {};
  run(1s);
  const auto heard_late = [&](Duration span) {  // The slower line has yet to deliver all of this.
    std::deque<std::pair<Instant, Bytes>> slower;
    for (const Instant end = now + span; now < end;) {
      lag = 1h;
      run(25ms);
      for (const auto& packet : link) terminal->receive(slower.emplace_back(packet).second, now);
      link.clear();
    }
    return slower;
  };
  link = heard_late(6s);
  ASSERT_GT(returned.second + 10, store.version());
  lag = 6s;
  remembered = old;
  restart();
  EXPECT_EQ(run(10s), core::Condition::kLive);
}

TEST_P(Freshness, ALateLineAfterALongSleepIsStale) {
  ASSERT_EQ(run(5s), core::Condition::kLive);
  now += 14h;
  lag = 14s;
  EXPECT_EQ(run(30s), core::Condition::kTooOld);
}

TEST_P(Freshness, AWideBoundIsDoubtUnlessTheClockIsSynchronised) {
  bound = 30s;
  lag = 25s;
  restart();
  EXPECT_NE(run(70s), core::Condition::kLive);
  lag = {};
  EXPECT_EQ(run(2s), GetParam() ? core::Condition::kLive : core::Condition::kClockSkew);
}

TEST_P(Freshness, ASlowClockThatIsCorrectedAnswers) {
  wall_error = -15s;
  restart();
  EXPECT_EQ(run(3s), core::Condition::kClockSkew);
  wall_error = {};
  EXPECT_EQ(run(1s), core::Condition::kLive);
}

TEST_P(Freshness, AFeedThatStepsForwardIsAnsweredFromAtOnce) {
  feed_error = -12s;
  EXPECT_NE(run(3s), core::Condition::kLive);
  feed_error = {};
  EXPECT_EQ(run(500ms), core::Condition::kLive);
}

TEST_P(Freshness, ANewLineageStartsTimeAfreshAndIsCheckedAgain) {
  ASSERT_EQ(run(5s), core::Condition::kLive);
  feed_error = 1h;
  run(5s);
  ASSERT_GT(remembered.floor, true_time() + 1h);
  const core::Remembered ahead = remembered;

  feed_error = {};
  begin_lineage(2);
  EXPECT_EQ(run(500ms), core::Condition::kLive) << "a terminal that was listening waits for nothing";
  remembered = ahead;
  restart();
  EXPECT_EQ(run(2500ms), core::Condition::kLive);

  feed_error = 1h;
  begin_lineage(3);
  EXPECT_EQ(run(5s), core::Condition::kClockSkew);
  EXPECT_EQ(returned.first, 2U);
}

TEST_P(Freshness, SaysWhenOnlyALowerLineageIsOnAir) {
  begin_lineage(5);
  ASSERT_EQ(run(5s), core::Condition::kLive);
  begin_lineage(4);
  EXPECT_EQ(run(4s), core::Condition::kOldLineage);
  restart();
  EXPECT_EQ(run(1s), core::Condition::kOldLineage);
  begin_lineage(6);
  EXPECT_EQ(run(3s), core::Condition::kLive);
}

TEST_P(Freshness, ANormalStartOnlyTunesIn) {
  const std::set normal{core::Condition::kTuningIn, core::Condition::kLive};
  run(5s);
  EXPECT_EQ(conditions, normal);

  std::vector<Bytes> pieces;
  terminal->save_cache([&](ByteView piece) { pieces.emplace_back(piece.begin(), piece.end()); });
  run(5s);
  restart();
  for (const Bytes& piece : pieces) terminal->restore_cache(piece);
  run(6s);
  EXPECT_EQ(conditions, normal);
}

}  // namespace
}  // namespace kestrel::terminal_testing
