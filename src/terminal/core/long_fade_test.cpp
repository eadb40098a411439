#include "expected_failure.h"
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

TEST(LongFade, APinByTimeOutlivesOneThatLeavesItThreeSecondsForRepair) {
  Rig rig(noisy_store(kRecords, 68), 16'000'000, 2'000'000);
  rig.loss = 0;
  tick_prices(rig, 12);
  rig.run(60s);
  const Duration allowed = rig.status().oldest_allowed;
  ASSERT_GT(allowed, 12s);
  ASSERT_LT(allowed, 18s);
  const core::ReadId read =
      rig.terminal->open({.keys = {numbered_key(1)}, .pin = rig.pin({rig.wall() + 1s})});
  rig.run(900ms);
  rig.black_out(allowed - 3s);
  EXPECT_TRUE(rig.await(read, 10s)) << rig.pending.reason;
}

// A terminal knows only the announced cycle, and has to assume that it is a quarter too long.
TEST(LongFade, APinByTimeLastsTwoRealCyclesWhileRepairCoversTheFade) {
  Rig rig(noisy_store(kRecords, 60), 16'000'000, 2'000'000);
  rig.loss = 0;
  tick_prices(rig, 3);
  rig.run(60s);
  const Duration allowed = rig.status().oldest_allowed;
  Duration turn{};
  for (const wire::DiskPlan& disk : rig.broadcaster.status().disks) turn = std::max(turn, disk.period);
  const FeedTime time = rig.wall() + 1s;
  const core::ReadId read = rig.terminal->open({.keys = {numbered_key(1)}, .pin = rig.pin({time})});
  rig.run(900ms);
  rig.black_out(allowed);
  rig.run_until([&] { return rig.status().all_groups_live; });
  ASSERT_EQ(rig.status().gaps_abandoned, 0U);
  ASSERT_LT(rig.wall() - time, 2 * turn);
  expect_failure("older than two cycles", [&] { EXPECT_TRUE(rig.await(read, 0s)) << rig.pending.reason; });
}

// No answer may be older than 160 s, and the reports alone cannot give a record that has not changed.
TEST(LongTurn, ASnapshotEndsThoughItsRecordsTakeLongerToAirThanItMayLive) {
  Rig rig(noisy_store(12'000, 1000), 1'000'000, 500'000);
  ASSERT_TRUE(rig.read({.keys = {numbered_key(1)}, .fields = {{"bid"}}}, 3min)) << rig.pending.reason;
  const core::Query query{.keys = rig.some_keys(100, 12'000), .pin = rig.pin()};
  expect_failure("older than two cycles", [&] { EXPECT_TRUE(rig.read(query, 10min)) << rig.pending.reason; });
}

TEST(WholeVersion, CoversNoSkippedReportBeforeItsPagesHaveCome) {
  Rig rig(noisy_store(kRecords, 200), 16'000'000, 2'000'000);
  const auto whole_version = [&] { return rig.terminal->channel_statuses(rig.now).front().whole_version; };
  rig.run(60s);
  ASSERT_GT(whole_version(), 0);

  const std::vector<std::string> keys = rig.some_keys(40, kRecords);
  std::vector<Command> renamings;
  for (const std::string& key : keys) renamings.push_back(set_name(key, noise(rig.random, 200)));
  rig.drops = [](ByteView datagram) { return datagram.size() > 1400; };
  rig.commit_now(renamings);
  const Version renamed = rig.store.version();
  for (int second = 0; second < 120; ++second, rig.run(1s)) ASSERT_LT(whole_version(), renamed) << second;
  ASSERT_TRUE(rig.status().all_groups_live);

  rig.drops = [](ByteView) { return false; };
  rig.run_until([&] { return whole_version() >= renamed; });
  EXPECT_TRUE(rig.read({.keys = keys}, kOnAirDeadline)) << rig.pending.reason;
}

TEST(WholeVersion, ComesWithinTwoCyclesOnATinyChannel) {
  Rig rig(noisy_store(100, 0));
  const auto status = [&] { return rig.terminal->channel_statuses(rig.now).front(); };
  rig.run(20s);
  rig.power_on();
  rig.run(2 * kMinCycle);
  EXPECT_GT(status().whole_version, 0);
  EXPECT_EQ(status().cycle, kMinCycle);
}

TEST(WholeVersion, WaitsForTheOnePageOfATinyChannelThatAFilterTakes) {
  Rig rig(noisy_store(100, 0));
  const auto whole_version = [&] { return rig.terminal->channel_statuses(rig.now).front().whole_version; };
  rig.run(10min);
  ASSERT_GT(whole_version(), 0);

  const std::vector<std::string> keys = rig.some_keys(20, 100);
  std::vector<Command> renamings;
  for (const std::string& key : keys) renamings.push_back(set_name(key, noise(rig.random, 200)));
  rig.drops = [](ByteView datagram) { return datagram.size() > 1400; };
  rig.commit_now(renamings);
  const Version renamed = rig.store.version();
  for (int second = 0; second < 120; ++second, rig.run(1s)) ASSERT_LT(whole_version(), renamed) << second;
  ASSERT_TRUE(rig.status().all_groups_live);
  ASSERT_FALSE(rig.read({.keys = keys}, 2 * kMinCycle));

  rig.drops = [](ByteView) { return false; };
  rig.run(2 * kMinCycle);
  EXPECT_GE(whole_version(), renamed);
  EXPECT_TRUE(rig.read({.keys = keys}, 0s)) << rig.pending.reason;
}

}  // namespace
}  // namespace kestrel::terminal_testing
