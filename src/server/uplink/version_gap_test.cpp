#include "server/uplink/version_gap.h"

#include <gtest/gtest.h>

#include "base/record/version_pace.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

struct VersionGapTest : testing::Test {
  std::optional<Duration> least(double headroom, std::size_t channels = 1) {
    const broadcast::AirStatus status{.disks = {{.kind = wire::DiskPlan::Kind::kPages}},
                                      .outlook = {.headroom = headroom}};
    now += 1s;
    if (gap.review_due(now)) gap.review(std::vector(channels, status), 5e6, now);
    return gap.least();
  }

  VersionGap gap;
  Instant now;
};

TEST_F(VersionGapTest, IsShortOnlyWhileTheMarketFitsWithRoomToSpare) {
  EXPECT_FALSE(least(-1e6));
  EXPECT_FALSE(least(8e6));
  EXPECT_EQ(least(20e6), kLeastVersionGap);
  EXPECT_EQ(least(8e6), kLeastVersionGap) << "short versions take some of the room themselves";
  EXPECT_FALSE(least(1e6));
  EXPECT_FALSE(least(20e6));
  now += 1min;
  EXPECT_EQ(least(20e6), kLeastVersionGap);
}

TEST_F(VersionGapTest, GrowsWithTheChannels) { EXPECT_NEAR(seconds(least(20e6, 5).value()), 0.01, 1e-6); }

TEST(VersionPace, FollowsVersionsOnDemandButNoOutage) {
  VersionPace pace;
  pace.note(100, FeedTime(10s), 25ms);
  EXPECT_EQ(pace.gap(), 25ms);
  pace.note(700, FeedTime(13s), 25ms);
  EXPECT_EQ(pace.gap(), 5ms);
  pace.note(701, FeedTime(60s), 25ms);
  EXPECT_EQ(pace.gap(), 25ms);
}

}  // namespace
}  // namespace kestrel::uplink
