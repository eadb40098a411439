#include "terminal/reads/rewind.h"

#include <gtest/gtest.h>

#include "base/record/text_mask.h"

namespace kestrel::core {
namespace {

constexpr Version kSnapshot = 10;

Edit difference(std::int64_t amount) { return {.relative = true, .value = amount}; }

ItemRewind::Sources sources(Version after, Version through, Version ring_tail) {
  ItemRewind::Sources made{.ring_tail = ring_tail};
  made.old_values.add(after, through);
  made.complete.add(after, through);
  return made;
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

TEST(ItemRewind, NeedsOnlyTheOldValuesOfTheFirstEditThatIsNoDifference) {
  ItemRewind rewind(kSnapshot, 2);
  rewind.follow(11, difference(5), 0);
  rewind.follow(12, difference(3), 0);
  rewind.follow(12, {.value = "New"}, 1);
  rewind.follow(13, {.value = "Newer"}, 1);
  rewind.followed_to(14);
  rewind.capture({108, "Newer"}, 14);
  rewind.took_old_values(sources(12, 14, kSnapshot));
  EXPECT_EQ(rewind.awaited(kSnapshot), 12);
  const ItemRewind::Sources one_version = sources(11, 12, kSnapshot);
  rewind.take_old_value(one_version, 12, 0, 105);
  rewind.take_old_value(one_version, 12, 1, "Old");
  rewind.took_old_values(one_version);
  ASSERT_TRUE(rewind.done());
  EXPECT_EQ(std::move(rewind).values(), (Row{100, "Old"}));
}

TEST(ItemRewind, WaitsForHistoryAsNewAsItsOwnValuesAndTakesTheFirstChange) {
  ItemRewind rewind(kSnapshot, 3);
  rewind.capture({"Fourth", "Later", "Same"}, 20);
  const ItemRewind::Sources most = sources(kSnapshot, 19, 30);
  rewind.take_old_value(most, 14, 0, "Second");
  rewind.take_old_value(most, 12, 0, "First");
  rewind.take_old_value(most, 9, 0, "Before the snapshot");
  rewind.took_old_values(most);
  EXPECT_EQ(rewind.awaited(30), 20);
  const ItemRewind::Sources rest = sources(19, 25, 30);
  rewind.take_old_value(rest, 20, 0, "Third");
  rewind.take_old_value(rest, 20, 1, "Earlier");
  rewind.take_old_value(rest, 21, 2, "After the capture");
  rewind.took_old_values(rest);
  ASSERT_TRUE(rewind.done());
  EXPECT_EQ(std::move(rewind).values(), (Row{"First", "Earlier", "Same"}));
}

TEST(ItemRewind, GoesOnFromOldValuesToTheRingAndStopsWhereItWasCaptured) {
  ItemRewind rewind(kSnapshot, 1);
  rewind.capture({107}, 20);
  rewind.took_old_values(sources(kSnapshot, 18, 15));
  ASSERT_EQ(rewind.known(), 15);
  rewind.follow(16, difference(7), 0);
  rewind.follow(21, difference(1), 0);
  rewind.followed_to(22);
  ASSERT_TRUE(rewind.done());
  EXPECT_EQ(std::move(rewind).values(), Row{100});
}

TEST(ItemRewind, UndoesMasksOfDifferentAlphabetsLastFirst) {
  const Alphabet digits(Alphabet::Letters(0x3FFULL << '0'));
  const Alphabet bytes(~Alphabet::Letters());
  ItemRewind rewind(kSnapshot, 1);
  rewind.follow(11, {.relative = true, .value = digits.mask("1234", "9876")}, 0);
  rewind.follow(12, {.relative = true, .value = digits.mask("9876", "5005")}, 0);
  rewind.follow(13, {.relative = true, .value = bytes.mask("5005", "Five")}, 0);
  rewind.followed_to(14);
  rewind.capture({"Five"}, 14);
  ASSERT_TRUE(rewind.done());
  EXPECT_EQ(std::move(rewind).values(), Row{"1234"});
}

TEST(ItemRewind, CrossesMissingReportsOnlyByCompleteOldValues) {
  ItemRewind rewind(kSnapshot, 1);
  rewind.capture({107}, 20);
  ItemRewind::Sources partial = sources(kSnapshot, 20, 20);
  partial.complete = {};
  rewind.took_old_values(partial);
  EXPECT_EQ(rewind.awaited(20), 11);
}

TEST(ItemRewind, NeverMakesUpTheOldValueOfAWholeEdit) {
  ItemRewind rewind(kSnapshot, 1);
  rewind.follow(12, {.value = "New"}, 0);
  rewind.followed_to(14);
  rewind.took_old_values(sources(kSnapshot, 14, kSnapshot));
  EXPECT_FALSE(rewind.done());
}

TEST(ItemRewind, HasARemovedRecordFromItsOldValuesAlone) {
  ItemRewind rewind(kSnapshot, 2);
  rewind.follow(12, {.field = kEveryField}, 0);
  rewind.follow(13, {.value = 777}, 1);
  rewind.followed_to(14);
  const ItemRewind::Sources all = sources(kSnapshot, 14, kSnapshot);
  rewind.take_old_value(all, 12, 0, 100);
  rewind.took_old_values(all);
  ASSERT_TRUE(rewind.done());
  EXPECT_EQ(std::move(rewind).values(), (Row{100, Value()}));
}

}  // namespace
}  // namespace kestrel::core
