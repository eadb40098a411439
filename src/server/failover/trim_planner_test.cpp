#include "server/failover/trim_planner.h"

#include <gtest/gtest.h>

namespace kestrel::failover {
namespace {

using namespace std::chrono_literals;

constexpr Instant kFirstPlan{1h};

TEST(TrimPlanner, SparesASmallLogForOneInterval) {
  TrimPlanner planner(60s);
  for (Version version = 1; version <= 100; ++version) planner.applied(version, 1000);
  EXPECT_EQ(planner.next(40, kFirstPlan), std::nullopt);
  EXPECT_EQ(planner.next(80, kFirstPlan + 59s), std::nullopt);
  EXPECT_EQ(planner.next(80, kFirstPlan + 60s), 40);
  EXPECT_EQ(planner.next(80, kFirstPlan + 61s), std::nullopt);
  EXPECT_EQ(planner.next(70, kFirstPlan + 120s), 70) << "a server has lost its checkpoint";
}

TEST(TrimPlanner, TrimsALargeLogAtOnceInStepsAndNeverPastTheCheckpoints) {
  constexpr Version kSpared = TrimPlanner::kMostSpareBytes / TrimPlanner::kStepBytes;
  TrimPlanner planner(600s);
  for (Version version = 1; version <= kSpared + 3; ++version)
    planner.applied(version, TrimPlanner::kStepBytes);
  Instant now = kFirstPlan;
  EXPECT_EQ(planner.next(2, now), 1);
  EXPECT_EQ(planner.next(2, now), std::nullopt);
  EXPECT_EQ(planner.next(2, now += TrimPlanner::kStepInterval), 2);
  EXPECT_EQ(planner.next(2, now += 1s), std::nullopt);
  EXPECT_EQ(planner.next(20, now += 1s), 3);
  EXPECT_EQ(planner.next(20, now += 1s), std::nullopt);
}

TEST(TrimPlanner, KeepsUpWithALogOfAnyRate) {
  constexpr Version kBehind = 100;
  TrimPlanner planner(60s);
  Instant now = kFirstPlan;
  for (Version version = 1; version <= 2000; ++version) {
    planner.applied(version, 3'000'000);
    const Version safe = version / kBehind * kBehind;
    EXPECT_LE(planner.next(safe, now += 25ms).value_or(0), safe);
    ASSERT_TRUE(planner.can_wait()) << "it is over a gigabyte at version " << version;
  }
}

}  // namespace
}  // namespace kestrel::failover
