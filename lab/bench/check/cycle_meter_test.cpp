#include "lab/bench/check/cycle_meter.h"

#include <gtest/gtest.h>

namespace kestrel::lab::check {
namespace {

using namespace std::chrono_literals;

constexpr recording::Time kStart(1000s);

/// The feed is on air for five minutes from the start.
CycleMeter meter_of_steady_air() {
  CycleMeter meter(kStart);
  for (Duration at{}; at <= 5min; at += 250ms) meter.on_air(kStart + at);
  return meter;
}

TEST(CycleMeter, JudgesAnAnswerByTheCyclesOfItsOwnLife) {
  CycleMeter meter = meter_of_steady_air();
  for (auto at = 0s; at <= 5min; at += at < 2min ? 40s : 10s)
    meter.aired(recording::PageAired{0, 0, true}, kStart + at);
  EXPECT_EQ(meter.oldest_allowed(kStart + 100s, kStart + 130s), 80s);
  EXPECT_EQ(meter.oldest_allowed(kStart + 130s, kStart + 160s), 20s);
  meter.announced(45s, kStart + 100s);
  EXPECT_FALSE(meter.worst_announcement().too_long());
  meter.announced(45s, kStart + 130s);
  EXPECT_TRUE(meter.worst_announcement().too_long());
}

TEST(CycleMeter, GivesTheSlowestPageOfTheSlowestGroup) {
  CycleMeter meter = meter_of_steady_air();
  for (const auto at : {0s, 10s, 20s, 30s}) meter.aired(recording::PageAired{0, 0, true}, kStart + at);
  meter.aired(recording::PageAired{0, 1}, kStart + 1s);
  EXPECT_FALSE(meter.complete());
  meter.aired(recording::PageAired{0, 1}, kStart + 26s);
  EXPECT_TRUE(meter.complete());
  EXPECT_EQ(meter.longest(), 25s);
}

TEST(CycleMeter, DoesNotCountTheTimeForWhichAPageWasClosed) {
  CycleMeter meter = meter_of_steady_air();
  meter.aired(recording::PageAired{1, 0, true, "M", ""}, kStart);
  for (const auto at : {5s, 15s, 25s}) meter.aired(recording::PageAired{0, 0, true, "", ""}, kStart + at);
  meter.aired(recording::PageAired{1, 0, true, "T", ""}, kStart + 30s);
  EXPECT_EQ(meter.longest(), 10s);
}

TEST(CycleMeter, GoesOnTimingAPageThatLostOnlyItsLowerKeys) {
  CycleMeter meter = meter_of_steady_air();
  for (const Duration at : {0s, 10s}) meter.aired(recording::PageAired{0, 0, true, "", ""}, kStart + at);
  meter.aired(recording::PageAired{1, 0, true, "", "M"}, kStart + 30s);
  meter.aired(recording::PageAired{0, 0, true, "M", ""}, kStart + 40s);
  EXPECT_EQ(meter.longest(), 30s);
}

TEST(CycleMeter, TimesAGroupThatAirsByRecordOnRecordsThatNoReportRewrote) {
  CycleMeter meter = meter_of_steady_air();
  for (const auto at : {0s, 10s}) meter.aired(recording::PageAired{0, 0, true}, kStart + at);
  meter.aired(recording::RowsAired{1, {1, 1000}}, kStart);
  meter.aired(recording::RowsAired{1, {2, 2000}}, kStart + 50s);
  EXPECT_FALSE(meter.complete());
  meter.aired(recording::RowsAired{1, {1, 2000}}, kStart + 150s);
  EXPECT_TRUE(meter.complete());
  EXPECT_EQ(meter.longest(), 100s);
}

TEST(CycleMeter, CountsASlicedPageOnlyWhenAllOfItHasAired) {
  CycleMeter meter = meter_of_steady_air();
  for (const auto at : {0s, 10s, 20s, 30s}) {
    meter.aired(recording::PageAired{0, 0, true}, kStart + at);
    if (at != 20s) meter.aired(recording::PageAired{.group = 1, .last_slot = 127}, kStart + at);
    if (at != 10s) meter.aired(recording::PageAired{.group = 1, .first_slot = 128}, kStart + at);
  }
  EXPECT_EQ(meter.longest(), 20s);
}

}  // namespace
}  // namespace kestrel::lab::check
