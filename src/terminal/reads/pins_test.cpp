#include "terminal/reads/pins.h"

#include <gtest/gtest.h>

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

TEST(Pins, OneThatNamesAPastTimeNeverTakesTheNextVersionWhenTheRingIsEmpty) {
  repair::ReportStream stream;
  const std::shared_ptr<const Schema> schema;
  ReportRing ring(kFirstSection, stream, schema, one_by_one);
  ring.skip_to(7);
  Pins pins;
  pins.committed({.version = 7, .time = FeedTime(10s)}, kRestChannel);
  const PinId past = pins.add({FeedTime(9s)}, &ring, 0);
  const PinId future = pins.add({FeedTime(10'500ms)}, &ring, 0);
  pins.committed({.version = 8, .time = FeedTime(11s)}, kRestChannel);
  EXPECT_FALSE(pins.find(past)->version);
  EXPECT_EQ(pins.find(past)->aborted.value().abort_cause, AbortCause::kTimeMissed);
  EXPECT_EQ(pins.find(future)->version.value().version, 8);
}

TEST(Pins, OneAheadWaitsForItsTimeOnceAFastClockHasBeenSetBack) {
  Pins pins;
  const FeedTime stalled(1h);
  const auto commit_at = [&](Version version, Duration reading) {
    const FeedTime stamp = stalled + Duration(version);
    pins.committed({.version = version, .time = stamp, .lead = stamp - FeedTime(reading)}, kRestChannel);
  };
  pins.committed({.version = 1, .time = stalled}, kRestChannel);
  commit_at(2, 10s);
  const PinId by_clock = pins.add({FeedTime(12s)}, nullptr, 0);
  const PinId by_stamp = pins.add({stalled + Duration(3)}, nullptr, 0);
  commit_at(3, 11s);
  commit_at(4, 12s);
  EXPECT_EQ(pins.find(by_clock)->version.value().version, 4);
  EXPECT_EQ(pins.find(by_stamp)->version.value().version, 3);
}

}  // namespace
}  // namespace kestrel::core
