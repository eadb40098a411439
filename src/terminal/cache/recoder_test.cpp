#include "terminal/cache/recoder.h"

#include <gtest/gtest.h>

#include "format/page_training/page_trainer.h"
#include "format/repair/stream_record.h"
#include "server/broadcast/models.h"
#include "server/store/test_support.h"
#include "terminal/cache/test_cut_reports.h"

namespace kestrel::core {
namespace {

TEST(Recoder, LeavesAPageThatHasAiredSinceItBegan) {
  constexpr GroupIndex kGroup = 1;
  const store::Store store = store_testing::loaded_store(1000, 2);
  const auto schema = std::make_shared<const Schema>(store.schema());
  const Layout layout(*schema);
  PageReader reader(layout);
  repair::ReportStream stream;
  BySection<ReportRing> rings{ReportRing(kFirstSection, stream, schema, one_by_one),
                              ReportRing(kOtherSection, stream, schema, one_by_one)};
  wire::StreamOffset offset = 0;
  for (Version version = 1; version <= 3; ++version) {
    const Bytes record = repair::make_record(version, {});
    const auto size = static_cast<std::uint32_t>(record.size());
    stream.take({{.row_bytes = 100}, section_of(kGroup), version, offset, size, 0, record}, 1, {});
    rings[section_of(kGroup)].push({stream.next().value()});
    offset += size;
  }
  PageCache pages(layout, reader, rings, std::make_shared<repair::ChunkPool>(1'000'000));
  store::ColumnPool pool;
  const auto columns = pool.columns_of(*store.peek(0), schema->groups[kGroup]);
  const broadcast::GroupModel model{kGroup,
                                    page_training::train_page_codec(schema->fields_of(kGroup), {columns},
                                                                    page_training::budget_of(kGroup), 4000)};
  reader.learn(*schema, {kGroup, model.bytes});
  const Bytes coded = model.codec.encode(columns);
  const auto air = [&](PageNumber page, Version version) {
    pages.put({.version = version, .page = page, .group = kGroup, .model = model.id, .coded = coded});
  };
  air(0, 1);
  air(1, 1);

  Recoder recoder(layout, reader, pages, rings, at_once);
  ASSERT_TRUE(recoder.start(only(kGroup), 2, 2));
  air(0, 3);
  ASSERT_TRUE(recoder.collect());
  EXPECT_EQ(Version{pages.usable(kGroup, record_id(0, 0))->version}, 3) << "report 3 would apply to it twice";
  EXPECT_EQ(Version{pages.usable(kGroup, record_id(1, 0))->version}, 2);
}

TEST_F(CutReports, AreNotKeptForABatchThatWaitsToBeRecoded) {
  run_short_of_memory();
  const Version second_airing = at_first.version() + 5;
  const std::weak_ptr remains = cache.ring(kFirstSection).at(second_airing).remains;
  std::function<void()> job;
  PageReader reader(cache.reader(), cache.layout());
  Recoder recoder(cache.layout(), reader, cache.pages(), cache.pages().rings(),
                  [&](std::function<void()> given) { job = std::move(given); });
  const Version target = store.version();
  ASSERT_EQ(recoder.start(only(kFirstGroup), second_airing + 1, target), last_page + 1);
  for (int count = 0; count < 20; ++count) move_every_price();
  air(store, last_page);
  cache.tidy(0, 0, Instant(std::chrono::seconds(200)));
  recoder.collect();
  EXPECT_TRUE(remains.expired());

  job();
  ASSERT_TRUE(recoder.collect());
  EXPECT_EQ(Version{cache.pages().usable(kFirstGroup, record_id(0, 0))->version}, target);
  EXPECT_EQ(Version{cache.pages().usable(kFirstGroup, record_id(last_page, 0))->version}, store.version());
}

TEST_F(CutReports, AreNotAppliedToAWaitingPageThatHasAiredAgain) {
  const std::string key = store_testing::numbered_key(kKeys - 1);
  commit({{Command::Kind::kSet, key, {{store_testing::kBid, Value()}}}});
  air(store, last_page);
  commit({store_testing::set_bid(key, 5)});
  const Version filled = store.version();
  pass_time();
  commit({store_testing::set_bid(key, 6)});
  std::function<void()> job;
  PageReader reader(cache.reader(), cache.layout());
  Recoder recoder(cache.layout(), reader, cache.pages(), cache.pages().rings(),
                  [&](std::function<void()> given) { job = std::move(given); });
  ASSERT_EQ(recoder.start(only(kFirstGroup), filled, store.version()), last_page + 1);
  for (int count = 0; count < 20; ++count) move_every_price();
  air(store, last_page);
  cache.tidy(0, 0, Instant(std::chrono::seconds(100)));
  ASSERT_GT(cache.ring(kFirstSection).tail(), filled);
  recoder.collect();
  job();
  EXPECT_NO_THROW(recoder.collect()) << "the last difference met no value";
}

}  // namespace
}  // namespace kestrel::core
