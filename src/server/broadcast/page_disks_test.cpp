#include "server/broadcast/page_disks.h"

#include <gtest/gtest.h>

#include "expected_failure.h"
#include "server/store/test_support.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;
using namespace store_testing;

/// Each piece of work is one small slice of a page.
class Disks : public testing::Test {
 public:
  Disks() {
    models.maintain(now, true, {}, 10'000, 1'000'000);
    disks.take_stock(1s, {.terminal_cache_bytes = 1'000'000});
    disks.start({}, now);
  }

  /// How many of the next pieces of work are slices of a group's pages.
  int slices_in(GroupIndex group, int works) {
    int count = 0;
    for (; works > 0; --works) {
      const Bytes frame = disks.next(now += 1s, 1).value().code().at(0);
      const std::optional<wire::PageFrame> page = wire::as_page(frame);
      count += page && page->group == group ? 1 : 0;
    }
    return count;
  }

  /// Lists more records, and sends a page a second. Gives the number of pages.
  PageNumber turn_twice_up_to_the_middle() {
    std::vector<Command> listings;
    for (std::size_t number = 1000; number < 6000; ++number)
      listings.push_back({Command::Kind::kSet, numbered_key(number), {{kBid, std::int64_t{7}}}});
    commit(store, listings);
    const PageNumber pages = store.page_count();
    for (PageNumber step = 0; step < 2 * pages; ++step) {
      clock.tick(now += 1s, 1s);
      for (GroupIndex group = 0; group <= kNames; ++group) disks.sent(group, (pages / 2 + step) % pages);
    }
    return pages;
  }

  store::Store store = loaded_store(1000);
  Models models{store, [](const auto& job) { job(); }};
  OnAirClock clock;
  PageDisks disks{store, models, clock};
  Instant now{1h};
};

TEST_F(Disks, OneThatHadNextToNoAirWaitsNoLongerThanATurnForIt) {
  disks.follow({.disk_air = {10, 1e-6, 10}, .periods = {1s, 1s, 1s}});
  ASSERT_EQ(slices_in(kNames, 10), 1);
  disks.follow({.disk_air = {10, 10, 10}, .periods = {1s, 1s, 1s}});
  EXPECT_GT(slices_in(kNames, 100), 10);
}

TEST_F(Disks, CountNoWaitBeforeTheFirstPageHasLeft) {
  for (int second = 0; second < 10; ++second) clock.tick(now += 1s, 1s);
  disks.take_stock(1s, {.terminal_cache_bytes = 1'000'000});
  EXPECT_EQ(disks.cycle(), 0s);
}

TEST_F(Disks, AGroupThatGoesOverToRowsLeavesNoSlicesOnItsDisk) {
  disks.follow({.disk_air = {10, 10, 10}, .periods = {1s, 1s, 10'000s}});
  for (int works = 0; slices_in(kFirstGroup, 1) == 0; ++works) ASSERT_LT(works, 1000);
  disks.committed(
      Layout(store.schema()),
      commit(store,
             {{Command::Kind::kSet, numbered_key(1), {{kBid, std::int64_t{7}}, {kAsk, std::int64_t{8}}}}}));
  disks.take_stock(1s, {.terminal_cache_bytes = 1});
  EXPECT_EQ(slices_in(kFirstGroup, 1000), 0);
}

// The bookmark's place is where the monitors had got to, and its waits are as the sender had them.
TEST_F(Disks, ASuccessorCountsNoWaitForThePagesThatItsBookmarkHadNextInTurn) {
  const PageNumber pages = turn_twice_up_to_the_middle();
  ASSERT_GE(pages, 16);
  Bookmark bookmark;
  disks.mark(bookmark, now);
  ASSERT_EQ(bookmark.turns[kQuickDisk].page, 0);
  disks.start(bookmark, now);
  // The last sender may have aired four more, so the fifth has waited longest for certain.
  EXPECT_LE(seconds(disks.cycle()), pages - 5);
  EXPECT_GE(seconds(disks.cycle()), pages - 5 - pages / 4);
}

TEST(Bookmark, OpensWithThePlaceOfTheLiveCodeThatAnEarlierReleaseAdded) {
  Bookmark bookmark{.old_values = 77};
  bookmark.turns[kFlatDisk].page = 9;
  Bytes bytes = bookmark.write();
  Writer out(bytes);
  out.fixed(std::uint32_t{0xfeed});
  for (std::size_t number = 0; number <= 2 * TurnMeter::kSectors; ++number) out.varint(kMaxPages + 1);
  EXPECT_EQ(Bookmark::read(bytes).write(), bookmark.write());
}

TEST_F(Disks, TakeoversInARowShortenTheCycleNoMoreThanOneDoes) {
  const PageNumber pages = turn_twice_up_to_the_middle();
  const auto take_over = [&] {
    Bookmark bookmark;
    disks.mark(bookmark, now);
    disks.start(bookmark, now);
    return seconds(disks.cycle());
  };
  const double after_one = take_over();
  ASSERT_GT(after_one, pages / 2);
  for (int more = 0; more < 5; ++more) EXPECT_EQ(take_over(), after_one);
}

// No time on air passes, but terminals may be hearing those pages, so their waits begin afresh.
TEST_F(Disks, PagesThatLeaveInAnOutageDoNotShortenTheCycle) {
  const PageNumber pages = turn_twice_up_to_the_middle();
  const double before = seconds(disks.cycle());
  for (PageNumber step = 0; step < pages / 3; ++step) disks.sent(kKeyGroup, pages / 2 + step);
  for (PageNumber step = 0; step < pages / 3; ++step) disks.sent(kNames, pages / 2 + step);
  expect_failure("it is shorter", [&] { EXPECT_EQ(seconds(disks.cycle()), before) << "it is shorter"; });
}

TEST_F(Disks, AClosedPageWaitsNoLongerThanThePageBeforeIt) {
  std::vector<Command> delistings;
  for (std::size_t number = 0; number < 700; ++number) delistings.push_back(delete_key(numbered_key(number)));
  disks.committed(Layout(store.schema()), commit(store, delistings));
  ASSERT_EQ(store.peek(1), nullptr);
  for (int turn = 0; turn < 2; ++turn) {
    clock.tick(now += 10s, 10s);
    for (PageNumber page = 0; page < store.page_count(); ++page) {
      for (GroupIndex group = 0; store.peek(page) != nullptr && group <= kNames; ++group)
        disks.sent(group, page);
    }
  }
  EXPECT_EQ(disks.cycle(), 0s);

  // One opens just behind the disk, so no frame of this turn is sent for it or for the closed pages after it.
  clock.tick(now += 10s, 10s);
  std::vector<Command> listings;
  while (listings.size() < 200) listings.push_back(set_bid(numbered_key(2000 + listings.size()), 1));
  const Changes changes = commit(store, listings);
  disks.committed(Layout(store.schema()), changes);
  const auto opened =
      std::ranges::find(changes.range_changes, RangeChange::Kind::kOpened, &RangeChange::kind);
  ASSERT_NE(opened, changes.range_changes.end());
  for (PageNumber page = 0; page < store.page_count(); ++page) {
    for (GroupIndex group = 0; page != opened->page && store.peek(page) != nullptr && group <= kNames;
         ++group)
      disks.sent(group, page);
  }
  EXPECT_EQ(disks.cycle(), 0s);
}

}  // namespace
}  // namespace kestrel::broadcast
