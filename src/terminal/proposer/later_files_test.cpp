// What a confirmation does not settle for later files.
#include <gmock/gmock.h>

#include "expected_failure.h"
#include "terminal/proposer/test_desk.h"
#include "terminal/valuation/layout_store.h"
#include "terminal/valuation/names.h"

namespace kestrel::valuation {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::StartsWith;

Basis basis_of(const std::string& key, double face, double price, const std::string& name) {
  const HoldingsFile file{.sheet = read_holdings(csv::whole_text(fmt::format("{},{}\n", key, face)))};
  Market market(true);
  market.learn(key, {.listed = true, .price = price, .currency = "USD", .name = name});
  return settle(file, proposer::propose, market).basis;
}

TEST(Signs, AReversedSaleIsNotSubtractedAgain) {
  Desk desk;
  const std::string trades = "Ticker,Side,Qty / AAA,Buy,100 / AAA,Sell,40";
  ASSERT_EQ(desk.confirm(trades, {{"Side:Sell", "minus"}, {"repeats", "add"}}), "600 USD");
  EXPECT_EQ(desk.value(trades + " / AAA,Sell,10"), "500 USD");
  EXPECT_EQ(desk.confirm(trades + " / AAA,Sell,-40"), "'line 4' is still open");
  const std::string signed_trades = "Ticker,Side,Qty / BBB,Buy,100 / BBB,Sell,-40";
  EXPECT_EQ(desk.confirm(signed_trades), "'line 3' is still open");
  EXPECT_EQ(desk.confirm(signed_trades, {{"line 3", "minus"}}), "1200 USD");
  EXPECT_EQ(desk.value("Ticker,Side,Qty / CCC,Buy,3 / CCC,Sell,-1"), "200 USD");
}

TEST(Signs, NorIsOneInAColumnOfSales) {
  Desk desk;
  ASSERT_EQ(desk.confirm("Ticker,Bought,Sold / AAA,100,20 / BBB,50,10",
                         {{"Bought", "quantity"}, {"Sold", "subtract"}}),
            "1600 USD");
  desk.value("Ticker,Bought,Sold / AAA,100,20 / BBB,50,-10 / CCC,5,0");
  EXPECT_THAT(desk.open(), ElementsAre("line 3"));
}

TEST(Signs, NorTheFirstAfterZeros) {
  Desk desk;
  ASSERT_EQ(desk.confirm("Ticker,Bought,Sold / AAA,100,0", {{"Bought", "quantity"}, {"Sold", "subtract"}}),
            "1000 USD");
  EXPECT_EQ(desk.confirm("Ticker,Bought,Sold / AAA,100,-10"), "'line 2' is still open");
  EXPECT_EQ(desk.value("Ticker,Bought,Sold / AAA,100,10"), "unconfirmed 900 USD");
  EXPECT_THAT(desk.open(), ElementsAre("Sold"));
}

TEST(Signs, ADebtMayTurnToCredit) {
  for (const std::string label : {"Margin balance", "Loan"}) {
    Desk desk = named_desk();
    const std::string start = "Ticker,Holding,Value / AAA,100,1000.00 / " + label + ",,";
    ASSERT_EQ(desk.confirm(start + "-700", {{"line 3", "owed USD"}}), "300 USD");
    EXPECT_EQ(desk.value(start + "-600"), "400 USD");
    EXPECT_EQ(desk.confirm(start + "500"), "'line 3' is still open");
    EXPECT_EQ(desk.confirm(start + "500", {{"line 3", "cash USD"}}), "1500 USD");
  }
}

TEST(Quantities, OneThatASpreadsheetHasShortenedIsNotValued) {
  Desk desk;
  for (const std::string cell : {"1.23E+06", "1.23e+06", "1.23E6"})
    EXPECT_EQ(desk.value("Symbol,Qty / AAA," + cell + " / BBB,1"), "partial 20 USD") << cell;
  EXPECT_EQ(desk.value("Symbol,Qty / AAA,1.2345E+04 / BBB,1"), "123470 USD");
}

TEST(Quantities, OneThatIsUnknownIsNoZero) {
  Desk desk;
  const std::string start = "Ticker,ISA,SIPP / BBB,1,2 / AAA,10,";
  ASSERT_EQ(desk.confirm(start + "5", {{"ISA", "quantity"}, {"SIPP", "quantity"}}), "210 USD");
  EXPECT_EQ(desk.value(start + "-"), "160 USD");
  for (const char* cell : {"?", "??", "...", "NaN", "n/a"})
    EXPECT_THAT(desk.value(start + cell), AnyOf(StartsWith("unconfirmed"), StartsWith("partial"))) << cell;
}

TEST(Repeats, OneSymbolAtTwoPricesMayBeOfTwoDays) {
  Desk desk;
  const std::string start = "Symbol,Qty,Last Price,Value / AAA,10,10,100 / ";
  ASSERT_EQ(desk.confirm(start + "AAA,5,10,50", {{"repeats", "add"}}), "150 USD");
  for (const char* row : {"AAA,10,11,110", "AAA,20,11,220"})
    EXPECT_EQ(desk.confirm(start + row), "'line 3' is still open") << row;
}

TEST(FreeColumns, OverruleNoCheckOfAnotherColumn) {
  Desk desk;
  const std::string start = "Symbol,Qty,Price,Value / AAA,10,10,100 / CCC,1,100,100 / BBB,5,";
  EXPECT_NE(desk.confirm(start + "80,0", {{"Value", "free"}}), "300 USD");
  Desk other;
  EXPECT_EQ(other.confirm(start + "20,0", {{"Value", "free"}}), "'line 4' is still open");
}

TEST(Names, ThatStartAlikeMayBeOfTwoSecurities) {
  for (const auto& [file, feed] : {std::pair("American Airlines Group", "American Express Company"),
                                   {"Bank of Montreal", "BANK OF AMERICA CORP"},
                                   {"Merck KGaA", "Merck & Co., Inc."},
                                   {"Coca-Cola Consolidated", "Coca-Cola"},
                                   {"MicroStrategy", "Microsoft Corporation"},
                                   {"Coca-Cola Europacific", "Coca-Cola Company (The)"},
                                   {"Apple Inc", "Apple Hospitality REIT"},
                                   {"Vanguard Total Stock Market", "Vanguard Total Bond Market"}})
    EXPECT_FALSE(are_alike_names(file, feed)) << file;
  for (const auto& [file, feed] : {std::pair("Apple", "Apple Inc. - Common Stock"),
                                   {"JPMORGAN CHASE & CO", "JP Morgan Chase & Co. Common Stock"},
                                   {"Berkshire", "Berkshire Hathaway Inc."},
                                   {"VANGUARD TOTAL BOND MKT INDEX FUND ETF", "Vanguard Total Bond Market"}})
    EXPECT_TRUE(are_alike_names(file, feed)) << file;
}

TEST(Names, ABareTickerOfAnotherMarketIsNotValued) {
  Desk desk;
  const std::string telus = desk.value("Symbol,Qty / T,10");
  expect_failure("as the feed's", [&] { EXPECT_NE(telus, "200 USD") << "it is valued as the feed's"; });
}

TEST(Bonds, AreAskedAboutAtAnyPriceAndByTheirTerms) {
  EXPECT_EQ(basis_of("USP17625AD98", 10000, 14, "Venezuela"), Basis::kUnconfirmed);
  EXPECT_EQ(basis_of("US88160RAG65", 5000, 310, "Tesla 2% 2024 convertible"), Basis::kUnconfirmed);
  EXPECT_EQ(basis_of("T4Q", 1234.56, 97, "Treasury 4.25% 2036"), Basis::kUnconfirmed);
  EXPECT_EQ(basis_of("UKT6", 1250, 97, "Treasury Gilt 07/03/2036"), Basis::kUnconfirmed);
}

TEST(Bonds, AlsoIfNothingLooksLikeOne) {
  EXPECT_EQ(basis_of("ACME", 1250, 97, "Acme Inc"), Basis::kUnconfirmed);
  EXPECT_EQ(Desk{.feed = "price currency bonds"}.value("AAA,10"), "unconfirmed 100 USD");
  EXPECT_EQ(Desk{.feed = "price currency multiplier"}.value("AAA,10"), "100 USD");
}

TEST(Bonds, AlsoIfTheirNameWasConfirmedWhileTheFeedHadAMultiplier) {
  Desk desk;
  const std::string text = "Ticker,Name,Anzahl / CCC,Gamma,10";
  ASSERT_EQ(desk.confirm(text), "1000 USD");
  desk.feed = "price currency bonds";
  EXPECT_EQ(desk.value(text), "unconfirmed 1000 USD");
}

TEST(Funds, AreAskedAboutOnceInEachPortfolio) {
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Symbol,Qty / BTC,10", {{"line 2", "count"}}), "100 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / BTC,10 / AAA,1"), "110 USD");
  ASSERT_EQ(desk.confirm("Symbol,Qty / DE0007000001,200", {{"line 2", "count"}}), "20000 EUR");
  EXPECT_EQ(desk.value("Symbol,Qty / DE0007000001,300"), "30000 EUR");
  desk.file.portfolio = "another";
  EXPECT_EQ(desk.confirm("Symbol,Qty / BTC,10 / AAA,1"), "'line 2' is still open");
}

TEST(CashAmounts, AreTheConvertedValueBesideAZeroQuantity) {
  Desk desk = named_desk();
  const std::string start = "Ticker,Anzahl,Wert EUR / AAA,10,90.00 / BBB,5,90.00 / EEE,4,20.00 / Cash EUR,";
  ASSERT_EQ(desk.confirm(start + ",4000.00", {{"Wert EUR", "converted value"}, {"line 5", "cash EUR"}}),
            "4020 EUR; 200 USD");
  EXPECT_EQ(desk.confirm(start + "0,5000.00", {{"line 5", "cash EUR"}}), "5020 EUR; 200 USD");
}

TEST(CashAmounts, MayStandUnderThePrices) {
  Desk desk = named_desk();
  const std::string start = "Ticker,Shares,Price / AAA,10,10 / Cash,";
  ASSERT_EQ(desk.confirm(start + "4000,1", {{"line 3", "cash USD"}}), "4100 USD");
  for (const char* cells : {"1,5000.00", "0,5000.00", "-1,5000.00", "2,5000.00", "1,100.00"})
    EXPECT_EQ(desk.value(start + cells), "partial 100 USD") << cells;
  for (const char* cells : {"5000,1.00", "5000,5000.00", "5000,100.00", "5000,0.92", "5000,0.00"})
    EXPECT_EQ(desk.value(start + cells), "5100 USD") << cells;
}

TEST(CashAmounts, AreAskedAboutIfALineComesTwice) {
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Ticker,Shares / AAA,10 / Cash,4000", {{"line 3", "cash USD"}}), "4100 USD");
  const std::string twice = "Ticker,Shares / Cash,5000 / AAA,10 / Cash,5000";
  EXPECT_EQ(desk.value(twice), "unconfirmed 10100 USD");
  EXPECT_EQ(desk.confirm(twice, {{"line 2", "cash USD"}, {"line 4", "cash USD"}}), "10100 USD");
  EXPECT_EQ(desk.value("Ticker,Shares / Cash,1 / AAA,10 / Cash,2"), "103 USD");
  EXPECT_THAT(desk.value("Ticker,Shares / Cash,1 / AAA,10 / Cash,2 / Cash,3"), StartsWith("unconfirmed"));
}

TEST(ConfirmedMark, IsAskedAboutBesideUnreadFiguresWithTheOther) {
  Desk desk;
  ASSERT_EQ(desk.confirm("Ticker;Anzahl;Einstand / EEE;2,5;4,40"), "12.5 EUR");
  EXPECT_EQ(desk.value("Ticker;Anzahl;Einstand / EEE;2.125;4,40"), "10625 EUR");
  const std::string points = "Ticker;Anzahl;Einstand / EEE;2.125;4.40";
  EXPECT_EQ(desk.value(points), "unconfirmed 10.625 EUR");
  EXPECT_EQ(desk.confirm(points, {{"decimal mark", "."}}), "10.625 EUR");
}

TEST(ConfirmedMark, MayBeChosenAgainstThem) {
  Desk desk;
  EXPECT_EQ(desk.confirm("Ticker;Anzahl;Zeit / EEE;2.125;10.30", {{"decimal mark", ","}, {"Zeit", "free"}}),
            "10625 EUR");
  EXPECT_EQ(desk.value("Ticker;Anzahl;Zeit / EEE;1.000;10.45"), "5000 EUR");
}

TEST(CellUnits, MultiplyOnlyTheirOwnCell) {
  Desk desk;
  const std::string start = "Ticker,Bought,Sold / BBB,3,1 / AAA,";
  ASSERT_EQ(desk.confirm(start + "5k,0",
                         {{"Bought", "quantity"}, {"Sold", "subtract"}, {"Bought:k", "times 1000"}}),
            "50040 USD");
  EXPECT_EQ(desk.value(start + "5k,500"), "45040 USD");
  EXPECT_EQ(desk.confirm(start + "5k,2k", {{"Sold:k", "times 1000"}}), "30040 USD");
  ASSERT_EQ(desk.confirm(start + "50 S,0", {{"Bought:s", "minus"}}), "-460 USD");
  EXPECT_EQ(desk.value(start + "50 S,10"), "partial 40 USD");
}

TEST(AccountNumbers, EachNeedsAChoiceOnceOneHasItsOwn) {
  Desk desk = named_desk();
  const std::string start = "Account,Ticker,Qty / 001001,AAA,10 / ";
  ASSERT_EQ(desk.confirm(start + "001002,BBB,10", {{"Account:001002", "skip"}}), "100 USD");
  EXPECT_EQ(desk.value(start + "001002,CCC,5"), "100 USD");
  for (const std::string number : {"1002", "1002.0", "001003"})
    EXPECT_EQ(desk.confirm(start + number + ",BBB,10"), "'Account:" + number + "' is still open");
  EXPECT_EQ(desk.confirm(start + "001003,BBB,10", {{"Account:<number>", "count"}}), "300 USD");
  EXPECT_EQ(desk.value(start + "001004,BBB,10"), "300 USD");
  for (const char* number : {"1002", "1002.0", "1.00E+03"})
    EXPECT_THAT(desk.value(start + number + ",BBB,10"), StartsWith("unconfirmed")) << number;
}

TEST(SkippedTables, TakeNoRowThatWasAddedBelow) {
  Desk desk{.file = {.layouts = layouts_with_shipped({})}};
  const std::string download =
      "Account Number,Investment Name,Symbol,Shares,Share Price,Total Value, / 123,APPLE "
      "INC,AAPL,10,200,2000, / "
      "Account Number,Trade Date,Settlement Date,Transaction Type,Transaction Description,Investment "
      "Name,Symbol,"
      "Shares,Share Price,Principal Amount,Commission Fees,Net Amount,Accrued Interest,Account Type, / "
      "123,2026-12-01,2026-12-02,Buy,Buy,APPLE INC,AAPL,10,190,-1900,0,-1900,0,CASH,";
  ASSERT_EQ(desk.value(download), "2000 USD");
  for (const char* row :
       {"KO,100", "KO,100,60,,,,,,,,,,,,", ",Cash at bank,,,,5000", "Cash,,,,,,,,,,,5000",
        "999,COCA COLA,KO,100,60,6000,elsewhere", "999,COCA COLA,KO,100,60,6000,,elsewhere"})
    EXPECT_THAT(desk.value(download + " / " + row), StartsWith("unconfirmed")) << row;
}

TEST(SkippedTables, NorOneOfTheirWidthThatIsUnlikeTheirOwn) {
  Desk desk;
  const std::string text = "Ticker,Shares,Cost / AAA,10,9 / Paid on,From,Amount / 2026-12-01,AAA,5.10";
  ASSERT_EQ(desk.confirm(text, {{"Paid on", "free"}, {"From", "free"}, {"Amount", "free"}}), "100 USD");
  EXPECT_EQ(desk.value(text + " / 2027-01-04,AAA,5.20"), "100 USD");
  EXPECT_THAT(desk.value(text + " / BBB,5,19"), StartsWith("unconfirmed"));
}

TEST(SavedAlias, TakesNoSecurityOfAnotherName) {
  Desk desk = named_desk();
  const std::string header = "Ticker,Name,Currency,Qty / ";
  const std::string own = "T,Eta SA,EUR,10";
  ASSERT_EQ(desk.confirm(header + own, {{"alias T", "EEE"}}), "50 EUR");
  EXPECT_EQ(desk.value(header + "T,Eta SA,EUR,20"), "100 EUR");
  for (const char* row : {"T,AT&T Inc,USD,5", "T,Tau AG,EUR,5"}) {
    desk.value(header + row);
    EXPECT_TRUE(desk.last.partial()) << row;
  }
  EXPECT_EQ(desk.confirm(header + own + " / T,AT&T Inc,USD,5", {{"alias AT&T Inc", "T"}}), "100 USD; 50 EUR");
  EXPECT_EQ(desk.confirm(header + "T,Eta Holding,USD,10", {{"alias T", "EEE"}}), "50 EUR");
}

TEST(SavedAlias, NorOneInAnotherCurrencyUntilThatIsConfirmed) {
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Symbol,Qty,Currency / T,10,EUR", {{"alias T", "EEE"}}), "50 EUR");
  EXPECT_EQ(desk.value("Symbol,Qty,Currency / T,10,USD"), "unconfirmed 200 USD");
  ASSERT_EQ(desk.confirm("Symbol,Qty,Currency / T,10,USD", {{"alias T", "EEE"}}), "50 EUR");
  EXPECT_EQ(desk.value("Symbol,Qty,Currency / T,20,USD"), "100 EUR");
}

TEST(SavedAlias, KeepsItsNamesWhenItIsGivenAgainForAFileWithoutIt) {
  Desk desk = named_desk();
  const std::string header = "Ticker,Name,Qty / ";
  ASSERT_EQ(desk.confirm(header + "T,Eta SA,10", {{"alias T", "EEE"}}), "50 EUR");
  ASSERT_EQ(desk.confirm(header + "KO,Coke,1", {{"alias T", "EEE"}, {"line 2", "count"}}), "60 USD");
  EXPECT_EQ(desk.value(header + "T,AT&T Inc,10"), "unconfirmed 200 USD");
  EXPECT_EQ(desk.value(header + "T,Eta SA,20"), "100 EUR");
}

TEST(SavedAlias, OfANamelessRowTakesNoName) {
  Desk desk = named_desk();
  const std::string start = "Ticker,Name,Qty / KO,Coca-Cola,1 / AAPL,Apple,1 / ";
  ASSERT_EQ(desk.confirm(start + "T,,10", {{"alias T", "EEE"}}), "260 USD; 50 EUR");
  EXPECT_THAT(desk.value(start + "T,AT&T Inc,10"), StartsWith("unconfirmed"));
}

TEST(SavedAlias, ToCashTakesNoOtherName) {
  Desk desk = named_desk();
  const std::string start = "Ticker,Name,Qty / AAPL,Apple,1 / KO,";
  ASSERT_EQ(desk.confirm(start + "Kontant,500", {{"alias KO", "cash:USD"}}), "700 USD");
  EXPECT_EQ(desk.value(start + "Kontant,600"), "800 USD");
  EXPECT_EQ(desk.confirm(start + "Coca-Cola,500"), "'line 3' is still open");
  EXPECT_EQ(desk.confirm(start + "Kassa,500", {{"alias KO", "cash:USD"}}), "700 USD");
}

TEST(SavedAlias, IsAskedAboutOnceTheFeedsNameIsAnother) {
  Desk desk;
  const std::string text = "Ticker,Company,Shares / JPM US Equity,JPMorgan Chase,10";
  ASSERT_EQ(desk.confirm(text, {{"spelling", "near matches"}}), "2000 USD");
  desk.feed += " name";
  EXPECT_EQ(desk.value(text), "unconfirmed 2000 USD");
  EXPECT_EQ(desk.confirm(text), "2000 USD");
}

TEST(Names, AreNotSettledByTheMismatchOfAnother) {
  Desk desk;
  const std::string header = "Ticker,Company,Shares / ";
  ASSERT_EQ(desk.confirm(header + "JPM,JPMorgan Chase,10"), "2000 USD");
  desk.feed += " name";
  ASSERT_EQ(desk.confirm(header + "JPM,Birdie,10", {{"line 2", "count"}}), "2000 USD");
  EXPECT_EQ(desk.value(header + "JPM,JPMorgan Chase,10"), "unconfirmed 2000 USD");
}

TEST(CashAmounts, MayHaveAnyRateThatWasConfirmed) {
  Desk desk = named_desk();
  const std::string start = "Ticker,Shares,Price / AAA,10,10 / Cash,";
  ASSERT_EQ(desk.confirm(start + "4000,1", {{"line 3", "cash USD"}}), "4100 USD");
  EXPECT_EQ(desk.value(start + "4000,10.6"), "unconfirmed 4100 USD");
  ASSERT_EQ(desk.confirm(start + "4000,10.6"), "4100 USD");
  EXPECT_EQ(desk.value(start + "5000,10.4"), "5100 USD");
  EXPECT_EQ(desk.value(start + "5000,50"), "unconfirmed 5100 USD");
}

TEST(CashAmounts, MayBeNothingAtAPriceOfAHundred) {
  Desk desk = named_desk();
  const std::string start = "Ticker,Shares,Price / AAA,10,10 / Cash,";
  ASSERT_EQ(desk.confirm(start + "40.50,100", {{"line 3", "cash USD"}}), "140.5 USD");
  const std::string total = desk.value(start + "0,100");
  expect_failure("it is left out", [&] { EXPECT_EQ(total, "100 USD") << "it is left out"; });
}

TEST(CashAmounts, OfTwoYearsAreNotAddedUnasked) {
  for (const std::string label : {"Cash USD 202", "Cash USD FY202"}) {
    const std::string start = "Ticker,Qty,Value / AAA,10,100.00 / " + label + "6,,";
    const std::string both = start + "300.00 / " + label + "7,,500.00";
    Desk desk = named_desk();
    ASSERT_EQ(desk.confirm(start + "400.00", {{"line 3", "cash USD"}}), "500 USD");
    EXPECT_EQ(desk.confirm(both), "'line 3' is still open");
    EXPECT_EQ(Desk().confirm(both), "'line 3' is still open");

    Layout declared = shared_part(desk.file.layouts.back().layout);
    declared.lines["cash usd <any>"] = parse_rule("cash USD");
    desk.file.layouts = {{.layout = declared, .is_given = true}};
    ASSERT_EQ(desk.value(start + "400.00"), "500 USD");
    EXPECT_EQ(desk.confirm(both), "'line 4' is still open");
  }
}

TEST(Minus, NetsNoQuantitiesOfBothSigns) {
  Desk desk;
  const std::string start = "Ticker,Side,A,B / BBB,Long,10, / AAA,Short,10,";
  ASSERT_EQ(desk.confirm(start + "4", {{"A", "quantity"}, {"B", "quantity"}, {"Side:Short", "minus"}}),
            "60 USD");
  desk.value(start + "-4");
  EXPECT_TRUE(desk.last.partial());
}

TEST(Minus, OfATotalAloneIsAskedAbout) {
  Desk desk;
  const std::string start = "Ticker,Qty,Value / AAA,10,100.00 / BBB,10,200.00 / Total,,";
  ASSERT_EQ(desk.confirm(start + "300.00"), "300 USD");
  EXPECT_EQ(desk.confirm(start + "-300.00"), "'line 4' is still open");
  EXPECT_EQ(desk.confirm(start + "-300.00", {{"line 4", "total"}}), "300 USD");
  EXPECT_EQ(desk.value("Ticker,Qty,Value / AAA,20,200.00 / Total,,-200.00"), "200 USD");
  EXPECT_EQ(desk.value("Ticker,Qty,Value / AAA,20,200.00 / Total,,200.00"), "unconfirmed 200 USD");
}

TEST(Minus, ThatAHedgedBookHasLostIsMissedByItsTotalOfZero) {
  Desk desk;
  const std::string start = "Ticker,Qty,Value / AAA,20,200.00 / BBB,";
  ASSERT_EQ(desk.confirm(start + "5,100.00 / Total,,300.00"), "300 USD");
  EXPECT_EQ(desk.value(start + "-10,-200.00 / Total,,0.00"), "0 USD");
  EXPECT_EQ(desk.value(start + "10,200.00 / Total,,0.00"), "partial 400 USD");
  Desk hedged;
  ASSERT_EQ(hedged.confirm(start + "-10,-200.00 / Total,,0.00"), "0 USD");
  EXPECT_EQ(hedged.value(start + "10,200.00 / Total,,0.00"), "partial 400 USD");
}

TEST(Totals, OfOnlyTheLastRowsOrWithoutTheirSignsAreAskedAbout) {
  Desk desk;
  const std::string start = "Ticker,Qty,Value / AAA,20,200.00 / BBB,";
  ASSERT_EQ(desk.confirm(start + "5,100.00 / Total,,300.00"), "300 USD");
  for (const char* rest : {"5,100.00 / Total,,100.00", "-5,-100.00 / Total,,300.00"})
    EXPECT_EQ(desk.confirm(start + rest), "'line 4' is still open") << rest;
}

TEST(Factors, ThatDifferFromTheMultiplierAreAskedAboutOnce) {
  Desk desk;
  const std::string text = "Ticker,Type,Qty / AAA,Stock,10 / AAA240621C10,Option,2";
  ASSERT_EQ(
      desk.confirm(
          text,
          {{"Type:Option", "times 10"}, {"Type:Stock", "count"}, {"line 2", "count"}, {"line 3", "count"}}),
      "140 USD");
  desk.feed += " multiplier";
  EXPECT_EQ(desk.value(text), "unconfirmed 4100 USD");
  EXPECT_EQ(desk.confirm(text), "4100 USD");
  desk.value(text, {{"Type:Option", "times 50"}});
  EXPECT_THAT(desk.last.portfolio->assumed, testing::Contains(testing::HasSubstr("on top of a multiplier")));
}

TEST(ZeroPrice, LeavesAClosedPositionAlone) {
  const HoldingsFile file{.sheet = read_holdings(csv::whole_text("Symbol,Qty,Price,Value\nHALT,0,55,0\n"))};
  Market market;
  market.learn("HALT", {.listed = true, .price = 0, .currency = "USD"});
  EXPECT_EQ(settle(file, proposer::propose, market).holdings.at(0).doubt, "");
}

TEST(Names, AreAskedAboutAgainOnceTheFeedsIsAnother) {
  Desk desk = named_desk();
  const std::string start = "Ticker,Company,Shares / JPM,JPMorgan Chase,";
  ASSERT_EQ(desk.confirm(start + "10"), "2000 USD");
  desk.feed += " name";
  EXPECT_EQ(desk.value(start + "10"), "unconfirmed 2000 USD");
  ASSERT_EQ(desk.confirm(start + "10"), "2000 USD");
  EXPECT_EQ(desk.value(start + "20"), "4000 USD");
}

TEST(Names, AlsoBeforeTheyHaveAired) {
  Desk desk;
  const std::string text = "Ticker,Company,Shares / JPM,JPMorgan Chase,10";
  ASSERT_EQ(desk.confirm(text), "2000 USD");
  desk.feed += " name";
  desk.names_have_aired = false;
  EXPECT_EQ(desk.value(text), "unconfirmed 2000 USD");
}

TEST(Factors, AreNotAppliedOnTopOfMultipliersThatTheFeedGains) {
  Desk desk;
  const std::string text = "Ticker,Type,Qty / AAA,Stock,10 / AAA240621C10,Option,2";
  ASSERT_EQ(
      desk.confirm(
          text,
          {{"Type:Option", "times 100"}, {"Type:Stock", "count"}, {"line 2", "count"}, {"line 3", "count"}}),
      "500 USD");
  desk.feed += " multiplier";
  EXPECT_EQ(desk.value(text), "partial 100 USD");
  EXPECT_EQ(desk.confirm(text, {{"Type:Option", "count"}}), "500 USD");
  EXPECT_EQ(desk.confirm(text, {{"Type:Option", "times 0.5"}}), "300 USD");
}

TEST(ZeroPrice, IsHeldAgainstTheFilesFiguresUntilThereIsAnother) {
  for (const char* text : {"Symbol,Qty,Price\nHALT,100,55\n", "Symbol,Qty,Value\nHALT,100,5500\n"}) {
    const HoldingsFile file{.sheet = read_holdings(csv::whole_text(text))};
    Market market;
    const auto doubt_at = [&](double price) {
      market.learn("HALT", {.listed = true, .price = price, .currency = "USD"});
      return settle(file, proposer::propose, market).holdings.at(0).doubt;
    };
    EXPECT_NE(doubt_at(0), "") << text;
    EXPECT_EQ(doubt_at(54), "") << text;
  }
}

}  // namespace
}  // namespace kestrel::valuation
