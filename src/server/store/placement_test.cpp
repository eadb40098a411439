#include <gtest/gtest.h>

#include <random>

#include "base/record/limits.h"
#include "server/store/test_support.h"

namespace kestrel::store_testing {
namespace {

std::vector<Command> commands_for(std::size_t first, std::size_t end, Command (*make)(std::string)) {
  std::vector<Command> commands;
  for (std::size_t number = first; number < end; ++number) commands.push_back(make(numbered_key(number)));
  return commands;
}

constexpr std::size_t kPage = kLoadedSlotsPerPage;

Command list_key(std::string key) { return set_bid(std::move(key), 1); }

TEST(Placement, AscendingKeysFillPagesAsALoadDoesAndMoveNothing) {
  for (const std::size_t at_once : {1, 7, 400}) {
    store::Store store(quote_schema());
    for (std::size_t first = 0; first < 2800; first += at_once) {
      EXPECT_TRUE(commit(store, commands_for(first, first + at_once, list_key)).removals.empty());
    }
    for (std::size_t number = 0; number < 2800; ++number) {
      ASSERT_EQ(store.find(numbered_key(number)),
                record_id(number / kLoadedSlotsPerPage, number % kLoadedSlotsPerPage));
    }
  }
}

TEST(Placement, AscendingKeysBetweenTwoPagesMoveNothing) {
  store::Store store = loaded_store(2 * kPage, 10'000);
  for (std::size_t number = 1; number < 2000; ++number) {
    EXPECT_TRUE(commit(store, {list_key(numbered_key((kPage - 1) * 10'000 + number))}).removals.empty());
  }
  EXPECT_LE(live_pages(store), store.record_count() / kLoadedSlotsPerPage + 1);
}

TEST(Placement, ALargeBatchInsideOnePageMovesOnlyItsSmallerSide) {
  store::Store store = loaded_store(3 * kPage, 10'000);
  const std::size_t first = (kPage + 40) * 10'000 + 1;
  const Changes changes = commit(store, commands_for(first, first + 5000, list_key));
  EXPECT_LE(changes.removals.size(), 41);
  EXPECT_LE(live_pages(store), store.record_count() / kLoadedSlotsPerPage + 1);
}

TEST(Placement, AFreedSlotIsReusedInTheSameVersion) {
  store::Store store = loaded_store(320, 2);
  const auto freed = store.find(numbered_key(20));
  commit(store, {delete_key(numbered_key(20)), list_key(numbered_key(101))});
  EXPECT_EQ(store.find(numbered_key(101)), freed);
}

TEST(Placement, EmptiedPagesCloseAndTheirNumbersAreReused) {
  store::Store store = loaded_store(10 * kPage);
  EXPECT_TRUE(commit(store, commands_for(kPage, 5 * kPage, delete_key)).listings.empty());
  EXPECT_EQ(live_pages(store), 6);
  commit(store, commands_for(10 * kPage, 14 * kPage, list_key));
  EXPECT_EQ(store.page_count(), 10);
  commit(store, commands_for(0, 14 * kPage, delete_key));
  EXPECT_EQ(live_pages(store), 1);
  EXPECT_EQ(store.page(store.page_for("any"))->range, KeyRange{});
}

TEST(Placement, MergesAfterAMassDeleteAreSpreadOverLaterVersions) {
  store::Store store = loaded_store(64'000);
  std::vector<Command> deletes;
  for (std::size_t number = 0; number < 64'000; ++number) {
    if (number % 8 != 0) deletes.push_back(delete_key(numbered_key(number)));
  }
  EXPECT_LT(commit(store, deletes).listings.size(), 1500);
  for (int version = 0; version < 400; ++version) commit(store, {set_bid(numbered_key(0), version)});
  EXPECT_LE(live_pages(store), store.record_count() / 64);
}

TEST(Placement, ASplitOfHugeRecordsMovesFewOfThem) {
  store::Store store(quote_schema());
  for (std::size_t index = 0; index < 400; ++index) {
    const Command huge{
        Command::Kind::kSet, numbered_key(index * 7919 % 401), {{kName, std::string(16'000, 'x')}}};
    EXPECT_LE(commit(store, {huge}).removals.size(), 3);
  }
}

store::Store loaded_at_random(std::size_t count) {
  std::vector<Command> commands = commands_for(0, count, list_key);
  std::shuffle(commands.begin(), commands.end() - 1, std::mt19937());
  std::swap(commands.front(),
            commands.back());  // The highest comes first, so none looks like an ascending load.
  store::Store store(quote_schema());
  for (const Command& command : commands) commit(store, {command});
  return store;
}

/// The share of records whose slot does not follow that of a lower key.
double share_out_of_order(const store::Store& store) {
  double breaks = 0;
  for (PageNumber number = 0; number < store.page_count(); ++number) {
    const store::Page* page = store.peek(number);
    for (std::size_t slot = 1; page != nullptr && slot < page->slot_count(); ++slot)
      breaks += !page->holds(slot) || page->key(slot) < page->key(slot - 1) ? 1 : 0;
  }
  return breaks / static_cast<double>(store.record_count());
}

TEST(Placement, ASplitSortsAPageThatFilledAtRandom) {
  EXPECT_EQ(share_out_of_order(loaded_at_random(kSlotsPerPage + 1)), 0);
}

TEST(Placement, AnIdleFeedSortsItsPagesOneAtATimeAndThenMovesNothing) {
  store::Store store = loaded_at_random(3000);
  const store::Store before = store;
  ASSERT_GT(share_out_of_order(store), 0.1);
  std::size_t moved = 0;
  for (int version = 0; version < 2 * 65'536; ++version) {
    const Changes changes = store::Planner(store).plan().changes;
    ASSERT_LE(changes.listings.size(), kSlotsPerPage);
    moved += changes.listings.size();
    store.apply(changes);
  }
  EXPECT_LT(share_out_of_order(store), 0.02);
  EXPECT_LE(moved, store.record_count());
  for (std::size_t number = 0; number < 3000; ++number) {
    const std::string key = numbered_key(number);
    ASSERT_EQ(store.row(store.find(key).value()), before.row(before.find(key).value()));
  }
}

}  // namespace
}  // namespace kestrel::store_testing
