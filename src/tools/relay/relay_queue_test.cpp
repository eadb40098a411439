#include "tools/relay/relay_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "expected_failure.h"
#include "format/wire/packet.h"

namespace kestrel::relay {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPacketsPerSecond = 1000;

class Relay : public testing::Test {
 public:
  /// Offers `count(millisecond)` packets in each millisecond for ten seconds, and gives the busiest second.
  template <typename Count>
  std::size_t play(Count count) {
    std::vector<std::size_t> sent;
    std::size_t busiest = 0;
    for (int millisecond = 0; millisecond < 10'000; ++millisecond) {
      const Instant now(millisecond * 1ms);
      for (int left = count(millisecond); left > 0; --left) queue.add(packet, now, now);
      sent.push_back(queue.take(now).size());
      const auto second = std::span(sent).last(std::min<std::size_t>(sent.size(), 1000));
      busiest = std::max(busiest, std::reduce(second.begin(), second.end()));
    }
    return busiest;
  }

  const Bytes packet = wire::write_packet({.body = Bytes(952)});
  RelayQueue queue{kPacketsPerSecond * wire::air_bytes(packet) * 8};
};

TEST_F(Relay, AFullLinkPassesWholeThoughItComesInLumps) {
  EXPECT_LE(play([](int millisecond) { return millisecond % 70 == 0 ? 70 : 0; }), kPacketsPerSecond);
  EXPECT_EQ(queue.counters().over_rate, 0);
  EXPECT_GT(queue.counters().forwarded, 9900);
}

TEST_F(Relay, AFloodIsHeldToTheRate) {
  EXPECT_EQ(play([](int) { return 7; }), kPacketsPerSecond);
  EXPECT_GT(queue.counters().over_rate, 50'000);
}

TEST_F(Relay, WhatSatThroughAPauseIsNotRepeated) {
  queue.add(packet, Instant(0s), Instant(0s));
  queue.add(packet, Instant(1s), Instant(5s));
  queue.add(packet, Instant(5s), Instant(5s));
  queue.add(as_bytes("not a packet"), Instant(5s), Instant(5s));
  EXPECT_EQ(queue.take(Instant(5s)).size(), 1);
  EXPECT_EQ(queue.counters().late, 1);
  EXPECT_EQ(queue.counters().damaged, 1);
}

TEST_F(Relay, FollowsAFeedOfAnyRateAndDoesNotPassItAfterAPause) {
  constexpr std::size_t kInMillisecond = 30;
  queue = RelayQueue(std::nullopt);
  wire::LastSecond sent;
  const Instant start{std::chrono::hours(1)};
  for (int millisecond = 0; millisecond < 5000; ++millisecond) {
    const Instant now = start + std::chrono::milliseconds(millisecond);
    for (std::size_t count = 0; count < kInMillisecond; ++count) queue.add(packet, now, now);
    if (millisecond % 2 == 1 || (millisecond > 2000 && millisecond < 2150)) continue;
    sent.add(now, queue.take(now).size());
    ASSERT_LE(sent.bytes(now), kInMillisecond * 1025);
  }
  EXPECT_EQ(queue.counters().over_rate, 0);
  EXPECT_GT(queue.counters().forwarded, kInMillisecond * 4800);
}

TEST_F(Relay, KeepsItsRateForTheFeedWhileAStrangerFloodsIt) {
  const Bytes unsigned_junk = wire::write_packet({.body = Bytes(952, 1)});
  std::ptrdiff_t repeated = 0;
  for (int millisecond = 0; millisecond < 10'000; millisecond += 2) {
    const Instant now(millisecond * 1ms);
    for (int count = 0; count < 20; ++count) queue.add(unsigned_junk, now, now);
    queue.add(packet, now, now);
    repeated += std::ranges::count(queue.take(now), packet);
  }
  expect_failure("crowded out", [&] { EXPECT_GT(repeated, 4900) << "the feed is crowded out"; });
}

}  // namespace
}  // namespace kestrel::relay
