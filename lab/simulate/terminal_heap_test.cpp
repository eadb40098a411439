// The seeds take a terminal's own count of its memory. This holds that count to the allocator's.
#include <gtest/gtest.h>

#include "heap_in_use.h"
#include "lab/simulate/noisy_feed.h"

namespace kestrel::lab::simulate {
namespace {

/// The most of the heap that an idle terminal takes on this feed, by the allocator's count.
std::size_t most_heap(const FeedSizes& sizes) {
  NoisyFeed feed(sizes);
  std::vector<std::pair<Instant, std::vector<Bytes>>> air;
  for (Time now{}; now < 30s; now += 20ms) air.emplace_back(Instant(1h + now), feed.exchange.step(now));
  const std::size_t before = heap_in_use();
  core::TerminalCore terminal(desk_settings(sizes.cache_bytes, {}), {}, air.front().first, kBeginning);
  std::size_t most = before;
  for (const auto& [now, datagrams] : air) {
    for (const Bytes& datagram : datagrams) terminal.receive(datagram, now);
    terminal.advance(now);
    most = std::max(most, heap_in_use());
  }
  return most - before;
}

TEST(TerminalHeap, AFullCacheTakesItsLimitAndAFixedAmountMore) {
  constexpr std::size_t kFixedBytes = 64'000;  // The terminal's own objects, whatever the cache.
  for (const std::size_t limit : {256'000, 1'000'000, 4'000'000}) {
    const std::size_t taken = most_heap({.records = limit / 250,
                                         .record_bytes = 400,
                                         .updates_per_batch = 10,
                                         .bits_per_second = 8'000'000,
                                         .cache_bytes = limit});
    EXPECT_GT(taken, limit * 9 / 10);
    EXPECT_LE(taken, limit + kFixedBytes);
  }
}

}  // namespace
}  // namespace kestrel::lab::simulate
