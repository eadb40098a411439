#include "base/record/grouping.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace kestrel {
inline namespace record {
namespace {

std::string schema_json(std::string_view more) {
  return fmt::format(R"({{"key": "symbol", {} "fields": [{{"name": "symbol", "type": "text"}},
      {{"name": "name", "type": "text"}}, {{"name": "strike", "type": "decimal", "scale": 2}},
      {{"name": "lot", "type": "int"}}, {{"name": "bid", "type": "decimal", "scale": 2}},
      {{"name": "size", "type": "int"}}, {{"name": "volume", "type": "int"}}]}})",
                     more);
}

std::vector<Row> option_rows() {
  std::vector<Row> rows;
  for (std::int64_t row = 0; row < 200; ++row) {
    const std::int64_t strike = 1000 + 250 * row;
    rows.push_back({fmt::format("XYZ{}.{:02}C", strike / 100, strike % 100), "Xyz", strike,
                    25 * (1 + row / 50), row * 7919 % 10007, 1 + row * 31 % 97,
                    row % 10 == 0 ? row * 913 : 0});
  }
  return rows;
}

TEST(Grouping, WithoutRecordsTypesDecide) {
  EXPECT_EQ(schema_from_json(schema_json("")).groups, (Groups{{0}, {2, 4}, {3, 5, 6}, {1}}));
}

TEST(Grouping, NumbersThatDescribeTheInstrumentJoinTheText) {
  EXPECT_EQ(schema_from_json(schema_json(""), option_rows()).groups, (Groups{{0}, {4}, {5, 6}, {1, 2, 3}}));
}

TEST(Grouping, APriceOrATimeThatAChainSharesStillTicks) {
  using enum FieldType;
  const std::vector<Field> fields = {{"key"},
                                     {"bid", kDecimal},
                                     {"spot", kDecimal},
                                     {"tick", kDecimal},
                                     {"requoted", kTimestamp},
                                     {"expiry", kTimestamp}};
  std::vector<Row> rows;
  for (std::int64_t row = 0; row < 400; ++row) {
    const std::int64_t chain = 1 + row / 10;
    rows.push_back({"K", row, 997 * chain, 1 + chain % 3, 1'000'000'007 * chain, 86'400'000'000'000 * chain});
  }
  EXPECT_EQ(group_fields(fields, {{1}}, {}, rows), (Groups{{0}, {1}, {2, 4}, {3, 5}}));
}

TEST(Grouping, NamedGroupsComeFirstAndUnchanged) {
  const std::string json = schema_json(R"("groups": [["size", "name"], ["lot"]],)");
  EXPECT_EQ(schema_from_json(json, option_rows()).groups, (Groups{{0}, {1, 5}, {3}, {4, 6}, {2}}));
}

TEST(Grouping, AValuationNamesTheFirstGroup) {
  const std::string json =
      schema_json(R"("valuation": {"price": ["bid"], "multiplier": "lot", "name": "name"},)");
  EXPECT_EQ(schema_from_json(json).groups, (Groups{{0}, {3, 4}, {2, 5, 6}, {1}}));
}

TEST(Grouping, AWrittenSchemaKeepsItsGroups) {
  const Schema schema = schema_from_json(schema_json(""), option_rows());
  EXPECT_EQ(schema_from_json(schema_to_json(schema)), schema);
}

}  // namespace
}  // namespace record
}  // namespace kestrel
