#include "terminal/cache/page_arena.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace kestrel::core {
namespace {

class Arena : public testing::Test {
 public:
  static constexpr std::size_t kCacheBytes = 4'000'000;

  struct Page {
    PageArena::Location location = 0;
    Bytes bytes;
  };

  /// In two pieces, as a page of keys is.
  Page add(PageArena::Lane lane, std::size_t size) {
    Bytes bytes(size);
    for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random());
    const std::size_t cut = random() % (size + 1);
    return {arena.add(lane, ByteView(bytes).first(cut), ByteView(bytes).subspan(cut)), bytes};
  }
  void remove(const Page& page) { arena.remove(page.location, page.bytes.size()); }

  void expect_to_hold(const std::deque<Page>& pages) const {
    std::size_t bytes = 0;
    Bytes scratch;
    for (const Page& page : pages) {
      ASSERT_TRUE(std::ranges::equal(arena.read(page.location, page.bytes.size(), scratch), page.bytes));
      bytes += page.bytes.size();
    }
    arena.check_invariants();
    ASSERT_EQ(arena.live_bytes(), bytes);
    ASSERT_GE(arena.memory_bytes(), bytes + arena.wasted_bytes());
  }

  std::mt19937 random{3};  // NOLINT(cert-*): tests must repeat
  PageArena arena{std::make_shared<repair::ChunkPool>(kCacheBytes)};
};

TEST_F(Arena, GivesBackPagesOfEverySizeAndThenItsMemory) {
  std::deque<Page> pages;
  for (int step = 0; step < 3000; ++step) {
    if (pages.empty() || random() % 5 < 3) {
      const std::array<std::size_t, 5> sizes{0, 1024, random() % 50, random() % 3000, random() % 20'000};
      const auto size = sizes.at(random() % sizes.size());
      pages.push_back(add(random() % 3, size));
    } else {
      std::swap(pages[random() % pages.size()], pages.back());
      remove(pages.back());
      pages.pop_back();
    }
    if (step % 50 == 0) expect_to_hold(pages);
  }
  const std::size_t full = arena.memory_bytes();
  for (const Page& page : pages) remove(page);
  expect_to_hold({});
  EXPECT_EQ(arena.wasted_bytes(), 0);
  EXPECT_LT(arena.memory_bytes(), full / 20);
}

TEST_F(Arena, WastesLittleWhileDisksOfDifferentPeriodsTurn) {
  std::array<std::deque<Page>, 2> disks;
  for (std::size_t step = 0; step < 20'000; ++step) {
    const PageArena::Lane lane = step % 10 == 0 ? 1 : 0;
    disks[lane].push_back(add(lane, 200 + random() % 400));
    if (disks[lane].size() <= 1000) continue;
    remove(disks[lane].front());
    disks[lane].pop_front();
  }
  EXPECT_LT(arena.memory_bytes(), arena.live_bytes() * 21 / 20);
}

TEST_F(Arena, MovingWhatIsStrandedFreesWhatIsWasted) {
  std::deque<Page> all;
  while (all.size() < 4000) all.push_back(add(0, 300));
  std::deque<Page> kept;
  for (std::size_t index = 0; index < all.size(); ++index)
    index % 3 == 0 ? kept.push_back(all[index]) : remove(all[index]);
  ASSERT_GT(arena.wasted_bytes(), arena.live_bytes());
  for (Page& page : kept) {
    if (!arena.is_stranded(page.location, page.bytes.size())) continue;
    arena.remove(std::exchange(page.location, arena.add(1, {}, page.bytes)), page.bytes.size());
  }
  expect_to_hold(kept);
  EXPECT_LT(arena.wasted_bytes(), arena.live_bytes() / 20);
}

TEST_F(Arena, ABurstFarPastASmallCacheLeavesNothingBehind) {
  std::destroy_at(&arena);
  std::construct_at(&arena, std::make_shared<repair::ChunkPool>(256'000));
  for (int burst = 0; burst < 2; ++burst) {
    std::deque<Page> pages;
    while (arena.live_bytes() < 3'000'000) pages.push_back(add(pages.size() % 3, 2500));
    for (; pages.size() > 1; pages.pop_front()) remove(pages.front());
    expect_to_hold(pages);
    remove(pages.front());
    EXPECT_LT(arena.memory_bytes(), 1000);
  }
}

}  // namespace
}  // namespace kestrel::core
