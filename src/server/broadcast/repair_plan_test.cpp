#include "server/broadcast/repair_plan.h"

#include <gtest/gtest.h>

#include "base/record/limits.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr double kLink = 5e6;
constexpr std::array kReportRates{300.0, 1e4, 1e5, 5e5, 2e6, 2.4e6};

double air_of(const BySection<RepairPlan>& plans) {
  return plans[kFirstSection].bytes_per_second + plans[kOtherSection].bytes_per_second;
}

TEST(RepairPlan, NeverStopsAndKeepsToItsSharesOfAirAndCache) {
  const AirSettings settings;
  for (const double first : kReportRates) {
    for (const double other : kReportRates) {
      SCOPED_TRACE(testing::Message() << first << " and " << other);
      const BySection<RepairPlan> plans =
          plan_repair(settings, {.link = kLink, .reports = {first, other}, .lasting = {first, other}});
      for (const RepairPlan& plan : plans) EXPECT_TRUE(plan.bytes_per_second > 0 && plan.window_bytes > 0);
      EXPECT_LE(air_of(plans), kLink * settings.repair_share + 1);
      // On a full link repair keeps its share, and publishers are slowed instead.
      if (first + other < kLink * (1 - settings.repair_share)) {
        EXPECT_LT(air_of(plans), kLink - first - other);
      } else {
        EXPECT_NEAR(air_of(plans), kLink * settings.repair_share, 1);
      }
      EXPECT_LE(plans[kFirstSection].window_bytes + plans[kOtherSection].window_bytes,
                most_repair_window_bytes(settings.terminal_cache_bytes));
    }
  }
}

TEST(RepairPlan, GivesTheSpeedsAndTheWindowAskedForWhereTheyFit) {
  const AirSettings settings{.repair_window = 10s, .first_repair_speed = 3, .other_repair_speed = 2};
  const BySection<RepairPlan> plans =
      plan_repair(settings, {.link = kLink, .reports = {5e4, 8e4}, .lasting = {5e4, 8e4}});
  EXPECT_GE(plans[kFirstSection].bytes_per_second, 3 * 5e4);
  EXPECT_GE(plans[kOtherSection].bytes_per_second, 2 * 8e4);
  EXPECT_GE(plans[kFirstSection].window_bytes, 10 * 5e4);
  EXPECT_GE(plans[kOtherSection].window_bytes, 10 * 8e4);
}

TEST(RepairPlan, ServesPricesFirstWhenAirIsShort) {
  const BySection<RepairPlan> plans = plan_repair({}, {kLink, {5e5, 5e5}});
  EXPECT_GT(plans[kFirstSection].bytes_per_second, plans[kOtherSection].bytes_per_second);
}

TEST(RepairPlan, GivesWayToFirstReadsThatWait) {
  EXPECT_LT(air_of(plan_repair({}, {kLink, {5e5, 5e5}, 100s})), air_of(plan_repair({}, {kLink, {5e5, 5e5}})));
}

TEST(RepairPlan, DoesNotGiveWayToTheWaitsOfAGust) {
  const RepairLoad load{
      .link = kLink, .reports = {2e5, 1.8e6}, .first_read_wait = 10s, .lasting = {1e5, 9e5}};
  RepairLoad gust = load;
  gust.usual_reports = 4e5;
  const double share = kLink * AirSettings().repair_share;
  EXPECT_GT(air_of(plan_repair({}, gust)), 0.9 * share);
  EXPECT_LT(air_of(plan_repair({}, load)), 0.67 * share);
}

TEST(RepairPlan, MendsAFadeInAGustBeforeItLeavesTheWindowIfTheMarketFits) {
  const BySection<double> reports{5e5, 1.9e6};
  const auto plans =
      plan_repair({}, {.link = kLink, .reports = reports, .lasting = {1e5, 4e5}, .market_bytes = 55e6});
  for (const Section section : kSections) {
    const double mending_seconds = 0.5 * reports[section] / plans[section].bytes_per_second;
    EXPECT_LT(1.3 * mending_seconds, static_cast<double>(plans[section].window_bytes) / reports[section]);
  }
}

TEST(RepairPlan, KeepsPricesQuickHoweverLongWholeRecordsWait) {
  const BySection<double> reports{7e4, 3.3e5};
  const auto plans = plan_repair({}, {kLink, reports, 300s, 25ms, reports});
  EXPECT_GT(plans[kFirstSection].bytes_per_second, reports[kFirstSection] * 0.75);
  EXPECT_LT(plans[kOtherSection].bytes_per_second, reports[kOtherSection] * 0.55);
}

TEST(RepairPlan, KeepsUpWithAStormAsFarAsTheAirThatReportsLeaveWillPay) {
  const auto speed_at = [](double rate) {
    const BySection<double> reports{rate / 10, rate};
    return plan_repair({}, {kLink, reports, 300s, 25ms, reports})[kOtherSection].bytes_per_second / rate;
  };
  EXPECT_NEAR(speed_at(3e5), 0.5, 0.02);
  EXPECT_NEAR(speed_at(2e6), 0.2, 0.02);
}

TEST(RepairPlan, MendsPricesAfterAFadeInLittleOverHalfItsLength) {
  for (const double prices : {3e4, 7e4, 1.5e5}) {
    const BySection<double> reports{prices, 5e5};
    const auto plans = plan_repair({.design_burst = kUsualBurst}, {kLink, reports, 45s, 25ms, reports});
    EXPECT_LT(10 * prices / plans[kFirstSection].bytes_per_second, 5.7) << prices;
  }
}

TEST(RepairPlan, ProtectsWholeRecordsForAGradeWorseThanTheDeclaredLink) {
  const BySection<double> reports{7e4, 3e5};
  const auto plan_for = [&](double loss, Duration wait) {
    return plan_repair({.design_loss = loss, .design_burst = kUsualBurst},
                       {kLink, reports, wait, 25ms, reports})[kOtherSection];
  };
  for (const auto& [declared, worse] : {std::pair(0.01, 0.1), {0.1, 0.2}}) {
    const RepairPlan plan = plan_for(declared, 45s);
    const double sums = plan.most_short_sums + plan.bytes_per_second / reports[kOtherSection];
    EXPECT_GT(sums / (1 + sums), 1.5 * worse);
    EXPECT_LT(sums / (1 + sums), 2.5 * worse);
  }
  EXPECT_EQ(plan_for(0.01, 0s).most_short_sums, INFINITY) << "no first read waits for that air";
}

TEST(RepairSource, KeepsItsShortSumsToThePlanButLeavesNoBlockWithoutOne) {
  RepairSource source(1000, {});
  const auto in_100_blocks = [&](double for_each_row, std::size_t rows) {
    std::size_t sums = 0;
    for (int block = 0; block < 100; ++block)
      sums += source.short_sums({.most_short_sums = for_each_row}, rows, 3);
    return sums;
  };
  EXPECT_EQ(in_100_blocks(0.125, 12), 150);
  EXPECT_EQ(in_100_blocks(0.125, 2), 100);
  EXPECT_EQ(in_100_blocks(INFINITY, 12), 300);
}

TEST(RepairPlan, TakesMoreOnlyFromAirThatThePagesLeaveIdleOrWherePinsAreShortLived) {
  const AirSettings settings;
  const auto air_beside = [&](double market_bytes) {
    return air_of(
        plan_repair(settings, {.link = kLink, .reports = {5e4, 1e4}, .market_bytes = market_bytes}));
  };
  EXPECT_EQ(air_beside(kLink * seconds(settings.repair_window)), air_beside(INFINITY));
  EXPECT_NEAR(air_beside(kLink * seconds(kMinCycle)), kLink * 0.06, 1);
  EXPECT_GT(air_beside(kLink), air_beside(kLink * seconds(kMinCycle)));
  EXPECT_LE(air_beside(0), kLink * settings.repair_share + 1);
}

TEST(RepairPlan, AGustShortensNeitherWindow) {
  const BySection<double> lasting{6e4, 1.9e5};
  const AirSettings settings;
  const auto plans = plan_repair(settings, {.link = kLink, .reports = {1.5e5, 4.5e5}, .lasting = lasting});
  for (const Section section : kSections)
    EXPECT_GE(plans[section].window_bytes, lasting[section] * seconds(settings.repair_window));
}

TEST(RepairPlan, CanMendHalfASecondInsideATenfoldBurst) {
  const BySection<double> burst{1.2e6, 9e5};
  const auto plans = plan_repair({}, {.link = kLink, .reports = burst, .lasting = {1.2e5, 9e4}});
  for (const Section section : kSections) {
    const double window = static_cast<double>(plans[section].window_bytes) / burst[section];
    EXPECT_GE(plans[section].bytes_per_second * window, burst[section] * 0.7);
  }
}

TEST(RepairSource, KeepsAGapInItsWindowForAWhileWhenThePlanShrinksThat) {
  RepairSource source(1000, {});
  const Bytes report(10'000);
  Instant now;
  wire::StreamOffset end = 0;
  const auto run = [&](int versions, std::size_t window_bytes) {
    for (; versions > 0; --versions, now += 25ms) {
      source.add(std::exchange(end, end + report.size()), report, now);
      source.advance({17s, window_bytes, 1e5, 25ms}, now);
    }
    return end - source.window().first_row * 1000;
  };
  run(400, 2'000'000);
  EXPECT_GT(run(80, 500'000), 1'400'000);
  EXPECT_LE(run(800, 500'000), 501'000);
}

TEST(RepairPlan, UsesTheRingThatTerminalsKeepAnyway) {
  const BySection<double> reports{1e3, 1.8e6};
  const RepairPlan plan = plan_repair({}, {kLink, reports, 150s, 25ms, reports})[kOtherSection];
  EXPECT_GT(static_cast<double>(plan.window_bytes) / reports[kOtherSection], 8);
}

TEST(RepairPlan, LeavesThatRingToPagesOnAMildLinkButMendsTheFadesThatTheyBear) {
  const BySection<double> reports{7e4, 5.3e5};
  const AirSettings mild{.design_burst = kUsualBurst};
  const auto plans = plan_repair(mild, {kLink, reports, 45s, 25ms, reports});
  const auto window = [&](Section section) {
    return static_cast<double>(plans[section].window_bytes) / reports[section];
  };
  EXPECT_GT(window(kFirstSection), 16.9);
  EXPECT_LT(window(kOtherSection), 7);
  EXPECT_GT(window(kOtherSection) * plans[kOtherSection].bytes_per_second / reports[kOtherSection], 1);
}

TEST(RepairPlan, SpendsOnFadesForDeclaredBurstsAndNotForSteadyLoss) {
  const BySection<double> reports{7e4, 5.3e5};
  const auto plan_for = [&](double loss, Duration burst) {
    return plan_repair({.design_loss = loss, .design_burst = burst},
                       {kLink, reports, 50s, 25ms, reports})[kOtherSection];
  };
  const RepairPlan mild = plan_for(0.01, kUsualBurst);
  const RepairPlan steady = plan_for(0.1, kUsualBurst);
  EXPECT_LE(steady.window_bytes, mild.window_bytes * 101 / 100);
  EXPECT_GE(steady.window_bytes, mild.window_bytes * 95 / 100);
  // What comes of its long sums mends a fade as quickly as on the mild link.
  EXPECT_NEAR(steady.bytes_per_second * 0.9 / mild.bytes_per_second, 1, 0.05);
  EXPECT_GT(plan_for(0.1, 200ms).window_bytes, 2 * mild.window_bytes);
  EXPECT_GT(plan_for(0.1, 200ms).bytes_per_second, 1.5 * mild.bytes_per_second);
}

// Bursts of 200 ms every 5 s take 4% of the reports on average, but they come at random.
TEST(RepairPlan, OutrunsARunOfBurstsHoweverLongFirstReadsWait) {
  const BySection<double> reports{1.8e6, 1e3};
  const RepairPlan plan = plan_repair({}, {kLink, reports, 150s, 25ms, reports})[kFirstSection];
  EXPECT_GE(plan.bytes_per_second, 4.5 * 0.04 * reports[kFirstSection]);
}

TEST(RepairPlan, CanMendTwoLostReportsHoweverLongFirstReadsWait) {
  for (const BySection<double> reports : {BySection<double>{2e6, 1e3}, {2e5, 2e6}, {1e6, 1e6}}) {
    const BySection<RepairPlan> plans = plan_repair({}, {kLink, reports, 300s, 25ms, reports});
    for (const Section section : kSections) {
      // What comes while the gap is still in the window.
      const double window = static_cast<double>(plans[section].window_bytes) / reports[section];
      EXPECT_GE(plans[section].bytes_per_second * window, reports[section] * 2 * seconds(25ms));
    }
  }
}

TEST(RepairPlan, CanMendTwoLostBlocksWhereReportsShareThemAndFillTheAir) {
  const BySection<double> reports{300, 3.3e5};
  const RepairPlan plan = plan_repair({.terminal_cache_bytes = 12'800'000},
                                      {4.6e5, reports, 300s, 200ms, reports})[kOtherSection];
  const double window = static_cast<double>(plan.window_bytes) / reports[kOtherSection];
  EXPECT_GE(plan.bytes_per_second * (window - 0.4), reports[kOtherSection] * 0.4);
  EXPECT_LE(plan.bytes_per_second, (4.6e5 - reports[kOtherSection]) / 2);
}

}  // namespace
}  // namespace kestrel::broadcast
