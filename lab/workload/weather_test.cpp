#include "lab/workload/weather.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace kestrel::lab::workload {
namespace {

using namespace std::chrono_literals;

struct Tally {
  double lost = 0;  ///< A share.
  double mean_run = 0;
};

/// Of a packet every millisecond.
Tally tally(const LinkProfile& link, std::size_t terminal, Duration from, Duration to) {
  Weather weather(link, terminal);
  double lost = 0;
  double runs = 0;
  bool last = false;
  for (Duration at = from; at < to; at += 1ms) {
    const bool is_lost = weather.next(at).lost;
    lost += is_lost ? 1 : 0;
    runs += is_lost && !last ? 1 : 0;
    last = is_lost;
  }
  return {lost / seconds(to - from) / 1000, lost / std::max(runs, 1.0)};
}

TEST(Weather, GivesEachClassItsShareOfThePositions) {
  const LinkProfile link{.terminals = 4,
                         .loss = {{.share = 0.5, .loss_good = 0.01},
                                  {.share = 0.25, .loss_bad = 1, .mean_good = 792ms, .mean_bad = 8ms}}};
  const Tally independent = tally(link, 1, 0s, 2000s);
  EXPECT_NEAR(independent.lost, 0.01, 0.001);
  EXPECT_NEAR(independent.mean_run, 1, 0.1);
  const Tally bursty = tally(link, 2, 0s, 2000s);
  EXPECT_NEAR(bursty.lost, 0.01, 0.002);
  EXPECT_NEAR(bursty.mean_run, 8.5, 1);
  EXPECT_EQ(tally(link, 3, 0s, 10s).lost, 0);
}

TEST(Weather, FadesOnlyTheirRegionAndTheirTime) {
  const LinkProfile link{.terminals = 4, .fades = {{2s, 1s, 0.25, 0.25, 1}}};
  EXPECT_DOUBLE_EQ(tally(link, 1, 0s, 4s).lost, 0.25);
  EXPECT_EQ(tally(link, 0, 0s, 4s).lost + tally(link, 2, 0s, 4s).lost, 0);
}

TEST(Weather, LosesAsManyWhenItDrawsOnlyTheLosses) {
  const LinkProfile link{.terminals = 2,
                         .loss = {{.share = 0.5, .loss_good = 0.01},
                                  {.share = 0.5, .loss_bad = 1, .mean_good = 792ms, .mean_bad = 8ms}},
                         .fades = {{100s, 100s, 0, 1, 0.2}, {150s, 10s, 0, 1, 1}}};
  std::vector<Duration> arrivals;
  for (Duration at = 7s; at < 1007s; at += 1ms) arrivals.push_back(at);
  for (const std::size_t terminal : {0, 1}) {
    const auto lost = Weather(link, terminal).losses_among(arrivals, 7s);
    EXPECT_NEAR(static_cast<double>(lost.size()) / 1e6, tally(link, terminal, 0s, 1000s).lost, 0.002);
    EXPECT_EQ(std::ranges::lower_bound(lost, 160'000U) - std::ranges::lower_bound(lost, 150'000U), 10'000);
  }
}

TEST(Weather, JitterKeepsOrder) {
  Weather weather({.terminals = 1, .jitter = 20ms}, 0);
  Duration last{};
  for (Duration at = 0ms; at < 1s; at += 1ms) {
    const Duration held = weather.next(at).held;
    EXPECT_LE(held, 20ms);
    EXPECT_GE(at + held, last);
    last = at + held;
  }
  EXPECT_GT(last, 1s);
}

}  // namespace
}  // namespace kestrel::lab::workload
