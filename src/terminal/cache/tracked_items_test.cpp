#include "terminal/cache/tracked_items.h"

#include <gtest/gtest.h>

#include "format/repair/report_receiver.h"
#include "server/store/test_support.h"

namespace kestrel::core {
namespace {

// Reports are applied only to wanted groups, so a group that is valid but not wanted would go stale unseen.
TEST(TrackedItems, ACopyThatOutlivesItsReadDoesNotMakeAnUnwantedGroupValid) {
  const auto schema = std::make_shared<const Schema>(store_testing::quote_schema());
  const Layout layout(*schema);
  repair::ReportReceiver reports;
  BySection<ReportRing> rings{ReportRing(kFirstSection, reports.stream(kFirstSection), schema, one_by_one),
                              ReportRing(kOtherSection, reports.stream(kOtherSection), schema, one_by_one)};
  constexpr RecordId kId = 7;
  constexpr GroupIndex kPrices = 1;
  constexpr GroupIndex kOther = 2;
  TrackedItems items(layout, rings);

  // During a gap a page is ahead of the ring, and its copy waits for the repair.
  items.hold(kId, only(kPrices) | only(kOther));
  items.stage({{kId, kOther, 5, std::vector<Value>(layout.fields(kOther).size())}});
  items.catch_up();
  ASSERT_EQ(items.staged(), 1U);
  items.release(kId);
  const TrackedItem& item = items.hold(kId, only(kPrices));
  rings[kOtherSection].skip_to(5);
  items.catch_up();

  EXPECT_EQ(items.staged(), 0U);
  EXPECT_EQ(item.valid, 0U);
  items.hold(kId, only(kOther));
  EXPECT_EQ(item.lacking(), only(kPrices) | only(kOther));
}

}  // namespace
}  // namespace kestrel::core
