#include "server/broadcast/periods.h"

#include <gtest/gtest.h>

#include "base/record/section.h"

namespace kestrel::broadcast {
namespace {

constexpr double kAir = 3.5e6;
constexpr double kRoom = 55e6;

GroupLoad group(double bytes, double change_rate = 0) { return {bytes, bytes, change_rate, 17}; }

/// Keys, prices, and the groups in `rest`.
Demand market(const std::vector<GroupLoad>& rest) {
  Demand demand{.groups = {group(3e6), group(11e6, 1e5)},
                .order = {kKeyGroup, kFirstGroup},
                .air = kAir,
                .room = kRoom,
                .first_read_weight = 20,
                .warm_up = 60};
  for (const GroupLoad& load : rest) {
    demand.order.push_back(static_cast<GroupIndex>(demand.groups.size()));
    demand.groups.push_back(load);
  }
  return demand;
}

double uncached_period(const Periods& periods, std::size_t index) {
  return index <= kFirstGroup ? periods.uncached_first[index] : periods.uncached;
}

double air_used(const Demand& demand, const Periods& periods) {
  double air = 0;
  for (std::size_t index = 0; index < demand.groups.size(); ++index) {
    const double share = periods.cached_share[index];
    air += share * demand.groups[index].bytes / periods.cached[index];
    if (share < 1) air += (1 - share) * demand.groups[index].bytes / uncached_period(periods, index);
  }
  return air;
}

/// The parameter is the size of all but keys and prices, from a fraction of the cache to many times it.
class MarketSizes : public testing::TestWithParam<double> {
 public:
  const Demand demand = market({group(GetParam() / 2), group(GetParam() / 2, 2e5)});
  const Periods periods = choose_periods(demand);
};

INSTANTIATE_TEST_SUITE_P(Periods, MarketSizes, testing::Values(1e6, 20e6, 38e6, 42e6, 60e6, 100e6, 700e6));

TEST_P(MarketSizes, UseNearlyAllTheAirAndNeverMore) {
  EXPECT_LE(air_used(demand, periods), kAir * (1 + 1e-9));
  EXPECT_GT(air_used(demand, periods), kAir * 0.998);
}

TEST_P(MarketSizes, FillTheCacheInOrderAndNoFurther) {
  double cached = periods.spare_room;
  for (std::size_t index = 0; index < demand.groups.size(); ++index) {
    cached += periods.cached_share[index] * demand.groups[index].cached_bytes;
    EXPECT_TRUE(index == 0 || periods.cached_share[index] == 0 || periods.cached_share[index - 1] == 1);
  }
  double ring_given_up = 0;
  for (const GroupLoad& load : demand.groups)
    ring_given_up += load.change_rate * load.ring * (1 - periods.window_share);
  EXPECT_LE(cached, kRoom + ring_given_up + 1);
  // The window gives way only for a market that then fits, and keeps most of its length.
  EXPECT_GE(periods.window_share, periods.uncached > 0 ? 1 : 0.6);
  EXPECT_EQ(periods.uncached > 0, periods.cached_share.back() < 1);
}

TEST_P(MarketSizes, TurnNoDiskFasterThanIsOfUse) {
  for (std::size_t index = 0; index < demand.groups.size(); ++index) {
    EXPECT_GE(periods.cached[index], kShortestPeriod);
    EXPECT_TRUE(periods.cached_share[index] == 1 || uncached_period(periods, index) >= kShortestPeriod);
  }
}

TEST(Periods, PricesTurnFasterThanTheRestOfAMarketThatFits) {
  const Periods periods = choose_periods(market({group(35e6)}));
  EXPECT_EQ(periods.uncached, 0);
  EXPECT_LT(periods.cached[kFirstGroup], periods.cached[2]);
}

TEST(Periods, PowerOnGivesWayToTheFirstReadsOfAWarmTerminal) {
  Demand demand = market({group(75e6)});
  const Periods weighted = choose_periods(demand);
  demand.first_read_weight = 0.1;
  const Periods unweighted = choose_periods(demand);
  EXPECT_LT(weighted.uncached, unweighted.uncached);
  EXPECT_GT(weighted.cached[2], unweighted.cached[2]);
}

TEST(Periods, ABusyGroupTurnsFasterWhenTheMarketNearlyFits) {
  Demand demand = market({group(30e6), group(8e6, 4e5)});
  for (GroupLoad& load : demand.groups) load.ring = 2;
  const Periods periods = choose_periods(demand);
  EXPECT_LT(periods.cached[3], periods.cached[2] * 0.9);
}

TEST(Periods, RepairsWindowIsShortenedOnlyIfThatMakesTheMarketFit) {
  const auto periods_with = [](double bytes) {
    return choose_periods(market({group(15e6), group(bytes, 2e5)}));
  };
  EXPECT_EQ(periods_with(20e6).window_share, 1);
  EXPECT_LT(periods_with(26.5e6).window_share, 1);
  EXPECT_EQ(periods_with(26.5e6).uncached, 0);
  EXPECT_EQ(periods_with(35e6).window_share, 1);
}

TEST(Periods, AMarketThatDwarfsTheCacheWaitsLittleMoreThanOneFlatDisk) {
  const Demand demand{.groups = {group(1e5), group(350e6, 1e6)},
                      .order = {kKeyGroup, kFirstGroup},
                      .air = kAir,
                      .room = kRoom,
                      .first_read_weight = 20,
                      .warm_up = 60};
  const Periods periods = choose_periods(demand);
  EXPECT_LT(periods.cached[kKeyGroup] + periods.uncached, 1.06 * 350e6 / kAir);
}

TEST(Periods, AMarketThatDoesNotFitLeavesRoomForGusts) {
  Demand demand = market({group(80e6)});
  const double cached = 14e6 + 80e6 * choose_periods(demand).cached_share[2];
  demand.groups[kFirstGroup].ring = 1000;  // So that no edit needs a log.
  EXPECT_LT(14e6 + 80e6 * choose_periods(demand).cached_share[2],
            kRoom - 3 * demand.groups[kFirstGroup].change_rate);
  EXPECT_GT(cached, 0.9 * kRoom);
}

TEST(Periods, KeysStayQuickWhenTheMarketDwarfsTheCache) {
  for (const double room : {kRoom, 1e6}) {
    Demand demand = market({group(400e6)});
    demand.room = room;
    const Periods periods = choose_periods(demand);
    EXPECT_LT(std::max(periods.cached[kKeyGroup], room < 3e6 ? periods.uncached_first[kKeyGroup] : 0),
              periods.uncached / 2);
  }
}

TEST(Periods, AGroupThatCannotBeCachedLeavesItsRoomToTheNext) {
  Demand demand = market({group(30e6), group(30e6)});
  demand.groups[2].cacheable = false;
  EXPECT_EQ(choose_periods(demand).cached_share, (std::vector<double>{1, 1, 0, 1}));
}

TEST(Periods, AnEmptyFeedGetsFinitePeriods) {
  const Periods periods = choose_periods({.groups = {{}, {}}, .order = {0, 1}, .air = kAir, .room = kRoom});
  for (const double period : periods.cached) EXPECT_TRUE(period >= kShortestPeriod && period < 60) << period;
}

}  // namespace
}  // namespace kestrel::broadcast
