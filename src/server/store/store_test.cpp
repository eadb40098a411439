#include <gtest/gtest.h>

#include "base/record/limits.h"
#include "server/store/test_support.h"

namespace kestrel::store_testing {
namespace {

TEST(Store, AnEditCopiesNoOtherColumnAndStampsOnlyItsGroup) {
  store::Store store = loaded_store(10);
  const store::PagePointer before = store.page(0);
  commit(store, {set_bid(numbered_key(3), 99)});
  EXPECT_EQ(before->get(3, kBid), Value(3));
  EXPECT_EQ(store.page(0)->get(3, kBid), Value(99));
  EXPECT_EQ(store.page(0)->column(kName), before->column(kName));
  EXPECT_EQ(store.page(0)->changed_at, (std::vector<Version>{0, 1, 0}));
}

TEST(Store, PagesShareAUniformColumnUntilOneIsWritten) {
  store::StoreBuilder builder(quote_schema());
  for (std::size_t number = 0; number < 3 * kLoadedSlotsPerPage; ++number)
    builder.add({numbered_key(number), 7, 7, number + 1 < 3 * kLoadedSlotsPerPage ? "USD" : "EUR"});
  store::Store store = builder.finish();
  EXPECT_EQ(store.page(0)->column(kName), store.page(1)->column(kName));
  EXPECT_EQ(store.page(0)->column(kBid), store.page(2)->column(kAsk));
  commit(store, {{.key = numbered_key(0), .fields = {{kBid, 8}, {kName, "GBP"}}}});
  EXPECT_EQ(store.row(0), (Row{numbered_key(0), 8, 7, "GBP"}));
  EXPECT_EQ(store.row(record_id(1, 0)), (Row{numbered_key(kLoadedSlotsPerPage), 7, 7, "USD"}));
  EXPECT_EQ(store.row(record_id(2, kLoadedSlotsPerPage - 1))[kName], Value("EUR"));
}

TEST(Store, NumbersThatStartBlankOrAlikeMoveIntoTheRowsAFewPagesAtATime) {
  constexpr std::size_t kPages = 20;
  store::Store store = loaded_store(kPages * kLoadedSlotsPerPage);
  const auto pages_with_ask_in_rows = [&] {
    std::size_t count = 0;
    for (PageNumber page = 0; page < kPages; ++page) count += store.peek(page)->is_in_rows(kAsk) ? 1 : 0;
    return count;
  };
  EXPECT_TRUE(store.peek(0)->is_in_rows(kBid));
  EXPECT_EQ(pages_with_ask_in_rows(), 0);
  for (std::size_t round = 0; round < kPages; ++round) {
    Changes changes;
    for (PageNumber page = 0; page < kPages; ++page)
      changes.edits.push_back({record_id(page, round), kAsk, false, page});
    store.apply(changes);
    EXPECT_EQ(pages_with_ask_in_rows(), round + 1);
  }
  for (std::size_t slot = 0; slot <= kPages; ++slot)
    EXPECT_EQ(store.row(record_id(7, slot))[kAsk], slot < kPages ? Value(7) : Value());
}

TEST(Store, NothingThatChangesReplacedEarlierShowsWhenTheyAreApplied) {
  const store::Store store = loaded_store(10);
  const Changes changes{.edits = {{1, kBid, true, 5}, {1, kAsk, false, 6}, {1, kName, false, "new"}}};
  for (const Value& stale : {Value(), Value(9), Value("stale")}) {
    store::Store copy = store;
    FlatChanges flat(changes, {{{"A"}}, std::vector(3, stale)});
    copy.apply(flat);
    EXPECT_EQ(flat.replaced().edited, (std::vector<Value>{1, Value(), "Name 1"}));
    EXPECT_TRUE(flat.removed.empty());
  }
}

TEST(Store, ALaterSchemaAddsEmptyFields) {
  store::Store store = loaded_store(10);
  const store::Store snapshot = store;
  Schema later = store.schema();
  later.fields.push_back({"volume", FieldType::kInt});
  later.groups.push_back({4});
  store.extend_schema(later);
  EXPECT_EQ(store.page(0)->changed_at, (std::vector<Version>{0, 0, 0, 1}));
  commit(store, {{Command::Kind::kSet, numbered_key(1), {{4, 7}}}});
  EXPECT_EQ(store.row(1)[4], Value(7));
  EXPECT_EQ(store.row(2)[4], Value());
  EXPECT_EQ(snapshot.row(1).size(), 4);
}

TEST(Store, FindsKeysThatDifferOnlyLateOrByZeroBytes) {
  store::Store store(quote_schema());
  const auto key = [](std::size_t number) {
    return number % 2 == 0 ? "A prefix of more than 16 bytes " + numbered_key(number)
                           : static_cast<char>('B' + number % 3) + std::string(number / 30, '\0') +
                                 std::to_string(number);
  };
  for (std::size_t index = 0; index < 3000; ++index) {
    commit(store, {set_bid(key(index * 7 % 3000), static_cast<std::int64_t>(index * 7 % 3000))});
  }
  for (std::int64_t number = 0; number < 3000; ++number)
    ASSERT_EQ(store.row(store.find(key(number)).value())[kBid], Value(number));
}

TEST(Store, RefusesChangesThatDoNotFit) {
  using enum RangeChange::Kind;
  constexpr RecordId kFree = kSlotsPerPage - 1;
  const std::vector<Changes> misfits = {
      {.removals = {kFree}},
      {.removals = {record_id(9, 0)}},
      {.listings = {{0, {"A"}}}},
      {.listings = {{kFree, {numbered_key(1)}}}},
      {.listings = {{kFree, {"Z"}}}},
      {.listings = {{kFree, {std::string(kMaxKeyBytes + 1, 'A')}}}},
      {.edits = {{0, kBid, false, "text"}}},
      {.edits = {{0, kName, false, 1}}},
      {.edits = {{kFree, kBid, false, 1}}},
      {.edits = {{0, kKeyField, false, "A"}}},
      {.edits = {{0, kAsk, true, 1}}},
      {.range_changes = {{0, kOpened, {}}}},
      {.range_changes = {{2, kOpened, {"Z"}}}},
      {.range_changes = {{1, kClosed, {}}}},
      {.range_changes = {{0, kResized, {}}, {1, kClosed, {}}}},
  };
  for (const Changes& changes : misfits) EXPECT_THROW(loaded_store(320).apply(changes), FormatError);
}

TEST(Planner, WritesThatCancelOutChangeNothing) {
  store::Store store = loaded_store(10);
  const Command restore{Command::Kind::kSet, numbered_key(2), {{kBid, 2}, {kName, "Name 2"}}};
  EXPECT_EQ(commit(store, {set_bid("new", 1), delete_key("new"), delete_key(numbered_key(2)), restore}),
            Changes{});
}

TEST(Planner, RefusesKeysFieldsAndValuesBeyondTheSchema) {
  using enum Command::Kind;
  const store::Store store = loaded_store(10);
  store::Planner planner(store);
  for (const Command& bad :
       {set_bid("", 1), set_bid(std::string(kMaxKeyBytes + 1, 'k'), 1), Command{kSet, "A", {{9, 1}}},
        Command{kSet, "A", {{kBid, "text"}}}, Command{kSet, "A", {{kKeyField, "B"}}},
        Command{kClear, "A", {{kKeyField, {}}}}}) {
    EXPECT_THROW(planner.add({.commands = {delete_key(numbered_key(1)), bad}}), InputError);
  }
  EXPECT_EQ(planner.plan().changes, Changes{});
}

TEST(Planner, TheRecordLimitCountsStoredFields) {
  store::Store store(quote_schema());
  commit(store, {{Command::Kind::kSet, "A", {{kName, std::string(kMaxRecordBytes - 9, 'x')}}}});
  commit(store, {set_bid("A", 1)});
  EXPECT_THROW(commit(store, {{Command::Kind::kSet, "A", {{kAsk, 1}}}}), InputError);
}

TEST(StoreBuilder, TakesShortRowsAndRefusesKeysOutOfOrder) {
  store::StoreBuilder builder(quote_schema());
  builder.add({"A", 2, Value(), "a"});
  builder.add({"B", 3});
  EXPECT_THROW(builder.add({"B", 4}), InputError);
  EXPECT_THROW(builder.add({Value(), 4}), InputError);
  const store::Store store = builder.finish();
  EXPECT_EQ(store.row(0), (Row{"A", 2, Value(), "a"}));
  EXPECT_EQ(store.row(1), (Row{"B", 3, Value(), Value()}));
}

}  // namespace
}  // namespace kestrel::store_testing
