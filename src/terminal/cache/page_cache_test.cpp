#include "terminal/cache/page_cache.h"

#include <gtest/gtest.h>

#include "server/store/test_support.h"

namespace kestrel::core {
namespace {

TEST(PageCache, APageOfKeysFollowsItsRangeWhetherOrNotItsNeighbourIsCached) {
  using enum RangeChange::Kind;
  const auto schema = std::make_shared<const Schema>(store_testing::quote_schema());
  const Layout layout(*schema);
  PageReader reader(layout);
  repair::ReportStream stream;
  const BySection<ReportRing> rings{ReportRing(kFirstSection, stream, schema, one_by_one),
                                    ReportRing(kOtherSection, stream, schema, one_by_one)};
  PageCache pages(layout, reader, rings, std::make_shared<repair::ChunkPool>(1'000'000));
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

}  // namespace
}  // namespace kestrel::core
