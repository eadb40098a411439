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

/// One page, whose second group goes over to rows that come round in 20 s. Reports rewrite all but one
/// record.
CycleMeter meter_of_rows() {
  CycleMeter meter = meter_of_steady_air();
  meter.aired(recording::PageAired{0, 1}, kStart + 1s);
  for (auto at = 2s; at <= 5min; at += 2s) {
    meter.aired(recording::PageAired{0, 0, true}, kStart + at);
    meter.aired(
        recording::RowsAired{
            1, {static_cast<std::uint32_t>(at / 2s % 10), 100 + static_cast<std::uint32_t>(at / 2s % 37)}},
        kStart + at);
  }
  return meter;
}

TEST(CycleMeter, HoldsAGroupThatAirsByRecordToTheTurnOfItsRecords) {
  CycleMeter meter = meter_of_rows();
  EXPECT_EQ(meter.oldest_allowed(kStart + 100s, kStart + 160s), 44s);
  meter.announced(25s, kStart + 200s);
  EXPECT_FALSE(meter.worst_announcement().too_long());
  meter.announced(28s, kStart + 200s);
  EXPECT_TRUE(meter.worst_announcement().too_long());
}

TEST(CycleMeter, CountsTheWaitOfAGroupThatHasYetToAir) {
  CycleMeter meter = meter_of_steady_air();
  meter.has_groups(1, kStart);
  meter.opened(0, kStart);
  meter.has_groups(2, kStart + 20s);
  for (auto at = 0s; at <= 5min; at += 5s) {
    meter.aired(recording::PageAired{0, 0, true}, kStart + at);
    if (at >= 50s) meter.aired(recording::PageAired{0, 1}, kStart + at);
  }
  EXPECT_EQ(meter.cycle_during(kStart + 10s, kStart + 10s), 5s);
  EXPECT_EQ(meter.cycle_during(kStart + 40s, kStart + 40s), 30s);
}

TEST(CycleMeter, TakesNoTurnFromRecordsThatASuccessorOrAReplayAirsAgain) {
  for (const bool replays : {false, true}) {
    CycleMeter meter = meter_of_steady_air();
    meter.aired(recording::PageAired{0, 1}, kStart);
    meter.aired(recording::RowsAired{1, {1}}, kStart + 10s);
    meter.reported(7);
    meter.on_air(kStart + 10s, replays ? 0 : 1);
    meter.reported(replays ? 5 : 8);
    for (const auto at : {11s, 41s, 71s}) meter.aired(recording::RowsAired{1, {1}}, kStart + at);
    EXPECT_EQ(meter.cycle_during(kStart + 5s, kStart + 6s), 41s);
  }
}

TEST(CycleMeter, CountsTheWaitOfAPageUpToItsClosingAndNoFurther) {
  CycleMeter meter = meter_of_steady_air();
  meter.aired(recording::PageAired{1, 0, true, "M", ""}, kStart);
  for (auto at = 0s; at <= 5min; at += 5s) {
    meter.aired(recording::PageAired{0, 0, true, "", at < 30s ? "M" : ""}, kStart + at);
    if (at == 20s) meter.closed(1, kStart + at);
  }
  EXPECT_EQ(meter.cycle_during(kStart + 15s, kStart + 15s), 20s);
  EXPECT_EQ(meter.cycle_during(kStart + 25s, kStart + 25s), 5s);
}

TEST(CycleMeter, JudgesTheLateBeaconOfADeposedSenderByTheCycleOfItsOwnTime) {
  for (const Duration announced : {45s, 55s}) {
    CycleMeter meter;
    for (Duration at{}; at <= 5min; at += 250ms) {
      meter.on_air(kStart + at, at < 100s ? 1 : 2);
      if (at % (at < 2min ? 40s : 10s) == 0s) meter.aired(recording::PageAired{0, 0, true}, kStart + at);
      if (at != 200s) continue;
      meter.on_air(kStart + at, 1);
      meter.announced(announced, kStart + at);
    }
    EXPECT_EQ(meter.worst_announcement().too_long(), announced > 50s);
  }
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
