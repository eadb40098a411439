#include "server/broadcast/on_air_clock.h"

#include <gtest/gtest.h>

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

TEST(OnAirClock, CountsNoneOfAStepThatIsTooLong) {
  OnAirClock clock;
  clock.tick(Instant(1h), 1s);
  clock.tick(Instant(1h + 1s), 1s);
  clock.tick(Instant(1h + 2s + 1ms), 1s);
  EXPECT_EQ(clock.on_air(), 1s);
}

TEST(OnAirClock, ASilenceStaysAnOutageThoughALongReplayFollowsIt) {
  OnAirClock clock;
  clock.tick(Instant(1h), 1s);
  clock.pass(Instant(1h + 10s), 1s);
  clock.tick(Instant(1h + 11s), 15s);
  EXPECT_EQ(clock.on_air(), 0s);
  clock.tick(Instant(1h + 12s), 15s);
  EXPECT_EQ(clock.on_air(), 1s);
}

TEST(OnAirClock, APageThatLeavesBetweenTwoSignsWaitsOnlyFromThen) {
  OnAirClock clock;
  clock.tick(Instant(1h), 4s);
  clock.pass(Instant(1h + 2s), 4s);
  const Duration left = clock.at_most();
  clock.tick(Instant(1h + 3s), 4s);
  EXPECT_EQ(clock.on_air() - left, 1s);
}

}  // namespace
}  // namespace kestrel::broadcast
