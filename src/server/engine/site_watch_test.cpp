#include "server/engine/site_watch.h"

#include <gtest/gtest.h>

namespace kestrel::engine {
namespace {

class SiteWatchTest : public testing::Test {
 protected:
  static constexpr Lineage kLineage = 7;
  static constexpr Duration kVersionSpan = std::chrono::milliseconds(25);

  void apply_for(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += kVersionSpan)
      watch_.applied_here(kLineage, ++version_, now_);
  }

  SiteWatch watch_{true};
  Instant now_{std::chrono::hours(1)};
  Version version_ = 0;
};

TEST_F(SiteWatchTest, AVersionIsSafeOnceAnotherSiteHoldsItInThisLineage) {
  apply_for(10 * kVersionSpan);
  watch_.applied_elsewhere(kLineage + 1, 10);
  EXPECT_EQ(watch_.safe(kLineage), 0);
  watch_.applied_elsewhere(kLineage, 8);
  watch_.applied_elsewhere(kLineage, 5);
  EXPECT_EQ(watch_.safe(kLineage), 8);
  watch_.applied_here(kLineage + 1, 6, now_);
  EXPECT_EQ(watch_.safe(kLineage + 1), 0);
  EXPECT_GE(SiteWatch(false).safe(kLineage), 10);
}

TEST_F(SiteWatchTest, ASiteThatLagsIsWaitedForAsLongAsItMoves) {
  for (Version far = 1; far < 20; ++far) {
    apply_for(SiteWatch::kPatience / 2);
    EXPECT_EQ(watch_.safe(kLineage), far - 1);
    watch_.applied_elsewhere(kLineage, far);
  }
}

TEST_F(SiteWatchTest, GoesOnAloneOnlyUntilAnotherSiteIsBack) {
  apply_for(SiteWatch::kPatience);
  EXPECT_TRUE(watch_.is_alone());
  EXPECT_EQ(watch_.safe(kLineage), version_);
  const Version returned_at = version_;
  watch_.applied_elsewhere(kLineage, returned_at);
  apply_for(kVersionSpan);
  EXPECT_FALSE(watch_.is_alone());
  EXPECT_EQ(watch_.safe(kLineage), returned_at);
}

TEST_F(SiteWatchTest, AStallOfTheWholeFeedLeavesNoSiteAlone) {
  apply_for(kVersionSpan);
  watch_.applied_elsewhere(kLineage, version_);
  now_ += 10 * SiteWatch::kPatience;
  apply_for(kVersionSpan);
  EXPECT_EQ(watch_.safe(kLineage), version_ - 1);
}

}  // namespace
}  // namespace kestrel::engine
