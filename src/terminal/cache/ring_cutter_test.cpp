#include "terminal/cache/ring_cutter.h"

#include <gtest/gtest.h>

#include "format/page_codec/page_model.h"
#include "format/repair/stream_record.h"
#include "server/broadcast/models.h"
#include "server/store/test_support.h"
#include "terminal/cache/local_cache.h"

namespace kestrel::core {
namespace {

/// Every price moves in every version. All pages of prices air at first, and then all but the last air again.
class CutReports : public testing::Test {
 public:
  static constexpr std::size_t kKeys = 1000;

  CutReports() {
    // Prices that the cache has no room for are never recoded.
    cache.hear({.report_interval = std::chrono::milliseconds(25),
                .disks = {{.groups = only(kFirstGroup), .bytes = 2 * cache.capacity()}}});
    cache.take(wire::ModelFrame{kFirstGroup, model_});
    move_every_price();
    for (PageNumber page = 0; page <= last_page; ++page) air(store, page);
    at_first = store;
    for (int count = 0; count < 5; ++count) move_every_price();
    for (PageNumber page = 0; page < last_page; ++page) air(store, page);
    // Enough for no page to be on its way from that long ago.
    for (int count = 0; count < 2000; ++count) commit({});
    reports.stream(kFirstSection).take({.row_bytes = 100}, wire::RepairWindow{end_ / 100 - 1, end_}, false);
  }

  void air(const store::Store& from, PageNumber page) {
    const Bytes coded =
        page_codec::PageCodec::parse(store.schema().fields_of(kFirstGroup), model_)
            .encode(broadcast::columns_of(*from.peek(page), store.schema().groups[kFirstGroup]));
    cache.take(wire::PageFrame{.version = from.version(),
                               .page = page,
                               .group = kFirstGroup,
                               .model = wire::model_id(kFirstGroup, model_),
                               .coded = coded});
  }

  void run_short_of_memory() {
    cache.tidy(0, 0, Instant(std::chrono::seconds(100)));
    ASSERT_EQ(cache.ring(kFirstSection).start(), at_first.version());
    ASSERT_GT(cache.ring(kFirstSection).tail(), at_first.version() + 5);
  }

  store::Store store = store_testing::loaded_store(kKeys);
  store::Store at_first = store;
  const PageNumber last_page = store.page_count() - 1;
  repair::ReportReceiver reports;
  LocalCache cache{store.schema(), reports, {}};

 private:
  void move_every_price() {
    std::vector<Command> commands;
    for (std::size_t key = 0; key < kKeys; ++key) {
      const auto bid = static_cast<std::int64_t>(key * key * store.version() % 9973);
      commands.push_back(store_testing::set_bid(store_testing::numbered_key(key), bid));
    }
    commit(std::move(commands));
  }

  void commit(std::vector<Command> commands) {
    store::Planner planner(store);
    planner.add({.commands = commands});
    const Changes changes = planner.plan().changes;
    const Replaced replaced = store.apply(changes);
    const Commit heading{.version = store.version()};
    const Bytes record = repair::make_record(
        heading.version, report_codec::encode_sections(store.schema(), cache.layout(), heading, changes,
                                                       replaced)[kFirstSection]);
    const auto size = static_cast<std::uint32_t>(record.size());
    repair::ReportStream& stream = reports.stream(kFirstSection);
    stream.take({{.row_bytes = 100},
                 kFirstSection,
                 heading.version,
                 std::exchange(end_, end_ + size),
                 size,
                 0,
                 record},
                1, {});
    const repair::StreamRecord taken = stream.next().value();
    cache.apply(kFirstSection, taken, heading);
    stream.advance(taken, {});
  }

  Bytes model_ = page_codec::write_page_model(page_codec::plain_model(store.schema().fields_of(kFirstGroup)));
  wire::StreamOffset end_ = 0;
};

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
