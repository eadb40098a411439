#include "terminal/reads/rewind.h"

#include <gtest/gtest.h>

namespace kestrel::core {
namespace {

constexpr Version kSnapshot = 10;

Edit difference(std::int64_t amount) { return {.relative = true, .value = amount}; }
wire::HistoryFrame history(Version after, Version through) { return {.after = after, .through = through}; }

TEST(Coverage, ReachesOnlyAsFarAsTheFirstHole) {
  Coverage coverage;
  coverage.add(history(15, 20));
  coverage.add(history(5, 14));
  EXPECT_EQ(coverage.reach(4), 4);
  EXPECT_EQ(coverage.reach(kSnapshot), 14);
  coverage.add(history(14, 15));
  EXPECT_EQ(coverage.reach(kSnapshot), 20);
}

TEST(Coverage, CountsALargeVersionOnceAllItsPartsHaveCome) {
  Coverage coverage;
  for (const std::uint32_t part : {2, 0, 2, 1}) {
    EXPECT_EQ(coverage.reach(kSnapshot), kSnapshot);
    coverage.add({.after = kSnapshot, .through = kSnapshot + 1, .part = part, .parts = 3});
  }
  EXPECT_EQ(coverage.reach(kSnapshot), kSnapshot + 1);
}

TEST(ItemRewind, UndoesDifferencesWithNoHistory) {
  ItemRewind rewind(kSnapshot, 2);
  rewind.follow(11, difference(5), 0);
  rewind.follow(11, difference(-1), 1);
  rewind.follow(13, difference(2), 0);
  rewind.followed_to(14);
  rewind.capture({107, 199}, 14);
  ASSERT_TRUE(rewind.done());
  EXPECT_FALSE(rewind.used_history());
  EXPECT_EQ(std::move(rewind).values(), (Row{100, 200}));
}

TEST(ItemRewind, TakesAllOfAVersionFromHistoryIfAnyOfItIsNoDifference) {
  ItemRewind rewind(kSnapshot, 2);
  rewind.follow(11, difference(5), 0);
  rewind.follow(12, difference(3), 0);
  rewind.follow(12, {.value = "New"}, 1);
  rewind.followed_to(14);
  rewind.capture({108, "New"}, 14);
  EXPECT_EQ(rewind.awaited(), 12);
  rewind.take_old_value(11, 0, 100);
  rewind.take_old_value(12, 0, 105);
  rewind.take_old_value(12, 1, "Old");
  rewind.cover(history(kSnapshot, 14));
  ASSERT_TRUE(rewind.done());
  EXPECT_EQ(std::move(rewind).values(), (Row{100, "Old"}));
}

TEST(ItemRewind, WaitsForHistoryAsNewAsItsOwnValuesAndTakesTheFirstChange) {
  ItemRewind rewind(kSnapshot, 1);
  rewind.stop_following();
  rewind.capture({"Fourth"}, 20);
  rewind.take_old_value(14, 0, "Second");
  rewind.take_old_value(12, 0, "First");
  rewind.cover(history(kSnapshot, 19));
  EXPECT_FALSE(rewind.done());
  rewind.take_old_value(20, 0, "Third");
  rewind.cover(history(19, 20));
  ASSERT_TRUE(rewind.done());
  EXPECT_EQ(std::move(rewind).values(), Row{"First"});
}

}  // namespace
}  // namespace kestrel::core
