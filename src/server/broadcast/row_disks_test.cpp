#include "server/broadcast/row_disks.h"

#include <gtest/gtest.h>

#include "server/store/test_support.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;
using namespace store_testing;

// The planned turn follows from the share, so a share that grew with the turn would make both run away.
TEST(RowDisks, ALongerTurnNeverHasToCarryMore) {
  store::Store store = loaded_store(1000);
  const OnAirClock clock;
  RowDisks rows(store, clock);
  std::vector<Command> renames;
  for (std::size_t number = 0; number < 500; ++number)
    renames.push_back({Command::Kind::kSet, numbered_key(number), {{kName, "Renamed"}}});

  rows.committed(Layout(store.schema()), commit(store, renames));
  rows.settle(1s);

  double before = 1;
  for (const double turn : {3, 10, 100, 10'000}) {
    const double share = rows.share_to_air(kNames, 1e6, turn, 1e5).value();
    EXPECT_LE(share, before) << turn;
    before = share;
  }
}

// Rows are always due, and only their expected size limits how many are given out to be coded.
TEST(RowDisks, AGroupThatSeemsToFitTheCacheGoesBackToPages) {
  store::Store store = loaded_store(1000);
  const OnAirClock clock;
  RowDisks rows(store, clock);
  rows.committed(Layout(store.schema()),
                 commit(store, {{Command::Kind::kSet, numbered_key(1), {{kName, "New"}}}}));
  rows.settle(1s);
  ASSERT_TRUE(rows.share_to_air(kNames, 1e6, 10'000, 1e5));
  EXPECT_TRUE(rows.share_to_air(kNames, 1.5e5, 10'000, 1e5));
  EXPECT_FALSE(rows.share_to_air(kNames, 4, 10'000, 1e5));
}

TEST(RowDisks, AskForWholeValuesAndCountNoMaskAsAnAiring) {
  const store::Store store = loaded_store(1000);
  const OnAirClock clock;
  RowDisks rows(store, clock);
  for (const bool relative : {true, false}) {
    rows.committed(Layout(store.schema()), Changes{.edits = {{1, kName, relative, "Anything"}}});
    rows.settle(1s);
    EXPECT_NE(rows.share_to_air(kNames, 1e6, 10'000, 1e5).has_value(), relative);
    EXPECT_EQ(rows.wanted_whole(), only(kNames));
  }
}

TEST(RowDisks, ASuccessorCountsNoLongerAWaitThanTheLastSenderKnewOf) {
  store::Store store = loaded_store(1000);
  OnAirClock clock;
  RowDisks rows(store, clock);
  rows.committed(Layout(store.schema()),
                 commit(store, {{Command::Kind::kSet, numbered_key(1), {{kName, "New"}}}}));
  rows.settle(1s);
  ASSERT_TRUE(rows.share_to_air(kNames, 1e6, 10'000, 1e5));
  // As a standby, it hears the reports and none of the rows.
  for (auto now = 0s; now <= 60s; ++now) clock.tick(Instant(now), 1s);
  rows.start(10s);
  clock.tick(Instant(61s), 1s);
  EXPECT_EQ(rows.longest_wait(), 11s);
}

TEST(RowDisks, ARecordBeginsToWaitOnlyWhenItsRowHasLeft) {
  store::Store store = loaded_store(1000);
  OnAirClock clock;
  RowDisks rows(store, clock);
  rows.committed(Layout(store.schema()),
                 commit(store, {{Command::Kind::kSet, numbered_key(1), {{kName, "New"}}}}));
  rows.settle(1s);
  ASSERT_TRUE(rows.share_to_air(kNames, 1e6, 10'000, 1e5));
  clock.set_queued_for(4s);
  rows.take(kNames, 1000, Instant());
  for (auto now = 0s; now <= 10s; ++now) clock.tick(Instant(1h + now), 1s);
  EXPECT_LE(rows.longest_wait(), 6s);
}

}  // namespace
}  // namespace kestrel::broadcast
