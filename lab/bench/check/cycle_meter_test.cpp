#include "lab/bench/check/cycle_meter.h"

#include <gtest/gtest.h>

namespace kestrel::lab::check {
namespace {

using namespace std::chrono_literals;

constexpr recording::Time kStart(1000s);

TEST(CycleMeter, GivesTheSlowestPageOfTheSlowestGroup) {
  CycleMeter meter(kStart);
  for (const auto at : {0s, 10s, 20s, 30s}) meter.aired(recording::PageAired{0, 0, true}, kStart + at);
  meter.aired(recording::PageAired{0, 1}, kStart + 1s);
  EXPECT_FALSE(meter.complete());
  meter.aired(recording::PageAired{0, 1}, kStart + 26s);
  EXPECT_TRUE(meter.complete());
  EXPECT_EQ(meter.longest(), 25s);
}

TEST(CycleMeter, DoesNotCountTheTimeForWhichAPageWasClosed) {
  CycleMeter meter(kStart);
  meter.aired(recording::PageAired{1, 0, true, "M", ""}, kStart);
  for (const auto at : {5s, 15s, 25s}) meter.aired(recording::PageAired{0, 0, true, "", ""}, kStart + at);
  meter.aired(recording::PageAired{1, 0, true, "T", ""}, kStart + 30s);
  EXPECT_EQ(meter.longest(), 10s);
}

TEST(CycleMeter, TimesAGroupThatAirsByRecordOnRecordsThatNoReportRewrote) {
  CycleMeter meter(kStart);
  for (const auto at : {0s, 10s}) meter.aired(recording::PageAired{0, 0, true}, kStart + at);
  meter.aired(recording::RowsAired{1, {1, 1000}}, kStart);
  meter.aired(recording::RowsAired{1, {2, 2000}}, kStart + 50s);
  EXPECT_FALSE(meter.complete());
  meter.aired(recording::RowsAired{1, {1, 2000}}, kStart + 150s);
  EXPECT_TRUE(meter.complete());
  EXPECT_EQ(meter.longest(), 100s);
}

TEST(CycleMeter, CountsASlicedPageOnlyWhenAllOfItHasAired) {
  CycleMeter meter(kStart);
  for (const auto at : {0s, 10s, 20s, 30s}) {
    meter.aired(recording::PageAired{0, 0, true}, kStart + at);
    if (at != 20s) meter.aired(recording::PageAired{.group = 1, .last_slot = 127}, kStart + at);
    if (at != 10s) meter.aired(recording::PageAired{.group = 1, .first_slot = 128}, kStart + at);
  }
  EXPECT_EQ(meter.longest(), 20s);
}

}  // namespace
}  // namespace kestrel::lab::check
