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
  pins.committed({.version = 7, .time = FeedTime(10s)}, false);
  const PinId past = pins.add({FeedTime(9s)}, &ring, 0);
  const PinId future = pins.add({FeedTime(10'500ms)}, &ring, 0);
  pins.committed({.version = 8, .time = FeedTime(11s)}, false);
  EXPECT_FALSE(pins.find(past)->version);
  EXPECT_EQ(pins.find(past)->aborted.value().abort_cause, AbortCause::kTimeMissed);
  EXPECT_EQ(pins.find(future)->version.value().version, 8);
}

}  // namespace
}  // namespace kestrel::core
