#include "terminal/reception/reload_watch.h"

#include <gtest/gtest.h>

namespace kestrel::core {
namespace {

TEST(ReloadWatch, WaitsOneTurnOnAChannelThatSeldomAirsAPage) {
  const wire::BeaconFrame beacon{.record_count = 20, .disks = {{.period = std::chrono::seconds(27)}}};
  ReloadWatch watch;
  wire::ReceiverCounters counters;
  int second = 0;
  for (; second < 100 && !watch.has_made_up_for(7); ++second) {
    ++counters.blocks;
    if (second % 9 == 5) counters.bulk_bytes += 1000;
    watch.observe(7, counters, beacon, Instant(std::chrono::seconds(second)));
  }
  EXPECT_NEAR(second, 28, 1);
}

TEST(ReloadWatch, WaitsForSomePageUnlessTheChannelIsEmpty) {
  for (const std::uint64_t records : {0, 1}) {
    ReloadWatch watch;
    watch.observe(7, {.blocks = 1}, {.record_count = records}, Instant());
    EXPECT_EQ(watch.has_made_up_for(7), records == 0);
  }
}

class SmallReload : public testing::Test {
 protected:
  SmallReload() { has_made_up(); }

  /// After a further second of air, in which the counters show bytes and no loss.
  bool has_made_up() {
    ++counters.blocks;
    counters.bulk_bytes += 1000;
    watch.observe(skipped, counters, beacon, Instant(std::chrono::seconds(counters.blocks)));
    return watch.has_made_up_for(skipped);
  }
  void air(PageNumber page) {
    for (const GroupIndex group : {0, 1}) watch.take({.version = 9, .page = page, .group = group}, beacon);
  }

  wire::BeaconFrame beacon{.page_count = 2, .record_count = 300, .disks = {{.groups = 3, .bytes = 900}}};
  wire::ReceiverCounters counters;
  Version skipped = 7;
  ReloadWatch watch;
};

TEST_F(SmallReload, NeedsEverySliceOfEveryGroupFromAfterTheSkip) {
  air(0);
  watch.take({.version = 7, .page = 1}, beacon);
  watch.take({.version = 6, .page = 1, .group = 1}, beacon);
  EXPECT_FALSE(has_made_up());
  const wire::PageFrame second_slice{.version = 7, .page = 1, .group = 1, .first_slot = 64};
  watch.take(second_slice, beacon);
  EXPECT_FALSE(has_made_up());
  watch.take({.version = 7, .page = 1, .group = 1, .end_slot = 64}, beacon);
  watch.take(second_slice, beacon);
  EXPECT_TRUE(has_made_up());
}

TEST_F(SmallReload, BeginsAgainAtAnotherSkip) {
  air(0);
  air(1);
  skipped = 8;
  EXPECT_FALSE(has_made_up());
  EXPECT_FALSE(has_made_up());
}

TEST_F(SmallReload, TakesNoClosedPageForAnOpenOne) {
  air(1);
  beacon.closed_pages = 1;
  EXPECT_FALSE(has_made_up());
  air(0);
  EXPECT_TRUE(has_made_up());
}

}  // namespace
}  // namespace kestrel::core
