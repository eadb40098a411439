#include "terminal/valuation/portfolio.h"

#include <gmock/gmock.h>

#include "base/record/basics.h"

namespace kestrel::valuation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Each holding as "key quantity", with "cash" or "?" before those that are not looked up.
std::vector<std::string> load(const std::string& text, const HoldingsOptions& options = {},
                              const std::string& aliases = "") {
  std::vector<std::string> lines;
  for (const Holding& holding :
       read_holdings(csv::whole_text(text), options, read_aliases(csv::whole_text(aliases))).holdings) {
    const bool unclear = holding.kind == Holding::Kind::kUnclear;
    const std::string what = holding.kind == Holding::Kind::kCash ? "cash " + holding.key : holding.key;
    lines.push_back((unclear ? "?" + holding.symbol : what) + " " +
                    (holding.has_quantity ? holding.quantity.text() : "none"));
  }
  return lines;
}

std::string refusal(const std::string& text, const HoldingsOptions& options = {},
                    const std::string& aliases = "") {
  try {
    load(text, options, aliases);
  } catch (const InputError& error) {
    return error.what();
  }
  return "it was accepted";
}

TEST(Holdings, PassesOverTitlesNotesAndTotals) {
  const std::string text =
      "\xEF\xBB\xBFMy fund\r\nShares Outstanding,\"1,000.00\"\r\n \r\nName,Ticker,Shares\r\n"
      "Alpha,A,\"1,200.00\"\r\nTotal SA,TOTAL,(5)\r\n,Total,\"1,195.00\"\r\n\"Past results say\r\nlittle, as "
      "ever\"\r\n";
  EXPECT_THAT(load(text), ElementsAre("A 1200", "TOTAL -5"));
  EXPECT_THAT(read_holdings(csv::whole_text(text)).skipped_lines, ElementsAre(7, 8));
}

TEST(Holdings, TakesTheDecimalMarkFromAnyQuantityThatTells) {
  EXPECT_THAT(load("Ticker;Nominale\nA;1.234\nB;2,5\n"), ElementsAre("A 1234", "B 2.5"));
  EXPECT_THAT(load("Ticker;Nominale\nA;1.234\nB;2.5\n"), ElementsAre("A 1.234", "B 2.5"));
}

TEST(Holdings, NeverGuessesADecimalMark) {
  const std::string text = "symbol,quantity\nA,7\nB,\"1,234\"\n";
  EXPECT_THAT(refusal(text), HasSubstr("line 3: the quantity '1,234' could be 1234 or 1.234"));
  EXPECT_THAT(load(text, {.decimal_mark = ","}), ElementsAre("A 7", "B 1.234"));
  EXPECT_THAT(refusal("symbol;quantity\nA;1.5\nB;1,5\n"), HasSubstr("line 3 has a decimal comma"));
  EXPECT_THAT(refusal("symbol,quantity\nA,1,234\n"), HasSubstr("line 2: 3 cells under a header of 2"));
}

TEST(Holdings, NeverDropsALineThatMayBeAHolding) {
  EXPECT_THAT(load("symbol,quantity\nA,1\nB\n"), ElementsAre("A 1", "?B none"));
  EXPECT_THAT(load("symbol,quantity\nA,1\nAAPL US Equity\nC,3\n"),
              ElementsAre("A 1", "?AAPL US Equity none", "C 3"));
  for (const char* text : {"symbol,quantity\nA,1\nB\n", "symbol,quantity\nA,1\nAAPL US Equity\nC,3\n"}) {
    const Holding unclear = read_holdings(csv::whole_text(text)).holdings.at(1);
    EXPECT_EQ(unclear.line, 3);
    EXPECT_THAT(unclear.doubt, HasSubstr("no quantity"));
  }
  EXPECT_THAT(refusal("symbol,quantity\nA,1\n\"B and co,2\nC,3\n"), HasSubstr("line 3: a quote"));
  EXPECT_THAT(load("symbol,quantity\nA,1\n,2\n"), ElementsAre("A 1", "? 2"));
}

TEST(Holdings, AsksWhichColumnWhenTheHeaderDoesNotTell) {
  const std::string text = "Code,Held,Ours\nA,5,1\n";
  EXPECT_THAT(refusal(text), HasSubstr("1 'Code', 2 'Held', 3 'Ours'"));
  EXPECT_THAT(load(text, {.key_column = "code", .quantity_column = "Ours"}), ElementsAre("A 1"));
  EXPECT_THAT(load(text, {.key_column = "1", .quantity_column = "2"}), ElementsAre("A 5"));
  EXPECT_THAT(refusal("Symbol,Shares,Units\nA,5,1\n"), HasSubstr("2 'Shares', 3 'Units'"));
  EXPECT_THAT(load("A,5\nB,6\n"), ElementsAre("A 5", "B 6"));
}

TEST(Holdings, NeverLooksCashUpAsATicker) {
  EXPECT_THAT(
      load("Ticker,Name,Asset Class,Shares,Currency\nUSD,USD CASH,Cash,10,USD\nUSD,CHIP FUND,Equity,3,USD\n"
           "XFUT,COLLATERAL,Cash Collateral and Margins,4,EUR\n"),
      ElementsAre("cash USD 10", "USD 3", "cash EUR 4"));
  EXPECT_THAT(load("USD,10\n"), ElementsAre("?USD 10"));
  EXPECT_THAT(load("USD,10\n", {}, "USD,cash:USD\n"), ElementsAre("cash USD 10"));
}

TEST(Holdings, TellsApartCompaniesThatShareATicker) {
  const std::string text = "Ticker,Name,Shares\nSAN,Bank,1\nSAN,Drugs,2\nA,Alpha,3\nA,ALPHA,4\n";
  EXPECT_THAT(load(text), ElementsAre("?SAN 1", "?SAN 2", "A 3", "A 4"));
  EXPECT_THAT(load(text, {}, "Drugs,SAN.PA\nA,A.N\n"), ElementsAre("SAN 1", "SAN.PA 2", "A.N 3", "A.N 4"));
  EXPECT_THAT(refusal(text, {}, "A,B\nA,C\n"), HasSubstr("two aliases"));
}

TEST(Holdings, TakesHeadersInAnyCaseAndNotesInAnyColumn) {
  EXPECT_THAT(load("NR;STÜCK;SYMBOL\n1;5;A\n2\n3;;Past results say very little\n"), ElementsAre("A 5"));
}

TEST(Holdings, TakesOtherEncodingsOnlyWhenTold) {
  const std::string text =
      "Symbol;St\xFC"
      "ck\nA;5\n";
  EXPECT_THAT(refusal(text), HasSubstr("--encoding"));
  EXPECT_THAT(load(text, {.encoding = "cp1252"}), ElementsAre("A 5"));
}

TEST(Holdings, RefusesFilesPastTheLimit) {
  std::string text = "symbol,quantity\n";
  for (std::size_t line = 0; line < kMaxHoldings; ++line) text += "A,1\n";
  EXPECT_EQ(load(text).size(), kMaxHoldings);
  EXPECT_THAT(refusal(text + "A,1\n"), HasSubstr("passes 100000 holdings"));
}

}  // namespace
}  // namespace kestrel::valuation
