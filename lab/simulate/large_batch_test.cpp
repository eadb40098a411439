// Large reports on links where one block takes seconds.
#include <gtest/gtest.h>

#include "expected_failure.h"
#include "lab/simulate/noisy_feed.h"

namespace kestrel::lab::simulate {
namespace {

std::uint64_t gaps_from_large_batches(std::uint64_t rate, std::size_t channels) {
  NoisyFeed feed({.records = 1000,
                  .record_bytes = 200,
                  .bits_per_second = rate,
                  .cache_bytes = 8'000'000,
                  .channels = channels});
  feed.run(15s);
  const std::uint64_t before = feed.desk.status(feed.now).gaps;
  for (int batch = 0; batch < 5; ++batch) {
    feed.once = rate / 8 * 14 / 10 / feed.sizes.record_bytes;  // Its bytes alone take 1.4 s.
    feed.run(10s);
    EXPECT_EQ(feed.once, 0);
  }
  return feed.desk.status(feed.now).gaps - before;
}

TEST(LongBlocks, OpenNoGapOnASlowLink) {
  EXPECT_EQ(gaps_from_large_batches(150'000, 1), 0);
  EXPECT_EQ(gaps_from_large_batches(200'000, 2), 0);
  EXPECT_EQ(gaps_from_large_batches(500'000, 2), 0);
}

TEST(LongBlocks, NorOnOneOfTheSlowest) {
  const std::uint64_t gaps = gaps_from_large_batches(100'000, 1);
  expect_failure("pass for silence", [&] { EXPECT_EQ(gaps, 0) << "a block's sums pass for silence"; });
}

TEST(LongBlocks, SilenceNoChannelOfAnOverloadedLink) {
  NoisyFeed feed({.records = 2000,
                  .record_bytes = 200,
                  .bits_per_second = 1'300'000,
                  .cache_bytes = 8'000'000,
                  .channels = 16});
  feed.run(10s);
  const std::uint64_t before = feed.desk.status(feed.now).gaps;
  feed.sizes.updates_per_batch = 300;
  feed.run(30s);
  EXPECT_EQ(feed.desk.status(feed.now).gaps, before);
}

TEST(LargeBatch, OpensNoGapOnSlowDisks) {
  NoisyFeed feed(
      {.records = 5000, .record_bytes = 750, .bits_per_second = 40'000'000, .cache_bytes = 64'000'000});
  for (Troubles& machine : feed.exchange.cluster().machines) machine.disk = 100ms;
  feed.run(8s);
  const std::uint64_t before = feed.desk.status(feed.now).gaps;
  feed.run(3s);
  ASSERT_EQ(feed.desk.status(feed.now).gaps, before);
  feed.once = 4500;
  feed.run(6s);
  expect_failure("holds the air up",
                 [&] { EXPECT_EQ(feed.desk.status(feed.now).gaps, before) << "it holds the air up"; });
}

}  // namespace
}  // namespace kestrel::lab::simulate
