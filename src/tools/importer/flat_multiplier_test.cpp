#include "tools/importer/flat_multiplier.h"

#include <gmock/gmock.h>

namespace kestrel::importer {
namespace {

/// The first `known` of them are in the feed.
std::string doubt_on(const std::vector<Row>& rows, const std::string& rules = R"("default_multiplier": 1)",
                     std::size_t known = 0) {
  Schema schema = schema_from_json(R"({"key": "symbol", "fields": [{"name": "symbol", "type": "text"},
      {"name": "name", "type": "text"}, {"name": "size", "type": "int"}]})");
  schema.valuation = R"({"name": "name", )" + rules + "}";
  RecordSet records;
  for (Row row : rows) {
    row.resize(schema.fields.size());
    records.add(row, 1);
  }
  return doubt_of_flat_multiplier(schema, records, [&](std::size_t index) { return index >= known; });
}

Row named(const std::string& key, const std::string& name = "Alpha") { return {key, name}; }

TEST(FlatMultiplier, IsAskedAboutForWhatLooksLikeABond) {
  for (const Row& row :
       {named("US912828ZZ01"), named("037833AK6"), named("XS2233155261"), named("T 4 1/4 11/15/30"),
        named("DE0001102580", "DBR 0 02/15/32"), named("TR30", "Treasury 4% 2030"),
        named("B", "Beta 2031 3.5%"), named("C", "Gamma 2.5% 15.03.29")})
    EXPECT_THAT(doubt_on({row}), testing::HasSubstr("1 like bonds")) << std::get<std::string>(row[0]);
}

TEST(FlatMultiplier, AndLikeAContract) {
  for (const Row& row : {named("AAA270618C00010000"), named("O:SPX   270618P04000000"),
                         named("NIFTY25FEB22000CE"), named("NIFTY25FEBFUT"), named("ES=F"),
                         named("X", "Alpha Jun27 10 Call"), named("ESH7", "E-mini S&P 500 Future Mar 27")})
    EXPECT_THAT(doubt_on({row}), testing::HasSubstr("1 like contracts")) << std::get<std::string>(row[0]);
}

TEST(FlatMultiplier, ButNotLikeAShareOrAFund) {
  EXPECT_EQ(doubt_on({named("US0378331005"), named("02079K305"), named("INE009A01021"), named("0700.HK"),
                      named("SGV", "Short Treasury ETF"), named("FUTR", "Future plc"),
                      named("K0001", "Company 1"), named("QYLD", "Nasdaq 100 Covered Call ETF")}),
            "");
}

TEST(FlatMultiplier, NorWhereTheOperatorHasSaid) {
  const Row bond = named("US912828ZZ01");
  const Row option = named("AAA270618C00010000");
  EXPECT_EQ(doubt_on({bond}, R"("default_multiplier": "0.01")"), "");
  EXPECT_NE(doubt_on({bond, named("AAA")}, R"("default_multiplier": "0.01")"), "");
  EXPECT_EQ(doubt_on({option}, R"("default_multiplier": 100)"), "");
  EXPECT_EQ(doubt_on({bond}, R"("multiplier": "size")"), "");
  const std::string both = R"("multiplier": "size", "default_multiplier": 1)";
  EXPECT_EQ(doubt_on({{option[0], option[1], std::int64_t{100}}}, both), "");
  EXPECT_NE(doubt_on({option}, both), "");
  EXPECT_EQ(doubt_on({bond, named("037833AK6")}, both, 1), "");
  EXPECT_THAT(doubt_on({bond, option}, both, 1), testing::HasSubstr("another: 1 like contracts"));
}

}  // namespace
}  // namespace kestrel::importer
