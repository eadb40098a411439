#include "terminal/cache/tracked_items.h"

#include <gtest/gtest.h>

#include "format/repair/report_receiver.h"
#include "server/store/test_support.h"

namespace kestrel::core {
namespace {

class TrackedItemsTest : public testing::Test {
 public:
  const std::shared_ptr<const Schema> schema = std::make_shared<const Schema>(store_testing::quote_schema());
  const Layout layout{*schema};
  repair::ReportReceiver reports;
  BySection<ReportRing> rings{ReportRing(kFirstSection, reports.stream(kFirstSection), schema, one_by_one),
                              ReportRing(kOtherSection, reports.stream(kOtherSection), schema, one_by_one)};
  TrackedItems items{layout, rings};
};

// Reports are applied only to wanted groups, so a group that is valid but not wanted would go stale unseen.
TEST_F(TrackedItemsTest, ACopyThatOutlivesItsReadDoesNotMakeAnUnwantedGroupValid) {
  constexpr RecordId kId = 7;
  constexpr GroupIndex kPrices = 1;
  constexpr GroupIndex kOther = 2;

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

TEST_F(TrackedItemsTest, ALogBringsNoCopyAcrossAGap) {
  const auto takes_copy_at = [&](Version version) {
    items.stage({{7, kFirstGroup, version, std::vector<Value>(layout.fields(kFirstGroup).size())}});
    return items.staged() > 0;
  };
  const auto pass_version = [&] {
    rings[kFirstSection].push({});
    rings[kFirstSection].pop();
  };
  items.hold(7, only(kFirstGroup));
  pass_version();
  ASSERT_FALSE(takes_copy_at(0)) << "it starts the log";
  items.suspect(kFirstSection);
  rings[kFirstSection].skip_to(30);
  pass_version();
  EXPECT_FALSE(takes_copy_at(29));
  EXPECT_TRUE(takes_copy_at(30));
}

TEST_F(TrackedItemsTest, EachLogIsCountedAtItsOwnSize) {
  constexpr GroupIndex kOther = 2;
  constexpr std::size_t kText = 10'000;
  rings[kOtherSection].push({});
  rings[kOtherSection].pop();
  for (RecordId id = 0; id < 10; ++id) {
    items.hold(id, only(kOther));
    items.stage({{id, kOther, 0, std::vector<Value>(layout.fields(kOther).size())}});
  }
  const auto texts = [&] { return items.memory_bytes() / kText; };
  for (std::size_t logged = 0; const RecordId id : {5, 0}) {
    Changes changes;
    changes.edits.push_back({.id = id, .field = layout.fields(kOther)[0], .value = std::string(kText, 'x')});
    items.apply(kOtherSection, changes);
    EXPECT_EQ(texts(), ++logged);
  }
  items.release(5);
  EXPECT_EQ(texts(), 1U);
}

}  // namespace
}  // namespace kestrel::core
