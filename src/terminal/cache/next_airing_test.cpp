#include "terminal/cache/next_airing.h"

#include <gtest/gtest.h>

namespace kestrel::core {
namespace {

TEST(NextAiring, TheWaitIsForTheLastSliceUnlessOneWillProbablyBeLostAgain) {
  EXPECT_DOUBLE_EQ(turns_until_all_come({0.3, 0.1}, 0), 0.3);
  EXPECT_DOUBLE_EQ(turns_until_all_come({0.3, 0.1}, 0.2), 0.3);
  // Both come at their first airings 36% of the time, 50.4% with the earlier one's second.
  EXPECT_DOUBLE_EQ(turns_until_all_come({0.3, 0.1}, 0.4), 1.1);
  EXPECT_GT(turns_until_all_come({0.5}, 1), 50);
}

TEST(NextAiring, GoesByTheTurnsThatAreSeenAndNotByLostOnes) {
  DiskClock clock;
  for (Version version = 1000; version < 1200; ++version) {
    const CachedPage old{.version = version - (version % 5 == 0 ? 180 : 90)};
    clock.aired(version, &old, 100);
  }
  EXPECT_NEAR(clock.until_next({.version = 1129}, 100), 0.2, 0.01);
  EXPECT_NEAR(clock.until_next({.version = 1039}, 100), 0.2, 0.01);
}

}  // namespace
}  // namespace kestrel::core
