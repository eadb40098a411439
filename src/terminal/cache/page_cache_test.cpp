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
  PageCache pages(layout, reader, rings, 1'000'000);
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

TEST(PageCache, AnAiringIsLeftUnreadOnlyIfTheReportsShowThatItsGroupIsStill) {
  const auto schema = std::make_shared<const Schema>(store_testing::quote_schema());
  const Layout layout(*schema);
  PageReader reader(layout);
  repair::ReportStream stream;
  BySection<ReportRing> rings{ReportRing(kFirstSection, stream, schema, one_by_one),
                              ReportRing(kOtherSection, stream, schema, one_by_one)};
  ReportRing& ring = rings[kFirstSection];
  PageCache pages(layout, reader, rings, 1'000'000);
  const auto cached_after_airing = [&](Version version, std::string_view coded) {
    pages.put({.version = version, .group = kFirstGroup, .coded = as_bytes(coded)});
    pages.check_invariants();
    Bytes scratch;
    const wire::PageFrame frame = pages.as_frame(kFirstGroup, 0, scratch).value();
    EXPECT_EQ(frame.version, version);
    return std::string(as_text(frame.coded));
  };

  ring.push({});
  EXPECT_EQ(cached_after_airing(1, "one"), "one");
  ring.push({});
  EXPECT_EQ(cached_after_airing(2, "two"), "one");
  EXPECT_EQ(cached_after_airing(3, "new"), "new") << "its report has not come";
  ring.push({});
  ring.push({.groups = only(kFirstGroup)});
  EXPECT_EQ(cached_after_airing(4, "hot"), "hot");
  pages.suspect_before(kFirstSection, 9);
  ring.skip_to(9);
  EXPECT_EQ(cached_after_airing(9, "gap"), "gap");
}

}  // namespace
}  // namespace kestrel::core
