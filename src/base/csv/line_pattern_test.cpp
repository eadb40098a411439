#include "base/csv/line_pattern.h"

#include <gtest/gtest.h>

#include "base/csv/column_name.h"

namespace kestrel::csv {
namespace {

using Cells = std::vector<std::string>;

TEST(LinePattern, ReadsALineTheSameUnderEverySeparator) {
  EXPECT_EQ(line_text(Cells{"Prices", " delayed", "", ""}), line_text(Cells{"Prices,  delayed"}));
}

TEST(LinePattern, LetsOnlyItsPartsVary) {
  const LinePattern title("Holdings as of <date>");
  for (const char* date : {"2025-02-24", "Apr 06, 2023", "01.Mär.2022", "Monday, 3 March 2025 4:00 PM ET"})
    EXPECT_TRUE(title.matches(std::string("Holdings as of ") + date)) << date;
  for (const char* rest : {"", "March", "2025-02-24 (partial)", "3 accounts"})
    EXPECT_FALSE(title.matches(std::string("Holdings as of ") + rest)) << rest;
  EXPECT_TRUE(LinePattern("Total, <number>").matches("Total, -1.234,50"));
  EXPECT_FALSE(LinePattern("Total, <number>").matches("Total, none"));
  EXPECT_TRUE(LinePattern("By <any>.").matches("By A. N. Other."));
  EXPECT_FALSE(LinePattern("Prices in GBP").matches("Prices in GBp"));
}

TEST(LinePattern, HoldsACountAgainstTheRecords) {
  EXPECT_TRUE(LinePattern("Records: <count>").matches("Records: 1,200"));
  EXPECT_TRUE(LinePattern("Records: <count>").matches("Records: 1,200", 1200));
  EXPECT_TRUE(LinePattern("T<count+2>").matches("T0001202", 1200));
  EXPECT_FALSE(LinePattern("Records: <count>").matches("Records: 1,200", 1199));
  EXPECT_FALSE(LinePattern("<any><count><any>").matches("Records: 120", 20));
}

TEST(LinePattern, IsProposedForALine) {
  const std::vector<std::pair<Cells, std::string>> lines = {
      {{"Fund Holdings as of", "Apr 06, 2023"}, "Fund Holdings as of, <date>"},
      {{"TRAILER", "85", "743,100.00", ""}, "TRAILER, <count>, <number>"},
      {{"File Creation Time: 1111202012:13"}, "File Creation Time: <date>"},
      {{"Precios al 28 de febrero de 2025"}, "Precios al <date>"},
      {{"Hoja 1 de 1"}, "Hoja 1 de 1"},
      {{"Page 1 of 1, may differ"}, "Page 1 of 1, may differ"}};
  for (const auto& [cells, pattern] : lines) {
    EXPECT_EQ(pattern_for(cells, 85), pattern);
    EXPECT_TRUE(LinePattern(pattern).matches(line_text(cells), 85));
  }
  Cells disclaimer(100, "No advice since 1999");
  EXPECT_LT(pattern_for(disclaimer).size(), 160);
  EXPECT_TRUE(LinePattern(pattern_for(disclaimer)).matches(line_text(disclaimer)));
}

TEST(SameHeader, IgnoresCaseButForAUnits) {
  EXPECT_TRUE(same_header(" LAST PRICE", "Last price"));
  EXPECT_TRUE(same_header("price (usd)", "Price (USD)"));
  EXPECT_FALSE(same_header("Price (GBp)", "Price (GBP)"));
  EXPECT_FALSE(same_header("Price (prev)", "Price"));
}

}  // namespace
}  // namespace kestrel::csv
