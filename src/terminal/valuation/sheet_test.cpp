#include <gmock/gmock.h>

#include "base/record/basics.h"
#include "terminal/valuation/cells.h"
#include "terminal/valuation/reader.h"

namespace kestrel::valuation {
namespace {

auto is_refused_for(const char* words) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(words));
}

TEST(Sheets, TakeOtherEncodingsOnlyWhenTold) {
  const std::string text = "Symbol;St\374ck\nA;5\n";
  EXPECT_THAT([&] { read_holdings(csv::whole_text(text)); }, is_refused_for("--encoding"));
  EXPECT_EQ(read_holdings(csv::whole_text(text), "cp1252").rows.at(0).cells.at(1), "Stück");
}

TEST(Sheets, ThatAreEmptyBrokenOrPackedAreRefused) {
  EXPECT_THAT([] { read_holdings(csv::whole_text(" \n,,\n")); }, is_refused_for("no holdings"));
  EXPECT_THAT([] { read_holdings(csv::whole_text("symbol,quantity\nA,1\n\"B and co,2\nC,3\n")); },
              is_refused_for("line 3: a quote"));
  EXPECT_THAT([] { read_holdings(csv::whole_text("PK\3\4")); }, is_refused_for("workbook"));
  EXPECT_THAT([] { read_aliases(csv::whole_text("A,B\nA,C\n")); }, is_refused_for("another alias"));
}

TEST(Sheets, PastTheLimitAreRefused) {
  std::string text = "symbol,quantity\n";
  for (std::size_t line = 0; line < kMaxHoldings; ++line) text += "A,1\n";
  const auto holdings = [&] {
    const Sheet sheet = read_holdings(csv::whole_text(text));
    Market market;
    return read_by_layout(sheet, standard_layout(sheet).value(), {}, market).holdings.size();
  };
  EXPECT_EQ(holdings(), kMaxHoldings);
  text += "A,1\n";
  EXPECT_THAT(holdings, is_refused_for("passes 100000 holdings"));
}

TEST(Figures, HaveTheirSignsAndUnits) {
  for (const char* cell :
       {"-1,200.50", "(1,200.50)", "1200.5-", "($1,200.50)", "-$1,200.50", "$-1200.5", "−1 200.50 USD"})
    EXPECT_EQ(figure_in(cell, '.').value().amount.text(), "-1200.5") << cell;
  EXPECT_EQ(figure_in("1.000,5 Stk.", ',').value().unit, "Stk.");
  for (const char* cell : {"", "-", "Z123", "1,2,3", "2024-01-02", "about 5"})
    EXPECT_FALSE(figure_in(cell, '.')) << cell;
}

}  // namespace
}  // namespace kestrel::valuation
