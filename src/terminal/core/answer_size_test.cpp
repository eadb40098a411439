// What one read may take, and what it may be charged for.
#include <gmock/gmock.h>

#include "heap_in_use.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

TEST(AnswerSize, AReadThatRepeatsALargeRecordOrFieldIsRefused) {
  Rig rig(noisy_store(20, 16'000));
  const std::vector<std::string> many_times(6000, numbered_key(1));
  const std::vector<std::string> wide(1000, "name");
  ASSERT_TRUE(rig.read({.prefix = "K"}, 60s));
  for (const core::Query& query :
       {core::Query{.keys = many_times}, core::Query{.keys = many_times, .watch = true},
        core::Query{.prefix = "K", .fields = wide},
        core::Query{.prefix = "K", .fields = wide, .pin = rig.pin()}}) {
    EXPECT_FALSE(rig.read(query, 5s).has_value());
    EXPECT_EQ(rig.pending.condition, core::Condition::kRefused);
  }
  EXPECT_THROW(rig.terminal->open({.prefix = "K", .fields = std::vector<std::string>(5000, "bid")}),
               InputError);
  EXPECT_TRUE(rig.read({.keys = {numbered_key(1), numbered_key(1)}, .fields = {{"name", "name"}}}, 5s));
}

TEST(AnswerSize, APieceOfAScanEndsWhereTheRoomDoes) {
  Rig rig(noisy_store(20, 16'000));
  ASSERT_TRUE(rig.read({.prefix = "K"}, 60s));
  const core::ReadId read = rig.terminal->open(
      {.prefix = "K", .fields = std::vector<std::string>(20, "name"), .pin = rig.pin(), .piece = true});
  const core::CoreAnswer piece = rig.await(read, 5s).value();
  EXPECT_TRUE(piece.more);
  EXPECT_EQ(piece.table.rows(), 10);
}

TEST(AnswerSize, APieceOfAScanHoldsNoMoreRecordsThanItCanGive) {
  Rig rig(noisy_store(1500, 12'000), 64'000'000, 100'000'000);
  rig.loss = 0;
  rig.run_until(
      [&] { return rig.status().pages_held > 0 && rig.status().pages_held == rig.status().pages_on_air; });
  ASSERT_TRUE(rig.read({.keys = {numbered_key(1)}}, 60s));
  rig.run(10s);
  const std::size_t before = heap_in_use();
  const core::ReadId read =
      rig.terminal->open({.prefix = "K", .limit = 1500, .pin = rig.pin(), .piece = true});
  while (rig.terminal->prepare(read)) continue;
  EXPECT_LT(heap_in_use(), before + 9'000'000);
  const core::CoreAnswer piece = rig.await(read, 0s).value();
  EXPECT_TRUE(piece.more);
  EXPECT_EQ(core::keys_of(piece.table).back(), numbered_key(piece.table.rows() - 1));
}

/// 144 MB of records that compress into a cache whose largest answer is 64 MB.
class CompressedRecords : public testing::Test, public Rig {
 protected:
  static constexpr std::size_t kRecords = 12'000;

  CompressedRecords() : Rig(repetitive_store(), 16'000'000, 100'000'000) { loss = 0; }

  void SetUp() override {
    run_until([&] { return status().pages_held > 0 && status().pages_held == status().pages_on_air; });
    ASSERT_TRUE(read({.keys = {numbered_key(1)}}, 60s));
    run(10s);
    before_ = heap_in_use();
  }

  core::ReadId prepared(const core::Query& query) {
    const core::ReadId id = terminal->open(query);
    for (bool more = true; more;) {
      more = terminal->prepare(id);
      EXPECT_LT(heap_in_use(), before_ + 120'000'000);
    }
    return id;
  }

 private:
  static store::Store repetitive_store() {
    const std::string notes(12'000, 'x');
    store::StoreBuilder builder(quote_schema());
    for (std::size_t number = 0; number < kRecords; ++number)
      builder.add({numbered_key(number), std::int64_t{1}, Value(), notes});
    return builder.finish();
  }

  std::size_t before_ = 0;
};

TEST_F(CompressedRecords, APinnedRangeIsRefusedBeforeItIsAllDecoded) {
  EXPECT_FALSE(await(prepared({.prefix = "K", .limit = kRecords, .pin = pin()}), 0s));
  EXPECT_THAT(pending.reason, testing::HasSubstr("the answer would take over"));
}

TEST_F(CompressedRecords, ReadsThatAreOpenTogetherShareTheBound) {
  core::Query named;
  for (std::size_t number = 0; number < 4000; ++number) named.keys.push_back(numbered_key(number));
  for (const core::Query& query : {named, core::Query{.prefix = "K", .limit = 4000, .pin = pin()}}) {
    const core::ReadId first = prepared(query);
    const core::ReadId second = prepared(query);
    EXPECT_FALSE(await(second, 0s));
    EXPECT_EQ(pending.condition, core::Condition::kRefused);
    EXPECT_TRUE(read({.keys = {numbered_key(1)}}, 0s));
    EXPECT_TRUE(await(first, 0s));
    terminal->close(first);
    terminal->close(second);
  }
}

TEST(AnswerSize, ASmallWatchOutlivesReadsOfItsWholeRecords) {
  Rig rig(noisy_store(100, 12'000), 1'000'000, 40'000'000);
  core::Query prices{.fields = {{"bid"}}, .watch = true};
  for (std::size_t number = 0; number < 100; ++number) prices.keys.push_back(numbered_key(number));
  rig.traffic = [&] { return std::vector{set_bid(prices.keys[rig.random() % 100], rig.store.version())}; };
  const core::ReadId watch = rig.terminal->open(prices);
  ASSERT_TRUE(rig.await(watch, 60s));
  for (const std::string& key : prices.keys) {
    ASSERT_TRUE(rig.read({.keys = {key}}, 60s)) << rig.pending.reason;
    ASSERT_TRUE(rig.await(watch, 60s)) << rig.pending.reason;
  }
}

}  // namespace
}  // namespace kestrel::terminal_testing
