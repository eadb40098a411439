#include <gmock/gmock.h>

#include "terminal/types/table_values.h"

namespace kestrel {
namespace {

using testing::ElementsAre;

/// A present key, an absent one and one that is not heard, written in the order given.
RecordTable three_rows(std::initializer_list<std::size_t> order) {
  RecordTable table(3, 2);
  for (const std::size_t row : order) table.set_key(row, std::string(row + 1, 'K'));
  table.set_status(0, KeyStatus::kPresent);
  table.set_number(0, 0, -7);
  table.set_text(0, 1, std::string_view("a\0b", 3));
  table.set_status(2, KeyStatus::kNotHeard);
  return table;
}

TEST(RecordTable, GivesBackWhatWasSetByRowAndByColumn) {
  const RecordTable table = three_rows({2, 0, 1});
  EXPECT_THAT(core::keys_of(table), ElementsAre("K", "KK", "KKK"));
  EXPECT_EQ(core::values_of(table, 0), (Row{std::int64_t{-7}, std::string("a\0b", 3)}));
  EXPECT_FALSE(core::values_of(table, 2));
  EXPECT_EQ(table.status(1), KeyStatus::kAbsent);
  EXPECT_EQ(table.status(2), KeyStatus::kNotHeard);
  EXPECT_TRUE(std::ranges::equal(table.numbers(0), std::vector{-7, 0, 0}));
  EXPECT_TRUE(std::ranges::equal(table.kinds(1), std::vector{2, 0, 0}));
}

TEST(RecordTable, EqualityDoesNotDependOnTheOrderOfWriting) {
  RecordTable other = three_rows({0, 1, 2});
  EXPECT_EQ(three_rows({2, 0, 1}), other);
  other.set_number(1, 0, 0);
  EXPECT_NE(three_rows({2, 0, 1}), other) << "zero is a value";
}

TEST(RecordTable, ItsBlocksMakeAnEqualTable) {
  const RecordTable table = three_rows({1, 2, 0});
  RecordTable copy;
  copy.assign(table.rows(), table.columns(), table.words().data(), table.characters());
  EXPECT_EQ(copy, table);
}

TEST(RecordTable, KeepsItsFirstRowsAndColumns) {
  RecordTable table = three_rows({1, 2, 0});
  table.keep_first(2, 1);
  EXPECT_THAT(core::keys_of(table), ElementsAre("K", "KK"));
  EXPECT_EQ(core::values_of(table, 0), Row{std::int64_t{-7}});
}

}  // namespace
}  // namespace kestrel
