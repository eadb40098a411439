#include "terminal/cache/page_cache.h"

#include <gtest/gtest.h>

#include "server/store/test_support.h"

namespace kestrel::core {
namespace {

using enum RangeChange::Kind;

struct EmptyPageCache {
  std::shared_ptr<const Schema> schema = std::make_shared<const Schema>(store_testing::quote_schema());
  Layout layout{*schema};
  PageReader reader{layout};
  repair::ReportStream stream;
  BySection<ReportRing> rings{ReportRing(kFirstSection, stream, schema, one_by_one),
                              ReportRing(kOtherSection, stream, schema, one_by_one)};
  PageCache pages{layout, reader, rings, std::make_shared<repair::ChunkPool>(1'000'000)};
};

TEST(PageCache, APageOfKeysFollowsItsRangeWhetherOrNotItsNeighbourIsCached) {
  EmptyPageCache cache;
  PageCache& pages = cache.pages;
  pages.put({.version = 1});

  pages.apply(kFirstSection, 2, {0, kResized, {"", "M"}});
  pages.apply(kFirstSection, 2, {1, kOpened, {"M"}});
  EXPECT_EQ(pages.page_for("A"), 0);
  EXPECT_EQ(pages.page_for("T"), 1);
  pages.erase(kKeyGroup, 1);
  EXPECT_EQ(pages.page_for("T"), std::nullopt) << "page 0 would call it absent";

  pages.apply(kFirstSection, 3, {0, kResized, {""}});
  pages.apply(kFirstSection, 3, {1, kClosed});
  EXPECT_EQ(pages.page_for("T"), 0);
}

TEST(PageCache, KnowsAPageForClosedUntilItIsOpenedOrReportsAreSkipped) {
  EmptyPageCache cache;
  PageCache& pages = cache.pages;
  pages.apply(kFirstSection, 2, {1, kClosed});
  EXPECT_TRUE(pages.is_closed(1));
  EXPECT_FALSE(pages.is_closed(0) || pages.is_closed(2));
  pages.apply(kFirstSection, 3, {1, kOpened, {"M"}});
  EXPECT_FALSE(pages.is_closed(1));

  for (const Section section : kSections) pages.apply(section, 4, {1, kClosed});
  pages.suspect_before(kFirstSection, 9);
  cache.rings[kFirstSection].skip_to(9);
  EXPECT_FALSE(pages.is_closed(1)) << "it may have been opened meanwhile";
}

}  // namespace
}  // namespace kestrel::core
