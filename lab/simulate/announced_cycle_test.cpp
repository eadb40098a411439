// The announced cycle against the real one.
#include <gtest/gtest.h>

#include "expected_failure.h"
#include "lab/simulate/noisy_feed.h"

namespace kestrel::lab::simulate {
namespace {

TEST(SlowReports, AFewSlowPagesAreAnnouncedAtMostAQuarterTooLongAfterAnOverload) {
  NoisyFeed feed({.records = 10,
                  .record_bytes = 4000,
                  .updates_per_batch = 1,
                  .bits_per_second = 100'000,
                  .cache_bytes = 8'000'000});
  feed.run(40s);
  feed.sizes.updates_per_batch = 0;
  feed.run(100s);
  feed.exchange.cycles().check_announcements();
}

// The announcement lags, but by too little to end a new snapshot within a turn.
TEST(GrowingCycle, ASnapshotOutlivesTheRealTurnThatBeginsWithIt) {
  for (const Time pinned_at : {4s, 20s}) {
    // A turn carries 2 MB. It takes over 16 s at the lower rate, which is the rate from the pin on.
    NoisyFeed feed(
        {.records = 10'000, .record_bytes = 200, .bits_per_second = 3'000'000, .cache_bytes = 8'000'000});
    feed.run(pinned_at);
    core::Query query{.keys = {NoisyFeed::key_of(1)}, .pin = feed.desk.pin({}, feed.now)};
    feed.exchange.change_rate(1'000'000);
    ASSERT_TRUE(feed.await(query));
    ASSERT_LT(feed.desk.status(feed.now).cycle, 16s);
    feed.run(25s);
    EXPECT_GT(feed.desk.status(feed.now).cycle, 16s);
    EXPECT_TRUE(feed.await(query)) << seconds(pinned_at);
  }
}

TEST(FirstTurn, TheAnnouncedCycleCoversIt) {
  // One turn carries 1 MB at 1 Mbit/s, and so takes over 8 s.
  NoisyFeed feed({.records = 5000, .record_bytes = 200, .bits_per_second = 1'000'000});
  feed.run(3s);
  expect_failure("too short", [&] { EXPECT_GE(feed.desk.status(feed.now).cycle, 8s) << "too short"; });
}

TEST(FirstTurn, AfterAStartFromAnOldDiskIsAnnouncedAtMostAQuarterTooLong) {
  // Updates take much of the air until the disk is copied, so the waits in its log are long.
  NoisyFeed feed({.records = 2000,
                  .record_bytes = 200,
                  .updates_per_batch = 14,
                  .bits_per_second = 1'000'000,
                  .cache_bytes = 8'000'000});
  feed.run(16s);
  Exchange::Disks copy = feed.exchange.copy_disks();
  feed.sizes.updates_per_batch = 0;
  feed.run(15s);
  feed.exchange.cycles().check_announcements();
  feed.exchange.restart_all_from(std::move(copy), feed.now + 1s);
  feed.run(25s);
  feed.exchange.cycles().check_announcements();
}

TEST(OnePage, IsNeverAnnouncedToTurnFasterThanTheLinkAllows) {
  // Its bytes alone take 8 s.
  NoisyFeed feed({.records = 25, .record_bytes = 4000, .bits_per_second = 100'000, .cache_bytes = 8'000'000});
  feed.run(70s);
  for (int second = 0; second < 60; ++second) {
    feed.run(1s);
    ASSERT_GE(seconds(feed.desk.status(feed.now).cycle), 8) << second;
  }
  feed.exchange.cycles().check_announcements();
}

}  // namespace
}  // namespace kestrel::lab::simulate
