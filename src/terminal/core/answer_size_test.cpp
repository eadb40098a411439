// What one read may take, and what it may be charged for.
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
  EXPECT_EQ(piece.keys.size(), 10);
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
  EXPECT_EQ(piece.keys.back(), numbered_key(piece.keys.size() - 1));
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
