#include "base/record/valued_fields.h"

#include <gtest/gtest.h>

#include "base/record/drop_mark.h"
#include "base/record/grouping.h"

namespace kestrel {
namespace {

constexpr std::string_view kEveryRule = R"({"price": ["last", "close"], "currency": "ccy", "name": "title",
                                            "identifiers": ["isin"], "status": "no such field"})";

/// The fields are numbered from 0 in this order.
Schema valued_schema(std::string_view groups, std::string_view rules = kEveryRule) {
  return schema_from_json(R"({"key": "id", "fields": [{"name": "id", "type": "text"},
      {"name": "last", "type": "int"}, {"name": "close", "type": "int"}, {"name": "ccy", "type": "text"},
      {"name": "title", "type": "text"}, {"name": "isin", "type": "text"}, {"name": "notes", "type": "text"}],
      "groups": )" + std::string(groups) +
                          R"(, "valuation": )" + std::string(rules) + "}");
}

TEST(ValuedFields, LeaveTheGroupsThatTheOperatorNamed) {
  const Schema schema =
      with_valued_groups(valued_schema(R"([["last"], ["close"], ["ccy", "title", "isin", "notes"]])"));
  EXPECT_EQ(schema.groups, (Groups{{0}, {1, 2, 3}, {6}, {5}, {4}}));
  EXPECT_EQ(with_valued_groups(schema), schema);
}

TEST(ValuedFields, StayInTheFirstGroup) {
  const Schema schema = valued_schema(R"([["last", "close", "ccy", "title", "isin"]])");
  EXPECT_EQ(with_valued_groups(schema), schema);
  EXPECT_EQ(ValuedGroups(schema).all(), 0U);
}

TEST(ValuedFields, OfAFeedWithoutRulesAreItsMarkAlone) {
  const Schema schema = valued_schema(R"([["last"]])", "null");
  EXPECT_EQ(with_valued_groups(schema), schema);
  EXPECT_EQ(ValuedGroups(extended_by_drop_mark(schema)).needed(), only(schema.groups.size()));
}

TEST(ValuedGroups, TakeTheirRoomInTheOrderOfATotalsNeed) {
  const ValuedGroups groups(valued_schema(R"([["last"], ["title"], ["isin"], ["close", "ccy"], ["notes"]])"));
  const std::array<double, 6> bytes{10, 10, 5, 30, 20, 1};
  EXPECT_EQ(groups.needed(), only(3) | only(4));
  EXPECT_EQ(groups.within(75, bytes), only(2) | only(3) | only(4));
  EXPECT_EQ(groups.within(70, bytes), only(3) | only(4));
  EXPECT_EQ(groups.within(69, bytes), only(2) | only(4));
  EXPECT_EQ(groups.within(19, bytes), 0U);
}

}  // namespace
}  // namespace kestrel
