#include "lab/bench/check/cycle_meter.h"

#include <gtest/gtest.h>

namespace kestrel::lab::check {
namespace {

using namespace std::chrono_literals;

constexpr recording::Time kMeterStart(1000s);

/// The feed is on air for five minutes from the start.
CycleMeter meter_of_steady_air() {
  CycleMeter meter(kMeterStart);
  for (Duration at{}; at <= 5min; at += 250ms) meter.on_air(kMeterStart + at);
  return meter;
}

TEST(CycleMeter, JudgesAnAnswerByTheCyclesOfItsOwnLife) {
  CycleMeter meter = meter_of_steady_air();
  for (auto at = 0s; at <= 5min; at += at < 2min ? 40s : 10s)
    meter.aired(recording::PageAired{0, 0, true}, kMeterStart + at);
  EXPECT_EQ(meter.oldest_allowed(kMeterStart + 100s, kMeterStart + 130s), 80s);
  EXPECT_EQ(meter.oldest_allowed(kMeterStart + 130s, kMeterStart + 160s), 20s);
  meter.announced(45s, kMeterStart + 100s);
  EXPECT_FALSE(meter.worst_announcement().too_long());
  meter.announced(45s, kMeterStart + 130s);
  EXPECT_TRUE(meter.worst_announcement().too_long());
}

TEST(CycleMeter, GivesTheSlowestPageOfTheSlowestGroup) {
  CycleMeter meter = meter_of_steady_air();
  for (const auto at : {0s, 10s, 20s, 30s}) meter.aired(recording::PageAired{0, 0, true}, kMeterStart + at);
  meter.aired(recording::PageAired{0, 1}, kMeterStart + 1s);
  EXPECT_FALSE(meter.complete());
  meter.aired(recording::PageAired{0, 1}, kMeterStart + 26s);
  EXPECT_TRUE(meter.complete());
  EXPECT_EQ(meter.longest(), 25s);
}

TEST(CycleMeter, DoesNotCountTheTimeForWhichAPageWasClosed) {
  CycleMeter meter = meter_of_steady_air();
  meter.aired(recording::PageAired{1, 0, true, "M", ""}, kMeterStart);
  for (const auto at : {5s, 15s, 25s})
    meter.aired(recording::PageAired{0, 0, true, "", ""}, kMeterStart + at);
  meter.aired(recording::PageAired{1, 0, true, "T", ""}, kMeterStart + 30s);
  EXPECT_EQ(meter.longest(), 10s);
}

TEST(CycleMeter, GoesOnTimingAPageThatLostOnlyItsLowerKeys) {
  CycleMeter meter = meter_of_steady_air();
  for (const Duration at : {0s, 10s}) meter.aired(recording::PageAired{0, 0, true, "", ""}, kMeterStart + at);
  meter.aired(recording::PageAired{1, 0, true, "", "M"}, kMeterStart + 30s);
  meter.aired(recording::PageAired{0, 0, true, "M", ""}, kMeterStart + 40s);
  EXPECT_EQ(meter.longest(), 30s);
}

TEST(CycleMeter, TimesAGroupThatAirsByRecordOnRecordsThatNoReportRewrote) {
  CycleMeter meter = meter_of_steady_air();
  for (const auto at : {0s, 10s}) meter.aired(recording::PageAired{0, 0, true}, kMeterStart + at);
  meter.aired(recording::RowsAired{1, {1, 1000}}, kMeterStart);
  meter.aired(recording::RowsAired{1, {2, 2000}}, kMeterStart + 50s);
  EXPECT_FALSE(meter.complete());
  meter.aired(recording::RowsAired{1, {1, 2000}}, kMeterStart + 150s);
  EXPECT_TRUE(meter.complete());
  EXPECT_EQ(meter.longest(), 100s);
}

/// One page, whose second group goes over to rows that come round in 20 s. Reports rewrite all but one
/// record.
CycleMeter meter_of_rows() {
  CycleMeter meter = meter_of_steady_air();
  meter.aired(recording::PageAired{0, 1}, kMeterStart + 1s);
  for (auto at = 2s; at <= 5min; at += 2s) {
    meter.aired(recording::PageAired{0, 0, true}, kMeterStart + at);
    meter.aired(
        recording::RowsAired{
            1, {static_cast<std::uint32_t>(at / 2s % 10), 100 + static_cast<std::uint32_t>(at / 2s % 37)}},
        kMeterStart + at);
  }
  return meter;
}

TEST(CycleMeter, HoldsAGroupThatAirsByRecordToTheTurnOfItsRecords) {
  CycleMeter meter = meter_of_rows();
  EXPECT_EQ(meter.oldest_allowed(kMeterStart + 100s, kMeterStart + 160s), 44s);
  meter.announced(25s, kMeterStart + 200s);
  EXPECT_FALSE(meter.worst_announcement().too_long());
  meter.announced(28s, kMeterStart + 200s);
  EXPECT_TRUE(meter.worst_announcement().too_long());
}

TEST(CycleMeter, CountsTheWaitOfAGroupThatHasYetToAir) {
  CycleMeter meter = meter_of_steady_air();
  meter.has_groups(1, kMeterStart);
  meter.opened(0, kMeterStart);
  meter.has_groups(2, kMeterStart + 20s);
  for (auto at = 0s; at <= 5min; at += 5s) {
    meter.aired(recording::PageAired{0, 0, true}, kMeterStart + at);
    if (at >= 50s) meter.aired(recording::PageAired{0, 1}, kMeterStart + at);
  }
  EXPECT_EQ(meter.cycle_during(kMeterStart + 10s, kMeterStart + 10s), 5s);
  EXPECT_EQ(meter.cycle_during(kMeterStart + 40s, kMeterStart + 40s), 30s);
}

TEST(CycleMeter, TakesNoTurnFromRecordsThatASuccessorOrAReplayAirsAgain) {
  for (const bool replays : {false, true}) {
    CycleMeter meter = meter_of_steady_air();
    meter.aired(recording::PageAired{0, 1}, kMeterStart);
    meter.aired(recording::RowsAired{1, {1}}, kMeterStart + 10s);
    meter.reported(7);
    meter.on_air(kMeterStart + 10s, replays ? 0 : 1);
    meter.reported(replays ? 5 : 8);
    for (const auto at : {11s, 41s, 71s}) meter.aired(recording::RowsAired{1, {1}}, kMeterStart + at);
    EXPECT_EQ(meter.cycle_during(kMeterStart + 5s, kMeterStart + 6s), 41s);
  }
}

TEST(CycleMeter, CountsTheWaitOfAPageUpToItsClosingAndNoFurther) {
  CycleMeter meter = meter_of_steady_air();
  meter.aired(recording::PageAired{1, 0, true, "M", ""}, kMeterStart);
  for (auto at = 0s; at <= 5min; at += 5s) {
    meter.aired(recording::PageAired{0, 0, true, "", at < 30s ? "M" : ""}, kMeterStart + at);
    if (at == 20s) meter.closed(1, kMeterStart + at);
  }
  EXPECT_EQ(meter.cycle_during(kMeterStart + 15s, kMeterStart + 15s), 20s);
  EXPECT_EQ(meter.cycle_during(kMeterStart + 25s, kMeterStart + 25s), 5s);
}

TEST(CycleMeter, JudgesTheLateBeaconOfADeposedSenderByTheCycleOfItsOwnTime) {
  for (const Duration announced : {45s, 55s}) {
    CycleMeter meter;
    for (Duration at{}; at <= 5min; at += 250ms) {
      meter.on_air(kMeterStart + at, at < 100s ? 1 : 2);
      if (at % (at < 2min ? 40s : 10s) == 0s) meter.aired(recording::PageAired{0, 0, true}, kMeterStart + at);
      if (at != 200s) continue;
      meter.on_air(kMeterStart + at, 1);
      meter.announced(announced, kMeterStart + at);
    }
    EXPECT_EQ(meter.worst_announcement().too_long(), announced > 50s);
  }
}

TEST(CycleMeter, CountsASlicedPageOnlyWhenAllOfItHasAired) {
  CycleMeter meter = meter_of_steady_air();
  for (const auto at : {0s, 10s, 20s, 30s}) {
    meter.aired(recording::PageAired{0, 0, true}, kMeterStart + at);
    if (at != 20s) meter.aired(recording::PageAired{.group = 1, .last_slot = 127}, kMeterStart + at);
    if (at != 10s) meter.aired(recording::PageAired{.group = 1, .first_slot = 128}, kMeterStart + at);
  }
  EXPECT_EQ(meter.longest(), 20s);
}

}  // namespace
}  // namespace kestrel::lab::check
