#include "server/failover/link_health.h"

#include <gtest/gtest.h>

#include "server/sequencer/timing.h"

namespace kestrel::failover {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart{1h};

TEST(ReportTally, CountsOnlyWholeReportsWithNoHoleBefore) {
  sequencer::ReportTally tally;
  tally.receive({1, 0, 2});
  tally.receive({1, 0, 2});
  tally.receive({2, 0, 1});
  tally.receive({4, 0, 1});
  EXPECT_EQ(tally.watermark().heard, 0);
  tally.receive({1, 1, 2});
  EXPECT_EQ(tally.watermark().heard, 2);
  tally.merge({3, 0});
  EXPECT_EQ(tally.watermark(), (sequencer::DeliveryWatermark{4, 0}));
}

TEST(LinkHealth, AllowsForTheLinkAndForALargeReport) {
  LinkHealth link_health(270ms);
  link_health.committed({.version = 1}, 1s, kStart);
  EXPECT_EQ(link_health.unheard_for(kStart + 3s), 0s);
  EXPECT_EQ(link_health.unheard_for(kStart + 4270ms), 1s);
  link_health.sending_from(kStart + 2s);
  EXPECT_EQ(link_health.sent_unheard_for(kStart + 4270ms), 0s);
  link_health.heard({1, 0}, kStart + 5s);
  EXPECT_EQ(link_health.unheard_for(kStart + 1min), 0s);
}

TEST(LinkHealth, BacksOffUntilSomebodyIsHeard) {
  LinkHealth link_health(0s);
  link_health.epoch_began();
  EXPECT_EQ(link_health.patience(250ms, true), 250ms);
  link_health.epoch_began();
  EXPECT_EQ(link_health.patience(250ms, true), 500ms);
  for (int epoch = 0; epoch < 100; ++epoch) link_health.epoch_began();
  link_health.heard({5, 5}, kStart);
  EXPECT_EQ(link_health.patience(250ms, true), sequencer::kMostPatience) << "giving up is no progress";
  link_health.heard({6, 5}, kStart);
  EXPECT_EQ(link_health.patience(250ms, true), 250ms);
}

TEST(LinkHealth, GivesUpOnlyWhatIsBothOldAndCrowdedOut) {
  LinkHealth link_health(0s);
  Version version = 0;
  while (version < 100) link_health.committed({.version = ++version}, 0s, kStart);
  EXPECT_EQ(link_health.too_old(FeedTime(1h)), 0);
  while (version < kReplayableVersions) link_health.committed({.version = ++version}, 0s, kStart);
  EXPECT_EQ(link_health.too_old(FeedTime(1s)), 0);
  EXPECT_GT(link_health.too_old(FeedTime(sequencer::kGiveUpAge)), 100);

  LinkHealth large(0s);
  large.committed({.version = 1}, 0s, kStart);
  large.committed({.version = 2, .time = FeedTime(1h), .changes = Bytes(kReplayableBytes)}, 0s, kStart);
  EXPECT_EQ(large.too_old(FeedTime(1h)), 1);
}

}  // namespace
}  // namespace kestrel::failover
