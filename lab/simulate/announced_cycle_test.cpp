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

TEST(FirstTurn, TheAnnouncedCycleCoversIt) {
  // One turn carries 1 MB at 1 Mbit/s, and so takes over 8 s.
  NoisyFeed feed({.records = 5000, .record_bytes = 200, .bits_per_second = 1'000'000});
  feed.run(3s);
  expect_failure("too short", [&] { EXPECT_GE(feed.desk.status(feed.now).cycle, 8s) << "too short"; });
}

}  // namespace
}  // namespace kestrel::lab::simulate
