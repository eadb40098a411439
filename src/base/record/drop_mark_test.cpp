#include "base/record/drop_mark.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

Schema schema_with(std::string_view third_field) {
  return schema_from_json(
      R"({"key": "symbol", "groups": [["last"]], "fields": [{"name": "symbol", "type": "text"},
      {"name": "last", "type": "int"}, )" +
      std::string(third_field) + "]}");
}

TEST(DropMark, AirsWithThePricesOfANewFeed) {
  const Schema schema = with_drop_mark(schema_with(R"({"name": "name", "type": "text"})"));
  EXPECT_EQ(drop_mark_of(schema), 3);
  EXPECT_EQ(schema.groups, (std::vector<std::vector<FieldIndex>>{{0}, {1, 3}, {2}}));
  EXPECT_EQ(with_drop_mark(schema), schema);
}

TEST(DropMark, JoinsThePricesWhenAnUpgradedFeedIsRebuilt) {
  const Schema fresh = schema_with(R"({"name": "name", "type": "text"})");
  const Schema upgraded = extended_by_drop_mark(fresh);
  EXPECT_EQ(upgraded.version, fresh.version + 1);
  EXPECT_EQ(upgraded.groups, (std::vector<std::vector<FieldIndex>>{{0}, {1}, {2}, {3}}));
  EXPECT_EQ(with_drop_mark(upgraded).groups, with_drop_mark(fresh).groups);
}

TEST(DropMark, IsNotAUsersFieldOfAnotherType) {
  const Schema schema = schema_with(R"({"name": "dropped_on", "type": "text"})");
  EXPECT_EQ(drop_mark_of(schema), std::nullopt);
  EXPECT_THROW(with_drop_mark(schema), InputError);
  EXPECT_THROW(extended_by_drop_mark(schema), InputError);
}

TEST(DropMark, IsADay) {
  const std::chrono::sys_days day = std::chrono::year(2024) / 2 / 29;
  EXPECT_EQ(mark_of_day(day), 20240229);
  EXPECT_EQ(day_of_mark(20240229), day);
  EXPECT_EQ(day_of_mark(20250229), std::nullopt);
  EXPECT_EQ(spell_mark(20240229), "2024-02-29");
}

}  // namespace
}  // namespace kestrel
