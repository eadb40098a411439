#include "server/sequencer/feed_clock.h"

#include <gtest/gtest.h>

namespace kestrel::sequencer {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart{50h};
constexpr FeedTime kTrue{500'000h};

/// Stamps every 25 ms, with each wall clock this far from true time. Gives feed time's last error.
Duration run(FeedClock& clock, const std::vector<Duration>& errors, Duration from, Duration to) {
  FeedTime last = clock.read(kStart + from).value_or(FeedTime()) - 1ns;
  for (Duration elapsed = from; elapsed <= to; elapsed += 25ms) {
    std::vector<FeedTime> walls;
    walls.reserve(errors.size());
    for (const Duration error : errors) walls.push_back(kTrue + elapsed + error);
    const FeedTime stamp = clock.stamp(walls, last, kStart + elapsed);
    EXPECT_GT(stamp, std::exchange(last, stamp));
  }
  return last - (kTrue + to);
}

TEST(FeedClock, OneWrongClockMovesNothing) {
  for (const std::vector<Duration>& errors :
       std::vector<std::vector<Duration>>{{1h, 0s, 0s}, {0s, -1h, 0s}, {1h, 0s}, {-1h, 0s}, {1h}}) {
    FeedClock clock(3);
    clock.observe(kTrue, kStart);
    EXPECT_EQ(run(clock, errors, 0s, 100s), 0s);
  }
}

TEST(FeedClock, SlewsTowardsTheMedianAtAHundredPartsPerMillion) {
  for (const int sign : {1, -1}) {
    FeedClock clock(3);
    clock.observe(kTrue, kStart);
    const std::vector<Duration> errors{sign * 1h, sign * 20ms, 0s};
    EXPECT_EQ(run(clock, errors, 0s, 100s), sign * 10ms);
    EXPECT_EQ(run(clock, errors, 100s, 400s), sign * 20ms);
  }
}

TEST(FeedClock, ALoneServerDoesNotFollowAStepOfItsClock) {
  FeedClock clock(1);
  ASSERT_TRUE(clock.start({kTrue}, {}, kStart));
  EXPECT_EQ(run(clock, {1h}, 0s, 10s), 1ms);
}

TEST(FeedClock, StepsForwardOnceAMajorityOfSlowClocksHasBeenCorrected) {
  for (const std::vector<Duration>& corrected : std::vector<std::vector<Duration>>{
           {0s, 0s, 0s}, {0s, -12s, 100ms}, {0s, 1h, 0s}, {0s, -12s, 0s, 1h, 0s}, {0s}}) {
    FeedClock clock(corrected.size());
    ASSERT_TRUE(clock.start(std::vector(corrected.size(), kTrue - 12s), {}, kStart));
    EXPECT_EQ(run(clock, std::vector<Duration>(corrected.size(), -12s), 0s, 2s), -12s);
    EXPECT_EQ(run(clock, corrected, 2s, 4s), 0s);
  }
}

TEST(FeedClock, AServerThatTookOverASlowFeedStepsItToo) {
  FeedClock clock(3);
  clock.observe(kTrue - 12s, kStart);
  EXPECT_EQ(run(clock, {0s, 0s}, 0s, 2s), 0s);
}

TEST(FeedClock, NeverStepsBackOrToClocksThatDisagreeOrAgreeForAMoment) {
  FeedClock clock(3);
  clock.observe(kTrue, kStart);
  EXPECT_EQ(run(clock, {-1h, -1h, -1h}, 0s, 10s), -1ms);
  EXPECT_EQ(run(clock, {0s, 1h, 2h}, 10s, 20s), 0ms);
  EXPECT_LT(run(clock, {1h, 1h, 1h}, 20s, 20'500ms), 1ms);
  EXPECT_EQ(run(clock, {0s, 0s, 0s}, 20'500ms, 30s), 0ms);
  EXPECT_LT(run(clock, {1h, 1h, 1h}, 30s, 30'500ms), 1ms);
}

TEST(FeedClock, ALoneServerStepsOnlySoonAfterItsStartUnlessItsClockIsSynchronised) {
  FeedClock settled(1);
  ASSERT_TRUE(settled.start({kTrue}, {}, kStart));
  EXPECT_EQ(run(settled, {0s}, 0s, 11min), 0s);
  EXPECT_EQ(run(settled, {12s}, 11min, 11min + 10s), 1ms);

  FeedClock slow(1);
  ASSERT_TRUE(slow.start({kTrue - 1000h}, {}, kStart));
  slow.stamp({kTrue + 1h}, {}, kStart + 1h, true);
  EXPECT_EQ(slow.stamp({kTrue + 2h}, {}, kStart + 2h, true), kTrue + 2h);
}

TEST(FeedClock, AStandbyIgnoresEntriesThatArriveLate) {
  FeedClock clock(3);
  clock.observe(kTrue, kStart + 2ms);
  clock.observe(kTrue + 25ms, kStart + 10s);
  EXPECT_NEAR(seconds(clock.read(kStart + 10s).value_or(FeedTime()) - kTrue), 10, 0.006);
}

TEST(FeedClock, StartsFromAMajorityAndNeverBeforeTheLastStamp) {
  FeedClock clock(3);
  EXPECT_FALSE(clock.start({kTrue}, {}, kStart));
  EXPECT_FALSE(clock.start({kTrue, kTrue + 1h}, {}, kStart));
  ASSERT_TRUE(clock.start({kTrue + 1h, kTrue, kTrue}, kTrue - 1min, kStart));
  EXPECT_EQ(clock.stamp({}, {}, kStart), kTrue);

  FeedClock ahead(3);
  ASSERT_TRUE(ahead.start({kTrue, kTrue}, kTrue + 1s, kStart));
  EXPECT_EQ(ahead.stamp({}, kTrue + 1s, kStart + 1ms), kTrue + 1001ms);
}

TEST(FeedClock, AServerThatLosesTheFirstTakeoverFollowsTheWinner) {
  FeedClock clock(3);
  ASSERT_TRUE(clock.start({kTrue + 200ms, kTrue + 200ms}, {}, kStart));
  EXPECT_FALSE(clock.read(kStart));
  clock.observe(kTrue, kStart);
  clock.keep_up_with(kTrue - 1s, kStart);
  EXPECT_EQ(clock.read(kStart), kTrue);
  clock.keep_up_with(kTrue + 3s, kStart);
  EXPECT_EQ(clock.read(kStart), kTrue + 3s);
}

TEST(FeedClock, BetweenTwoThatDisagreeItErrsEarlyAndMendsThatLater) {
  FeedClock clock(3);
  EXPECT_FALSE(clock.start({kTrue - 1h, kTrue}, {}, kStart - 6s));
  ASSERT_TRUE(clock.start({kTrue - 1h, kTrue}, kTrue - 1min, kStart));
  EXPECT_EQ(run(clock, {-1h, 0s}, 0s, 1s), -1min);
  EXPECT_EQ(run(clock, {-1h, 0s, 0s}, 1s, 2s), 0s);
}

}  // namespace
}  // namespace kestrel::sequencer
