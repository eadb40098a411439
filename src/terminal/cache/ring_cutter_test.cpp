#include "terminal/cache/test_cut_reports.h"

namespace kestrel::core {
namespace {

TEST_F(CutReports, StillBringEveryCachedPageForward) {
  const ReportRing& ring = cache.ring(kFirstSection);
  const std::size_t whole = ring.bytes_through(at_first.version() + 5);
  run_short_of_memory();
  EXPECT_LT(ring.bytes_through(at_first.version() + 5), whole / 2);
  for (std::size_t key = 0; key < kKeys; ++key) {
    const ItemPlace place{kFirstGroup, store.find(store_testing::numbered_key(key)).value()};
    const TrackedItem& item = cache.hold_item(place);
    cache.tracked().fetch({place});
    cache.tracked().catch_up();
    ASSERT_EQ(item.valid, only(kFirstGroup)) << key;
    ASSERT_EQ(item.values.unpack(cache.layout(), kFirstGroup).front(),
              store.row(place.id)[store_testing::kBid]);
  }
}

TEST_F(CutReports, ServeNoPageThatComesAfterTheCut) {
  run_short_of_memory();
  cache.pages().erase(kFirstGroup, 0);
  const TrackedItem& item = cache.hold_item({kFirstGroup, 7});
  air(at_first, 0);
  cache.tracked().catch_up();
  EXPECT_EQ(cache.pages().usable(kFirstGroup, 7), nullptr);
  EXPECT_EQ(item.valid, 0U);
}

TEST_F(CutReports, ServeNoRecordThatWasWaitingWhenTheyWereCut) {
  const TrackedItem& item = cache.hold_item({kFirstGroup, 7});
  cache.tracked().items().stage(
      {{7, kFirstGroup, at_first.version(), {at_first.row(7)[store_testing::kBid], Value()}}});
  run_short_of_memory();
  EXPECT_FALSE(cache.tracked().items().catch_up());
  EXPECT_EQ(item.valid, 0U);
}

TEST_F(CutReports, TakeThePagesThatNeedThemWhenTheyGo) {
  run_short_of_memory();
  cache.policy().empty_ring(kFirstSection);
  EXPECT_NE(cache.pages().usable(kFirstGroup, 7), nullptr);
  EXPECT_EQ(cache.pages().usable(kFirstGroup, record_id(last_page, 0)), nullptr);
}

TEST_F(CutReports, AreNoneThatAnOpenSnapshotNeeds) {
  cache.policy().hold_for({at_first.version() + 2});
  cache.tidy(0, 0, Instant(std::chrono::seconds(100)));
  EXPECT_EQ(cache.ring(kFirstSection).tail(), at_first.version() + 2);
}

}  // namespace
}  // namespace kestrel::core
