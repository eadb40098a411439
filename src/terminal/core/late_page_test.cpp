// The receiver seldom passes on a very late page, so this gives one to the cache directly.
#include <gtest/gtest.h>

#include "server/store/test_support.h"
#include "terminal/cache/page_cache.h"

namespace kestrel::core {
namespace {

TEST(LatePage, IsNotTakenOnceItsNextReportHasLeftTheRing) {
  const auto schema = std::make_shared<const Schema>(store_testing::quote_schema());
  const Layout layout(*schema);
  PageReader reader(layout);
  repair::ReportStream stream;
  BySection<ReportRing> rings{ReportRing(kFirstSection, stream, schema, one_by_one),
                              ReportRing(kOtherSection, stream, schema, one_by_one)};
  PageCache pages(layout, reader, rings, std::make_shared<repair::ChunkPool>(1'000'000));
  ReportRing& ring = rings[kFirstSection];
  for (int report = 0; report < 3; ++report) ring.push({});
  ring.pop();
  ring.pop();

  pages.put({.version = ring.tail() - 1});
  EXPECT_EQ(pages.page_for("A"), std::nullopt);
  pages.put({.version = ring.tail()});
  EXPECT_EQ(pages.page_for("A"), 0);
}

}  // namespace
}  // namespace kestrel::core
