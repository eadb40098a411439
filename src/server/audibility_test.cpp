#include "server/audibility.h"

#include <gtest/gtest.h>

#include "server/timing.h"

namespace kestrel::server {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart{1h};

TEST(ReportTally, CountsOnlyWholeReportsWithNoHoleBefore) {
  ReportTally tally;
  tally.receive({1, 0, 2});
  tally.receive({1, 0, 2});
  tally.receive({2, 0, 1});
  tally.receive({4, 0, 1});
  EXPECT_EQ(tally.hearing().heard, 0);
  tally.receive({1, 1, 2});
  EXPECT_EQ(tally.hearing().heard, 2);
  tally.merge({3, 0});
  EXPECT_EQ(tally.hearing(), (Hearing{4, 0}));
}

TEST(Audibility, AllowsForTheLinkAndForALargeReport) {
  Audibility audibility(270ms);
  audibility.committed({.version = 1}, 1s, kStart);
  EXPECT_EQ(audibility.unheard_for(kStart + 3s), 0s);
  EXPECT_EQ(audibility.unheard_for(kStart + 4270ms), 1s);
  audibility.sending_from(kStart + 2s);
  EXPECT_EQ(audibility.sent_unheard_for(kStart + 4270ms), 0s);
  audibility.heard({1, 0}, kStart + 5s);
  EXPECT_EQ(audibility.unheard_for(kStart + 1min), 0s);
}

TEST(Audibility, BacksOffUntilSomebodyIsHeard) {
  Audibility audibility(0s);
  audibility.epoch_began();
  EXPECT_EQ(audibility.patience(250ms, true), 250ms);
  audibility.epoch_began();
  EXPECT_EQ(audibility.patience(250ms, true), 500ms);
  for (int epoch = 0; epoch < 100; ++epoch) audibility.epoch_began();
  audibility.heard({5, 5}, kStart);
  EXPECT_EQ(audibility.patience(250ms, true), kMostPatience) << "giving up is no progress";
  audibility.heard({6, 5}, kStart);
  EXPECT_EQ(audibility.patience(250ms, true), 250ms);
}

TEST(Audibility, GivesUpOnlyWhatIsBothOldAndCrowdedOut) {
  Audibility audibility(0s);
  Version version = 0;
  while (version < 100) audibility.committed({.version = ++version}, 0s, kStart);
  EXPECT_EQ(audibility.too_old(FeedTime(1h)), 0);
  while (version < kReplayableVersions) audibility.committed({.version = ++version}, 0s, kStart);
  EXPECT_EQ(audibility.too_old(FeedTime(1s)), 0);
  EXPECT_GT(audibility.too_old(FeedTime(kGiveUpAge)), 100);

  Audibility large(0s);
  large.committed({.version = 1}, 0s, kStart);
  large.committed({.version = 2, .time = FeedTime(1h), .changes = Bytes(kReplayableBytes)}, 0s, kStart);
  EXPECT_EQ(large.too_old(FeedTime(1h)), 1);
}

}  // namespace
}  // namespace kestrel::server
