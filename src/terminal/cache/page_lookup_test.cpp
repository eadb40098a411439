#include "terminal/cache/page_lookup.h"

#include <gtest/gtest.h>

#include <random>

#include "format/page_training/page_trainer.h"
#include "server/broadcast/models.h"
#include "server/store/test_support.h"

namespace kestrel::core {
namespace {

constexpr std::size_t kRecords = 9000;
constexpr PageNumber kMissingPage = 5;

/// Gives a cache all pages but one, by two models in turn.
void air_pages(const store::Store& store, PageReader& reader, PageCache& pages) {
  for (std::size_t index = 0; index < store.schema().groups.size(); ++index) {
    const auto group = static_cast<GroupIndex>(index);
    store::ColumnPool pool;
    const auto columns = [&](PageNumber page) {
      return pool.columns_of(*store.peek(page), store.schema().groups[group]);
    };
    const auto trained = page_training::train_page_codec(
        store.schema().fields_of(group), {columns(0), columns(1)}, page_training::budget_of(group), 4000);
    const std::array<broadcast::GroupModel, 2> models = {
        {{group, trained}, {group, trained.with_segment_rows(9)}}};
    for (const broadcast::GroupModel& model : models) reader.learn(store.schema(), {group, model.bytes});
    for (PageNumber page = 0; page < store.page_count(); ++page) {
      const Bytes coded = models[page % 2].codec.encode(columns(page));
      if (page == kMissingPage) continue;
      pages.put({.version = 1,
                 .page = page,
                 .group = group,
                 .model = models[page % 2].id,
                 .range = store.peek(page)->range,
                 .coded = coded});
    }
  }
}

TEST(PageLookup, FindsAndReadsEveryRecordInAnyOrderAndPassesOverWhatItLacks) {
  const store::Store store = store_testing::loaded_store(kRecords, 2);
  const auto schema = std::make_shared<const Schema>(store.schema());
  const Layout layout(*schema);
  PageReader reader(layout);
  repair::ReportStream stream;
  const BySection<ReportRing> rings{ReportRing(kFirstSection, stream, schema, one_by_one),
                                    ReportRing(kOtherSection, stream, schema, one_by_one)};
  PageCache pages(layout, reader, rings, std::make_shared<repair::ChunkPool>(1'000'000));
  air_pages(store, reader, pages);
  const PageLookup lookup(reader, pages, rings);

  // Every second key is not listed.
  std::vector<std::string> keys;
  for (std::size_t number = 0; number < 2 * kRecords; ++number)
    keys.push_back(store_testing::numbered_key(number));
  std::shuffle(keys.begin(), keys.begin() + kRecords / 2, std::minstd_rand());
  std::vector<ItemPlace> places;
  const std::vector<FoundKey> found =
      lookup.find_keys(std::vector<std::string_view>(keys.begin(), keys.end()));
  for (std::size_t at = 0; at < keys.size(); ++at) {
    const bool cached = store.page_for(keys[at]) != kMissingPage;
    const std::optional<RecordId> id = store.find(keys[at]);
    ASSERT_EQ(found[at].version, cached ? 1 : kNever) << keys[at];
    ASSERT_EQ(found[at].id, cached ? id : std::nullopt) << keys[at];
    if (id) places.insert(places.end(), {{1, *id}, {2, *id}});
  }

  const FoundItems items = lookup.read_items(places);
  ASSERT_EQ(items.items.size(), 2 * kRecords);
  for (std::size_t at = 0; at < places.size(); ++at) {
    const auto [group, id] = places[at];
    ASSERT_EQ(items.items[at].version, page_of(id) != kMissingPage ? 1 : kNever);
    if (page_of(id) == kMissingPage) continue;
    for (std::size_t cell = items.items[at].first; const FieldIndex field : schema->groups[group])
      ASSERT_EQ(items.values.get(cell++), store.row(id)[field]);
  }
  EXPECT_TRUE(lookup.copy_items(places, 0).empty()) << "every page is later than that";
}

}  // namespace
}  // namespace kestrel::core
