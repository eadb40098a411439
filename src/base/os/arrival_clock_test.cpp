#include "base/os/arrival_clock.h"

#include <gtest/gtest.h>

namespace kestrel::os {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart(100s);
constexpr FeedTime kWall(1'000'000s);

TEST(ArrivalClock, AQueuedDatagramKeepsItsAgeThroughAPause) {
  ArrivalClock clock(kStart);
  clock.observe({kStart + 300s, kWall + 300s});
  EXPECT_EQ(clock.arrival(kWall + 1s), kStart + 1s);
}

TEST(ArrivalClock, NothingQueuedAcrossAStepHasAnArrival) {
  ArrivalClock clock(kStart);
  // The wall clock went back by about the length of the pause, so an old stamp looks recent.
  clock.observe({kStart + 300s, kWall + 2s, true});
  EXPECT_FALSE(clock.arrival(kWall + 1s));
  clock.observe({kStart + 301s, kWall + 3s});
  EXPECT_FALSE(clock.arrival(kWall + 2s));
  clock.emptied();
  clock.observe({kStart + 302s, kWall + 4s});
  EXPECT_EQ(clock.arrival(kWall + 3500ms), kStart + 301'500ms);
}

TEST(ArrivalClock, AStepJustAfterAnEmptyTakeSpoilsTheNext) {
  ArrivalClock clock(kStart);
  clock.observe({kStart, kWall, true});
  clock.emptied();
  clock.observe({kStart + 1s, kWall + 1s});
  EXPECT_FALSE(clock.arrival(kWall + 500ms));
}

TEST(ArrivalClock, ImpossibleStampsHaveNoArrival) {
  ArrivalClock clock(kStart);
  clock.observe({kStart + 1s, kWall + 1s});
  EXPECT_FALSE(clock.arrival(kWall + 2s));
  EXPECT_FALSE(clock.arrival(kWall - 1h));
}

}  // namespace
}  // namespace kestrel::os
