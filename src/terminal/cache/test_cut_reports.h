// A cache whose reports are ready to be cut.
#pragma once

#include <gtest/gtest.h>

#include "format/page_codec/page_model.h"
#include "format/repair/stream_record.h"
#include "server/broadcast/models.h"
#include "server/store/test_support.h"
#include "terminal/cache/local_cache.h"

namespace kestrel::core {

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
    pass_time();
  }

  /// Enough for no page to be on its way from before.
  void pass_time() {
    for (int count = 0; count < 2000; ++count) commit({});
    reports.stream(kFirstSection).take({.row_bytes = 100}, wire::RepairWindow{end_ / 100 - 1, end_}, false);
  }

  void air(const store::Store& from, PageNumber page) {
    const Bytes coded =
        page_codec::PageCodec::parse(store.schema().fields_of(kFirstGroup), model_)
            .encode(store::ColumnPool().columns_of(*from.peek(page), store.schema().groups[kFirstGroup]));
    cache.take(wire::PageFrame{.version = from.version(),
                               .page = page,
                               .group = kFirstGroup,
                               .model = wire::model_id(kFirstGroup, model_),
                               .coded = coded});
  }

  void move_every_price() {
    std::vector<Command> commands;
    for (std::size_t key = 0; key < kKeys; ++key) {
      const auto bid = static_cast<std::int64_t>(key * key * store.version() % 9973);
      commands.push_back(store_testing::set_bid(store_testing::numbered_key(key), bid));
    }
    commit(commands);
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

  void commit(const std::vector<Command>& commands) {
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

 private:
  Bytes model_ = page_codec::write_page_model(page_codec::plain_model(store.schema().fields_of(kFirstGroup)));
  wire::StreamOffset end_ = 0;
};

}  // namespace kestrel::core
