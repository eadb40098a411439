#include "broadcast/periods.h"

#include <gtest/gtest.h>

#include <set>

#include "broadcast/turn.h"

namespace kestrel {
namespace {

constexpr double kAir = 3.5e6;

TEST(Periods, TheUnkeptDiskGetsAllThatTheTargetsLeave) {
  const PerDisk periods = choose_periods({14e6, 38e6, 20e6}, kAir);
  EXPECT_LT(periods.prime, 19);
  EXPECT_LT(periods.kept, 44);
  EXPECT_NEAR(14e6 / periods.prime + 38e6 / periods.kept + 20e6 / periods.unkept, kAir, 1000);
}

TEST(Periods, PowerOnGivesWayToTheFirstReadsOfAWarmTerminal) {
  const PerDisk bytes{14e6, 38e6, 37e6};
  EXPECT_FALSE(meets_targets(bytes, kAir));
  EXPECT_LT(choose_periods(bytes, kAir).unkept, 19);
  EXPECT_GT(choose_periods(bytes, kAir).kept, 45);
}

TEST(Periods, AMarketThatFitsTurnsAsFastAsTheAirAllows) {
  const PerDisk periods = choose_periods({4e6, 10e6, 0}, kAir);
  EXPECT_NEAR(4e6 / periods.prime + 10e6 / periods.kept, kAir, 1000);
}

TEST(Periods, KeysStayQuickWhenTheMarketDwarfsTheCache) {
  const PerDisk periods = choose_periods({8e6, 0, 400e6}, 0.5e6);
  EXPECT_LE(periods.prime, 55);
  EXPECT_NEAR(8e6 / periods.prime + 400e6 / periods.unkept, 0.5e6, 1000);
}

TEST(Turn, VisitsEveryPageOnceATurnEvenAsPagesAreAdded) {
  Turn turn;
  std::multiset<PageNumber> visited;
  for (double share = 0; share < 1;) {
    const auto [page, step] = turn.step(share < 0.5 ? 100 : 300);
    visited.insert(page);
    share += step;
  }
  for (PageNumber page = 0; page < 100; ++page) EXPECT_EQ(visited.count(page), 1U) << page;
}

}  // namespace
}  // namespace kestrel
