#include "server/broadcast/air_plan.h"

#include <gtest/gtest.h>

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

AirLoad market_of(double quick_bytes, double other_bytes) {
  return {.link = 4.4e6,
          .free = 3.6e6,
          .disk_bytes = {quick_bytes, other_bytes},
          .pages = 40'000,
          .reports = {70e3, 150e3},
          .old_values = {80e3, 170e3},
          .repair_window = {17s, 17s},
          .hot = 100e3,
          .terminal_overhead = 1e6};
}

TEST(AirPlan, KeepsTheShareOfOldValuesThatAreFewerThanTheirSampleSaid) {
  AirLoad load = market_of(5e6, 20e6);
  load.history_groups = ~GroupSet{0};
  const double usual = plan_air({}, load).history.air;
  load.old_values_now = {0, load.link};
  ASSERT_LT(plan_air({}, load).history.air, usual);
  load.old_values_made = 1000;
  EXPECT_EQ(plan_air({}, load).history.air, usual);
}

TEST(AirPlan, PlansAWaitForWholeRecordsWithoutTheRoomThatNamesTake) {
  AirLoad load = market_of(5e6, 185e6);
  const Duration without = plan_air({}, load).outlook.record_wait;
  load.valued_flat_bytes = 28e6;
  const AirPlan plan = plan_air({}, load);
  EXPECT_GT(plan.outlook.record_wait, without * 11 / 10);
  EXPECT_LT(plan.outlook.record_wait, plan.periods[kFlatDisk]);
}

TEST(AirPlan, UsesAllTheFreeAirAndNeverTurnsPricesSlowerThanTheRest) {
  for (const double quick : {1e6, 10e6, 350e6}) {
    for (const double other : {0.0, 10e6, 200e6}) {
      const AirPlan plan = plan_air({}, market_of(quick + 4e6, other));
      EXPECT_NEAR(plan.disk_air[kQuickDisk] + plan.disk_air[kFlatDisk], 3.6e6 - 100e3 - 250e3, 1e3);
      EXPECT_LE(plan.periods[kQuickDisk], plan.periods[kFlatDisk]);
    }
  }
}

TEST(AirPlan, TurnsNoDiskFasterThanIsOfUse) {
  for (const double bytes : {0.0, 1e3}) {
    for (const Duration period : plan_air({}, market_of(bytes, bytes)).periods)
      EXPECT_EQ(period, kShortestPeriod);
  }
}

TEST(AirPlan, TurnsPricesFasterOnlyWhereNoFirstReadPaysForIt) {
  for (double other = 10e6; other < 60e6; other += 0.25e6) {
    const AirLoad load = market_of(10e6, other);
    const AirPlan plan = plan_air({}, load);
    const AirPlan cramped = plan_air({.terminal_cache_bytes = 1'000'000}, load);
    const bool faster = plan.periods[kQuickDisk] < cramped.periods[kQuickDisk];
    EXPECT_EQ(faster, plan.outlook.headroom > 0) << other;
  }
}

TEST(AirPlan, TurnsPricesInTheirDeclaredPeriodAndGivesWholeRecordsTheRest) {
  const auto plan_for = [](Duration period, double prices = 6e6) {
    return plan_air({.price_period = period}, market_of(prices, 180e6));
  };
  for (const Duration period : {5s, 15s, 30s})
    EXPECT_NEAR(seconds(plan_for(period).periods[kQuickDisk]), seconds(period), 0.01);
  EXPECT_LT(plan_for(30s).outlook.record_wait, plan_for(15s).outlook.record_wait - 2s);
  EXPECT_LT(plan_for(15s, 1e5).periods[kQuickDisk], 2s) << "so few cost whole records next to nothing";
  const AirPlan greedy = plan_for(1s);
  EXPECT_NEAR(greedy.disk_air[kQuickDisk], greedy.disk_air[kFlatDisk], 1);
}

TEST(AirPlan, FavoursWholeRecordsWhereThereAreNoPrices) {
  AirLoad load = market_of(7e6, 66e6);
  const Duration with_prices = plan_air({}, load).outlook.record_wait;
  load.links_come_first = true;
  EXPECT_LT(plan_air({}, load).outlook.record_wait, with_prices * 9 / 10);
}

TEST(AirPlan, DoesNotDependOnACacheThatTheMarketOutgrows) {
  const AirLoad load = market_of(10e6, 60e6);
  EXPECT_EQ(plan_air({.terminal_cache_bytes = 1'000'000}, load).periods, plan_air({}, load).periods);
}

TEST(AirPlan, ForeseesAWaitThatGrowsWithTheMarketWithoutAStep) {
  Duration before{};
  for (double other = 30e6; other < 300e6; other += 1e6) {
    const AirPlan plan = plan_air({}, market_of(10e6, other));
    EXPECT_EQ(plan.outlook.headroom<0, plan.outlook.record_wait> 1ms) << other;
    EXPECT_EQ(plan.outlook.price_wait, 0s);
    EXPECT_GE(plan.outlook.record_wait, before);
    EXPECT_LT(plan.outlook.record_wait - std::exchange(before, plan.outlook.record_wait), 600ms);
  }
  EXPECT_GT(before, 60s);
}

TEST(AirPlan, AirsOldValuesASectionAtATimeAndRepeatsThemOnlyWithRoomToSpare) {
  const auto history = [](BySection<double> need, GroupSet airing = 0) {
    AirLoad load = market_of(10e6, 40e6);
    load.old_values = load.old_values_now = need;
    load.history_groups = airing;
    return plan_air({}, load).history;
  };
  EXPECT_GT(history({10e3, 100e3}).repeat_air, 110e3);
  EXPECT_EQ(history({100e3, 200e3}).groups, ~GroupSet{0});
  EXPECT_EQ(history({100e3, 200e3}).repeat_air, 0);
  EXPECT_EQ(history({100e3, 500e3}).groups, ~GroupSet{0});
  EXPECT_EQ(history({100e3, 900e3}).groups, groups_of(kFirstSection));
  EXPECT_EQ(history({900e3, 0}).groups, only(kKeyGroup));
  EXPECT_EQ(history({1000e3, 2000e3}, ~GroupSet{0}).groups, ~GroupSet{0}) << "they go on through a burst";
  EXPECT_EQ(plan_air({.history_share = 0}, market_of(1, 1)).history.groups, 0);
}

TEST(AirPlan, RepeatsEveryOldValueOrElseTheFewThatReportsCannotUndo) {
  const auto history = [](double irreversible, double implied) {
    AirLoad load = market_of(10e6, 90e6);
    load.old_values = load.old_values_now = {0, irreversible};
    load.implied = implied;
    return plan_air({}, load).history;
  };
  EXPECT_TRUE(history(10e3, 100e3).complete);
  EXPECT_FALSE(history(10e3, 400e3).complete);
  EXPECT_GT(history(10e3, 400e3).repeat_air, 10e3);
  EXPECT_EQ(history(200e3, 400e3).repeat_air, 0);
}

TEST(AirPlan, RaisesTheShareOfOldValuesBeyondTheCacheRatherThanLetEverySnapshotAbort) {
  AirLoad load = market_of(10e6, 90e6);
  load.old_values = load.old_values_now = {100e3, 500e3};
  EXPECT_EQ(plan_air({}, load).history.groups, ~GroupSet{0});
}

TEST(AirPlan, AirsOldValuesAgainAsSoonAsABurstHasEnded) {
  AirLoad load = market_of(10e6, 40e6);
  load.old_values_now = std::exchange(load.old_values, {500e3, 1000e3});
  EXPECT_EQ(plan_air({}, load).history.groups, ~GroupSet{0});
}

TEST(AirPlan, GivesOldValuesMoreAirWhereFirstReadsDoNotWaitForPages) {
  EXPECT_GT(plan_air({}, market_of(10e6, 40e6)).history.air, plan_air({}, market_of(10e6, 90e6)).history.air);
  AirLoad burst = market_of(10e6, 40e6);
  burst.old_values_now = {1e6, 2e6};
  EXPECT_EQ(plan_air({}, burst).history.air, plan_air({}, market_of(10e6, 90e6)).history.air);
  EXPECT_EQ(plan_air({.history_share = 0.3}, market_of(10e6, 40e6)).history.air,
            plan_air({.history_share = 0.3}, market_of(10e6, 90e6)).history.air);
}

}  // namespace
}  // namespace kestrel::broadcast
