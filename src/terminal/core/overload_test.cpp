// Publishers that take all the air that admission gives them.
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

constexpr std::size_t kNameBytes = 150;

/// Renames some of the first `busy` records: at most `most` in each version, and as many as there is room
/// for. With several `lengths`, a report cannot be undone without old values.
void fill_the_air(Rig& rig, std::size_t busy, std::size_t most, std::size_t lengths = 1) {
  rig.traffic = [&rig, busy, most, lengths] {
    const std::size_t room = rig.broadcaster.report_room() / (kNameBytes + 10);
    std::vector<Command> commands;
    for (std::string& key : rig.some_keys(std::min(room, most), busy))
      commands.push_back(
          set_name(std::move(key), noise(rig.random, kNameBytes - rig.store.version() % lengths)));
    return commands;
  };
}

TEST(Overload, LeavesRepairEnoughAirForAReadToEndThroughBurstsOfLoss) {
  constexpr std::size_t kStored = 4000;
  Rig rig(noisy_store(kStored, kNameBytes), 16'000'000);
  fill_the_air(rig, kStored / 4, 400);
  rig.run(30s);
  ASSERT_GT(rig.broadcaster.status().backlog, 2s);
  rig.drops = [&](ByteView) { return rig.now.time_since_epoch() % 3100ms < 50ms; };
  rig.power_on();
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kStored)}, 300s)) << rig.pending.reason;
}

/// A cache that holds the whole market, on a link that loses nothing.
class Queue : public testing::Test {
 public:
  Queue() : rig(noisy_store(kStored, kNameBytes), 16'000'000) {
    rig.loss = 0;
    rig.run(20s);
  }

  core::Query query(std::optional<core::PinId> pin = {}) {
    return {.keys = rig.some_keys(300, kStored), .pin = pin};
  }

  static constexpr std::size_t kStored = 4000;
  Rig rig;
};

TEST_F(Queue, OfReportsHoldsUpNoReadThoughPagesOvertakeIt) {
  fill_the_air(rig, kStored, 400);
  rig.run(15s);
  ASSERT_GT(rig.broadcaster.status().backlog, 2s);
  for (int read = 0; read < 10; ++read, rig.run(700ms))
    EXPECT_TRUE(rig.read(query(), 400ms)) << rig.pending.reason;
}

TEST_F(Queue, OfReportsLeavesASnapshotInNoNeedOfOldValues) {
  rig.broadcaster.change_settings(
      {.rate_bits_per_second = 4'000'000, .terminal_cache_bytes = 16'000'000, .history_share = 0});
  fill_the_air(rig, kStored, 400, 50);
  rig.run(15s);
  for (int snapshot = 0; snapshot < 5; ++snapshot) {
    const core::PinId pin = rig.pin();
    for (int step = 0; step < 2; ++step, rig.run(1s))
      EXPECT_TRUE(rig.read(query(pin), 1s)) << rig.pending.reason;
  }
}

TEST(Overload, ThatOldValuesCannotFollowAbortsNoSnapshotWhosePagesCameBeforeIt) {
  Rig rig(noisy_store(kRecords, kNameBytes), 16'000'000);
  rig.loss = 0;
  rig.run(20s);
  rig.power_on();
  ASSERT_TRUE(rig.read({.keys = {numbered_key(1)}, .fields = {{"bid"}}}, 10s));
  const core::PinId pin = rig.pin();
  ASSERT_LT(rig.status().pages_held, rig.status().pages_on_air);
  rig.run_until([&] { return rig.status().pages_held == rig.status().pages_on_air; });
  rig.broadcaster.change_settings(
      {.rate_bits_per_second = 4'000'000, .terminal_cache_bytes = 16'000'000, .history_share = 0});
  rig.run(1s);
  fill_the_air(rig, kRecords, 20, 50);
  rig.run(5s);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords), .pin = pin}, 1s)) << rig.pending.reason;
}

TEST(Overload, OnTheSlowestLinkQueuesNoMoreThanATakeoverCouldSendAgainInTime) {
  broadcast::AirSettings air{.rate_bits_per_second = 64'000};
  air.fit_packets_to_rate();
  Rig rig(noisy_store(100, kNameBytes), air.terminal_cache_bytes, air.rate_bits_per_second);
  rig.broadcaster.change_settings(air);
  rig.loss = 0;
  rig.run(5s);
  fill_the_air(rig, 100, 3);
  Version most_behind = 0;
  for (int second = 0; second < 60; ++second, rig.run(1s))
    most_behind = std::max(most_behind, rig.store.version() - rig.status().version);
  const Duration longest_wait = most_behind * rig.broadcaster.report_interval();
  EXPECT_GT(longest_wait, 1s);
  EXPECT_LT(longest_wait, kOnAirDeadline / 2 - 1s);
}

TEST(Overload, ATerminalThatIsShortOfTimeRecodesNothing) {
  Rig rig(noisy_store(kRecords, 450), 10'400'000);
  std::size_t jobs = 0;
  rig.settings.background = [&](const auto& job) {
    ++jobs;
    job();
  };
  rig.power_on();
  rig.run(5s);
  rig.terminal->set_short_of_time(true);
  rename_too(rig, 8, 450);
  rig.run(3 * rig.status().cycle);
  EXPECT_EQ(jobs, 0U);
  rig.terminal->set_short_of_time(false);
  rig.run(rig.status().cycle);
  EXPECT_GT(jobs, 0U);
}

}  // namespace
}  // namespace kestrel::terminal_testing
