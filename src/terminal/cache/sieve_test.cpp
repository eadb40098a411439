#include <gmock/gmock.h>

#include "terminal/cache/test_cut_reports.h"

namespace kestrel::core {
namespace {

using store_testing::kAsk;
using store_testing::kBid;
using store_testing::numbered_key;

class SieveAndCuts : public CutReports {
 public:
  /// Of the second page.
  std::map<std::string, RecordId> keys_that_may_meet(const std::vector<Match>& where) {
    const Bytes model =
        page_codec::write_page_model(page_codec::plain_model(store.schema().fields_of(kKeyGroup)));
    const Bytes coded =
        page_codec::PageCodec::parse(store.schema().fields_of(kKeyGroup), model)
            .encode(store::ColumnPool().columns_of(*store.peek(1), store.schema().groups[kKeyGroup]));
    cache.take(wire::ModelFrame{kKeyGroup, model});
    cache.take(wire::PageFrame{
        .version = store.version(), .page = 1, .model = wire::model_id(kKeyGroup, model), .coded = coded});
    const std::shared_ptr<Sieve> sieve =
        cache.sieves().open(where, std::make_shared<RowFilter>(where, store.schema()), {});
    for (int turn = 0; turn < 10; ++turn) sieve->work(kKeys);
    EXPECT_EQ(sieve->horizon(), std::nullopt);
    return sieve->keys();
  }
};

TEST_F(SieveAndCuts, AnEditWhoseSuccessorWasCutRulesNothingOut) {
  const std::string key = std::get<std::string>(store.row(record_id(1, 7))[kKeyField]);
  // The first page needs this report, and no page needs the next.
  commit({{Command::Kind::kSet, key, {{kBid, Value()}}}, store_testing::set_bid(numbered_key(0), 1)});
  commit({store_testing::set_bid(key, 123'456)});
  const Version dropped = store.version();
  air(store, 1);
  commit({{Command::Kind::kSet, key, {{kAsk, 654'321}}}});
  pass_time();
  for (int second = 100; second < 200; ++second) cache.tidy(0, 0, Instant(std::chrono::seconds(second)));
  ASSERT_GT(cache.ring(kFirstSection).tail(), dropped);
  ASSERT_EQ(cache.ring(kFirstSection).at(dropped).groups, 0U);
  EXPECT_THAT(keys_that_may_meet({{{"bid"}, {"123456"}}, {{"ask"}, {"654321"}}}),
              testing::Contains(testing::Key(key)));
}

}  // namespace
}  // namespace kestrel::core
