#include "tools/importer/choose_groups.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/record/grouping.h"

namespace kestrel::importer {
namespace {

constexpr std::size_t kRecords = 20'000;

std::string schema_with(std::string_view groups) {
  return fmt::format(R"({{"key": "symbol", "groups": {}, "fields": [{{"name": "symbol", "type": "text"}},
      {{"name": "volume", "type": "int"}}, {{"name": "high", "type": "int"}}, {{"name": "last", "type": "int"}}]}})",
                     groups);
}

/// About 6.5 bytes each when the high is coded apart from the last price, and 4.5 beside it.
RecordSet market() {
  std::mt19937_64 random(1);  // NOLINT(cert-*): tests must repeat
  RecordSet records;
  for (std::size_t number = 0; number < kRecords; ++number) {
    const auto last = static_cast<std::int64_t>(1000 + random() % 1'000'000);
    records.add({fmt::format("K{:06}", number), static_cast<std::int64_t>(1 + random() % 4096),
                 last + static_cast<std::int64_t>(random() % 16), last},
                number);
  }
  return records;
}

Groups groups_with(std::string_view named, double cache_bytes_a_record) {
  return schema_for_records(schema_with(named), market(),
                            static_cast<std::size_t>(cache_bytes_a_record * kRecords))
      .groups;
}

TEST(ChooseGroups, AFollowerJoinsThePriceOnlyWhenTheCacheIsCrowded) {
  EXPECT_EQ(groups_with(R"([["last"]])", 20), (Groups{{0}, {3}, {1, 2}}));
  EXPECT_EQ(groups_with(R"([["last"]])", 7), (Groups{{0}, {2, 3}, {1}}));
}

TEST(ChooseGroups, PricesStaySmallWhenTheyWouldFillTheCache) {
  EXPECT_EQ(groups_with(R"([["last"]])", 4), (Groups{{0}, {3}, {1, 2}}));
}

TEST(ChooseGroups, AFieldThatTheSchemaPlacesStaysThere) {
  EXPECT_EQ(groups_with(R"([["last"], ["high"]])", 7), (Groups{{0}, {3}, {2}, {1}}));
}

Schema register_schema(std::size_t cache_bytes) {
  constexpr std::size_t kCompanies = 100'000;
  std::mt19937_64 random(1);  // NOLINT(cert-*): tests must repeat
  RecordSet records;
  for (std::size_t number = 0; number < kCompanies; ++number) {
    records.add({fmt::format("K{:06}", number), static_cast<std::int64_t>(random()),
                 fmt::format("K{:06}", random() % kCompanies),
                 random() % 2 == 0 ? "Retail of boots" : "Repair of clocks"},
                number);
  }
  return schema_for_records(R"({"key": "id", "fields": [{"name": "id", "type": "text"},
      {"name": "size", "type": "int"}, {"name": "owner", "type": "text"}, {"name": "story", "type": "text"}]})",
                            records, cache_bytes);
}

TEST(ChooseGroups, ACrowdedFeedWithoutPricesPutsItsLinksFirstAndListsItsWords) {
  const Schema schema = register_schema(1'200'000);
  EXPECT_EQ(schema.groups, (Groups{{0}, {2}, {1}, {3}}));
  EXPECT_TRUE(schema.fields[3].words.list);
}

TEST(ChooseGroups, LinksNeverDisplacePrices) {
  const std::vector<Field> fields = {{"id"}, {"bid", FieldType::kDecimal}, {"owner"}, {"story"}};
  EXPECT_EQ(group_fields(fields, {}, {}, {}, {.links = {2}}), (Groups{{0}, {1}, {2, 3}}));
}

}  // namespace
}  // namespace kestrel::importer
