#include "server/broadcast/periods.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "server/broadcast/turn.h"

namespace kestrel::broadcast {
namespace {

constexpr double kAir = 3.5e6;

/// Keys, prices, and `rest` bytes that change at `log_rate`.
DiskLoads market(double rest, double unkept, double log_rate = 0) {
  return {{{3e6, 0}, {11e6, 0}, {rest, log_rate}}, unkept};
}

double air_used(const DiskLoads& loads) {
  const Periods periods = choose_periods(loads, kAir);
  double air = loads.unkept_bytes / periods.unkept;
  for (std::size_t group = 0; group < loads.kept.size(); ++group)
    air += loads.kept[group].bytes / periods.kept[group];
  return air;
}

TEST(Periods, UseAllTheAirAtEverySize) {
  for (const double unkept : {0.0, 1e6, 20e6, 37e6, 60e6, 700e6})
    EXPECT_NEAR(air_used(market(38e6, unkept, 2e5)), kAir, 1000);
}

TEST(Periods, TheUnkeptDiskGetsAllThatTheTargetsLeave) {
  EXPECT_EQ(choose_periods(market(38e6, 20e6), kAir).kept, (std::vector<double>{18.3, 18.3, 43}));
}

TEST(Periods, PowerOnGivesWayToTheFirstReadsOfAWarmTerminal) {
  EXPECT_FALSE(meets_targets(market(38e6, 37e6), kAir));
  EXPECT_LT(choose_periods(market(38e6, 37e6), kAir).unkept, 19);
  EXPECT_GT(choose_periods(market(38e6, 37e6), kAir).kept[2], 45);
}

TEST(Periods, ABusyGroupTurnsFasterWhenTheMarketNearlyFits) {
  EXPECT_LT(choose_periods(market(38e6, 1e6, 4e5), kAir).kept[2],
            choose_periods(market(38e6, 1e6), kAir).kept[2] * 0.9);
}

TEST(Periods, KeysStayQuickWhenTheMarketDwarfsTheCache) {
  EXPECT_LE(choose_periods({{{4e6, 0}, {0, 0}}, 400e6}, 0.5e6).kept[0], 56);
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

TEST(Turn, NamesEachPageOfALargeMarketAheadOfItsStepAndKeepsNeighboursTogether) {
  constexpr PageNumber kPages = 20'001;
  Turn turn;
  std::deque<PageNumber> named;
  std::vector<PageNumber> visited;
  for (double share = 0; share < 1;) {
    std::ranges::copy(turn.look_ahead(kPages, 0.01), std::back_inserter(named));
    const auto [page, step] = turn.step(kPages);
    ASSERT_EQ(named.at(0), page);
    named.pop_front();
    if (page < kPages) visited.push_back(page);
    share += step;
  }
  std::size_t jumps = 0;
  for (std::size_t at = 1; at < visited.size(); ++at) {
    if (visited[at] != visited[at - 1] + 1) ++jumps;
    Turn successor;
    successor.resume_after(visited[at - 1]);
    PageNumber next = kPages;
    while (next >= kPages) next = successor.step(kPages).first;
    ASSERT_EQ(next, visited[at]);
  }
  EXPECT_LT(jumps, kPages / 16);
  EXPECT_EQ(visited.size(), kPages);
  EXPECT_EQ(std::set(visited.begin(), visited.end()).size(), kPages);
}

}  // namespace
}  // namespace kestrel::broadcast
