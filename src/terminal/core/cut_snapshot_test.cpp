// A snapshot whose page has aired again since, and which must therefore undo the reports between.
#include "terminal/cache/test_cut_reports.h"
#include "terminal/reads/pinned_read.h"

namespace kestrel::core {
namespace {

class SnapshotAndCuts : public CutReports {
 public:
  /// Nothing if it cannot be had.
  std::optional<Value> bid_at_first() {
    const std::vector<Field> fields = store.schema().fields_of(kKeyGroup);
    const Bytes model = page_codec::write_page_model(page_codec::plain_model(fields));
    const Bytes coded =
        page_codec::PageCodec::parse(fields, model)
            .encode(store::ColumnPool().columns_of(*store.peek(0), store.schema().groups[kKeyGroup]));
    cache.take(wire::ModelFrame{kKeyGroup, model});
    cache.take(wire::PageFrame{
        .version = at_first.version(), .model = wire::model_id(kKeyGroup, model), .coded = coded});
    cache.tidy(0, 0, Instant(std::chrono::seconds(100)));

    PinnedRead read({.keys = {store_testing::numbered_key(7)}, .fields = {{"bid"}}}, at_first.version(),
                    SIZE_MAX);
    while (read.work(cache)) continue;
    if (!read.in_hand(cache)) return std::nullopt;
    AnswerRoom room(1000);
    CoreAnswer answer;
    read.write_records(cache.layout(), room, answer);
    return value_of(answer.table, 0, 0);
  }
};

TEST_F(SnapshotAndCuts, OneThatHoldsTheRingIsAnswered) {
  cache.policy().hold_for({at_first.version()});
  EXPECT_EQ(bid_at_first(), at_first.row(7)[store_testing::kBid]);
}

TEST_F(SnapshotAndCuts, ACutChunkIsNeverTakenForUnchanged) {
  EXPECT_EQ(bid_at_first(), std::nullopt);
  EXPECT_EQ(cache.ring(kFirstSection).start(), at_first.version());
}

}  // namespace
}  // namespace kestrel::core
