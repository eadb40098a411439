// What the reader does not understand is a doubt, unless the file's own figures bear the reading out.
#include <gmock/gmock.h>

#include <regex>

#include "terminal/valuation/test_market.h"

namespace kestrel::valuation {
namespace {

using testing::HasSubstr;

constexpr std::string_view kNoMultiplier = R"({"price": "last", "currency": "currency"})";

void expect_doubts(std::initializer_list<const char*> files) {
  for (const char* text : files) EXPECT_THAT(worth(text, {}, "", kNoMultiplier), HasSubstr("line ")) << text;
}

void expect_complete(std::initializer_list<std::pair<const char*, const char*>> files) {
  for (const auto& [text, right] : files) EXPECT_EQ(worth(text, {}, "", kNoMultiplier), right) << text;
}

TEST(Doubt, RefusesADefaultMultiplierThatIsNotPositive) {
  for (const char* rules :
       {R"({"price": "last", "default_multiplier": 0})", R"({"price": "last", "default_multiplier": "-1"})"})
    EXPECT_THAT(worth("AAA,1", {}, "", rules), HasSubstr("must be above zero"));
}

TEST(Doubt, APositionMayBeARankOrATicket) {
  expect_doubts({"Position,Symbol,Type,Volume,Market price / 81234567,AAA,BUY,10,10.00",
                 "Symbol,Position,Weight (%) / AAA,1,60 / BBB,2,40",
                 "Symbol,Position / AAA,55512345 / BBB,55598765"});
  expect_complete({{"Symbol,Position,Last / AAA,10,10.0 / BBB,5,20.0", "200 USD"},
                   {"Position,Symbol,Price,Value / 10,AAA,10,100", "100 USD"}});
}

TEST(Doubt, ClosingTradesReduceAPosition) {
  expect_complete({{"Symbol,Side,Qty / AAA,Open Long,10 / AAA,Close Long,4", "60 USD"},
                   {"Symbol,Side,Qty / AAA,Open Short,10 / AAA,Close Short,4", "-60 USD"},
                   {"Symbol,Side,Qty / AAA,Sell Short,10 / AAA,Buy to Cover,4", "-60 USD"},
                   {"Symbol,Side,Qty / AAA,Short,10 / AAA,Short Cover,4", "-60 USD"}});
  expect_doubts({"Symbol,Side,Qty / AAA,Buy,10 / AAA,Close Buy,4", "Symbol,Side,Qty / AAA,Close Long,4",
                 "Symbol,Side,Qty / AAA,Buy Short,4", "Symbol,Side,Qty / AAA,Buy,4 / AAA,Sell to Close,9"});
}

TEST(Doubt, AContractIsNeitherItsShareNorCash) {
  expect_doubts({"Symbol,Type,Qty / AAA,Stock,1 / BBB,Put Option,2", "Symbol,Asset Class,Qty / BBB,Turbo,2",
                 "Symbol,Qty,C/P / BBB,2,C", "Symbol,Name,Qty / BBB,BBB 17MAY30 25 P,2",
                 "Symbol,Side,Qty / BBB,Buy Call,2", "Ticker,Shares,SH/PRN / BBB,5000,PRN",
                 "Symbol,Qty / AAA240621C10,2", "Symbol,Asset Class,Qty / BOND29,Bond,5000",
                 "Symbol,Asset Class,Qty,Price,Currency / AAA,Equity,1,10,USD / EUR,FX Forward,-900,1,USD",
                 "Symbol,Asset Class,Qty,Price,Currency / AAA,Equity,1,10,USD / EUR,Termin,-900,1,USD",
                 "Symbol,Qty,Price,Value,Currency / AAA,1,10,10,USD / EUR,900,1,30,EUR"});
  EXPECT_EQ(read_holdings(csv::whole_text("ISIN,Qty,Put/Call\nUS1234567890,5,Put\n")).holdings[0].kind,
            Holding::Kind::kUnclear);
  expect_complete({{"Symbol,Asset Class,Qty / AAA,Common Stock,10 / BBB,Bond ETF,5", "200 USD"},
                   {"Symbol,Asset Class,Qty,Price,Value / AAA,Osake,10,9,90", "100 USD"}});
}

TEST(Doubt, ASecondCurrencyExcusesOnlyARateOfExchange) {
  expect_doubts({"Symbol,Qty,Currency,Value / EEE,10,EUR,50 / BOND29,5000,USD,4900",
                 "Symbol,Qty,Currency,Price,Value / EEE,10,EUR,5,50 / BOND29,5000,USD,98,4410",
                 "Symbol,Qty,Currency,Price,Value (JPY) / EEE,10,EUR,5,8000 / BOND29,5000,USD,98,735000",
                 "Symbol,Qty,Currency,Value / AAA,10,USD,$100 / EEE,10,EUR,€50 / Total,,,$9000",
                 "Symbol,Qty,Price (EUR) / AAA,10,9.5"});
  expect_complete(
      {{"Symbol,Qty,Currency,Price,Value / AAA,10,USD,10,85 / EEE,10,EUR,5,50", "100 USD; 50 EUR"},
       {"Symbol,Qty,Currency,Price,Value (JPY) / AAA,10,USD,10,15000", "100 USD"}});
}

TEST(Doubt, FiguresUnderAnyHeaderMustBearTheValueOut) {
  expect_doubts(
      {"Symbol,Qty,Ending Value / BOND29,5000,4900.00", "Symbol,Qty,Hinta,Arvo / BOND29,5000,98.00,4900.00",
       "Symbol,Qty,Price,Value,Notional Value / BOND29,2,98,0,9800", "Symbol,Qty,Pantattu / BBB,4,6",
       "Symbol,Qty,Price,Value / AAA,10,200,2000", "Symbol,Qty,Last Price / AAA,0.5,60000"});
  expect_complete({{"Symbol,Qty,Hinta,Arvo / AAA,10,9.50,95.00", "100 USD"},
                   {"Symbol,Qty,Est. Market Value,Pisteet / AAA,10,98.00,7", "100 USD"},
                   {"Symbol,Qty,Beta,Volume,Day Change,Cost Basis / AAA,10,1.1,900000,0.02,3", "100 USD"},
                   {"Symbol,Qty,Purchase Date,Price / AAA,10,2001-01-02,0.5", "100 USD"}});
}

TEST(Doubt, CodesAndTitlesMayHideAShortOrAClosedPosition) {
  expect_doubts(
      {"Symbol,Suunta,Qty / AAA,Osto,10 / BBB,Myynti,4", "Symbol,Qty,Weight / AAA,10,120% / BBB,1,-20%",
       "Symbol,Qty / AAA,10 /  / Korte posities / Symbol,Qty / BBB,5", "Watchlist / Symbol,Qty / AAA,10",
       "Closed positions / Symbol,Qty / BBB,5 /  / Open positions / Symbol,Qty / AAA,10",
       "Symbol,Qty,Close Time / AAA,10, / BBB,5,2024-01-02 10:00", "Symbol,Qty,Remaining Qty / BBB,5,0",
       "Symbol,Shares,Pay Date,Dividend / AAA,10,2024-01-02,3", "Symbol,Side,Qty,Limit Price / AAA,Buy,10,9",
       "Holdings (in thousands) / Symbol,Qty / AAA,10", "Symbol,Qty / AAA,10 / Page 1 of 3",
       "Top 10 holdings / Symbol,Qty / AAA,10", "Showing 1-25 of 80 / Symbol,Qty / AAA,10"});
  expect_complete({{"Symbol,Qty / AAA,10 / Page 1 of 2 / BBB,5 / Page 2 of 2", "200 USD"},
                   {"Symbol,Sector,Country,Qty / AAA,Tech,US,10 / BBB,Energy,CA,5", "200 USD"},
                   {"Symbol,Ryhmä,Qty / AAA,Yksi,30 / BBB,Kaksi,-5", "200 USD"}});
}

TEST(Doubt, ACoincidenceOfQuantitiesSettlesNothing) {
  expect_doubts({"Account,Symbol,Exchange,Qty / X,AAA,NYSE,1 / Y,AAA,LSE,2",
                 "Account,Symbol,CUSIP,Qty / X,AAA,1A,1 / Y,AAA,2B,2",
                 "Portfolio,Symbol,Qty / Total Income,AAA,7 / Growth,AAA,7",
                 "Symbol,Qty / AAA,10 / AAA,4 / AAA,6",
                 "Symbol,Acquired,Qty / AAA,Various,7 / AAA,2024-01-02,7",
                 "Symbol,Acquired,Qty,Cost / AAA,Various,10,20 / AAA,2024-01-02,4,36 / AAA,2024-02-02,6,60"});
}

TEST(Doubt, FiguresAboveTheTableMustBeAccountedFor) {
  const std::string table = " /  / Symbol,Qty,Price,Value / AAA,10,10,100.00 / USD CASH,20,1,20.00";
  const auto under = [&](const std::string& rows) { return worth(rows + table, {}, "USD CASH,cash:USD"); };
  for (const char* rows : {"Net worth,900.00", "Total Market Value: $900.00", "Margin loan,-60",
                           "Cash balance,500.00 EUR", "Saldo,12.50", "Number of holdings,40"})
    EXPECT_THAT(under(rows), testing::StartsWith("120 USD; line 1: ")) << rows;
  for (const char* rows :
       {"Total Market Value,120.00", "Securities,100.00 / Cash,20.00", "Account number,12345678",
        "Day change,-3.20", "Buying power,5000.00", "Margin balance,0.00", "Positions,2"})
    EXPECT_EQ(under(rows), "120 USD") << rows;
}

TEST(Doubt, ACheckThatCannotBeMadeHasNotPassed) {
  expect_doubts({"Symbol,Qty,Value / BOND29,5000,\"4,900\"", "Symbol,Qty,Value / BOND29,5000,4.9k",
                 "Symbol,Qty,Price / BOND29,5000,98-16", "Symbol,Qty,Value / AAA,10,0",
                 "Symbol,Qty,Value / AAA,10, / Total,,5000", "Symbol,Qty,Cost / BOND29,5000,4900.00",
                 "Symbol,Name,Qty / BOND29,Treasury 4.25% 2029,5000",
                 "Loan -600.00 USD /  / Symbol,Qty / AAA,10",
                 "Closed positions / Account 12 / Symbol,Qty / AAA,10",
                 "Symbol,Qty,Price,Value,Sign / AAA,10,10,100,1 / BBB,5,20,100,-1",
                 "Symbol,Qty,Price,Value,Type / AAA,10,10,100,Lang / BBB,5,20,100,Kurz"});
  expect_complete({{"Symbol,Qty,Value / AAA,490,\"4,900\"", "4900 USD"}});
}

TEST(Doubt, AGuessedRateDoesNotExplainAMultiplier) {
  expect_doubts(
      {"Symbol,Asset Class,Qty,Currency,Price,Value / AAA,Equity,10,USD,10,100 / JGB30,Bond,5000,JPY,98,4900",
       "Symbol,Asset Class,Qty,Currency,Value / AAA,Equity,10,USD,100 / JGB30,Bond,5000,JPY,4900",
       "Symbol,Qty,Currency,Price,Value / AAA,10,USD,10,100 / JGB30,5000,JPY,98,4900",
       "Symbol,Qty,Currency,Price,Value / JJJ,10,JPY,2500,25000 / AAA240621C10,2,USD,2,400"});
  expect_complete(
      {{"Symbol,Qty,Currency,Price,Value / AAA,10,USD,10,100 / JJJ,10,JPY,2500,170", "25000 JPY; 100 USD"}});
}

TEST(Doubt, OnlyAValueBearsOutAContract) {
  expect_doubts({"Symbol,Type,Qty,Mark,Bid,Ask / AAA240621C10,Option,1,2.00,1.90,2.10",
                 "Symbol,Type,Qty,Mark,Underlying Price / AAA240621C10,Option,5,2.00,10.00",
                 "Symbol,Type,Qty,Mark,DTE / AAA240621C10,Option,15,2.00,30"});
}

TEST(Doubt, ASecondPriceIsHarmless) {
  expect_complete({{"Symbol,Qty,Last,Bid,Ask / AAA,10,10.00,9.99,10.01", "100 USD"},
                   {"Symbol,Qty,Previous Close,Open,Price / AAA,10,9.9,9.8,10", "100 USD"},
                   {"Symbol,Qty,Price,Value,Taxable / AAA,10,10,100,Yes / BBB,5,20,100,No", "200 USD"}});
  expect_doubts({"Symbol,Qty,Price,Arvo / BOND29,200,98.00,196.00"});
}

TEST(Doubt, ValuesUnderOtherHeadersHaveSignsTotalsAndBalances) {
  expect_doubts({"Symbol,Qty,Price,Net Market Value / BBB,20,20.00,-400.00",
                 "Symbol,Qty,Price,MV / BBB,20,20.00,-400.00",
                 "Symbol,Qty,Base Market Value / AAA,10,100.00 / Total,,9500.00",
                 "Symbol,Name,Qty,Arvo / AAA,Alpha,10,100.00 / USD,USD CASH,1,5000.00"});
  expect_complete(
      {{"Symbol,Name,Qty,Ending Value / AAA,Alpha,10,100.00 / USD,USD CASH,0,5000.00", "5100 USD"},
       {"Symbol,Qty,Price,MV / BBB,-20,20.00,-400.00", "-400 USD"}});
}

TEST(Doubt, SalesDebtsPagesAndBondsHaveOtherSpellings) {
  expect_doubts({"Symbol,Qty,Buy Price,Sell Price / AAA,10,8, / BBB,20,15,19",
                 "Symbol,Qty,Code / AAA,10,BTO / BBB,20,STO / EEE,5,BTC / JJJ,5,STC",
                 "Symbol,Qty,Category / AAA,10,L / BBB,20,SS",
                 "Margin Account,-600.00 /  / Symbol,Qty / AAA,10",
                 "Page 1 of 3,Account 123,Holdings,As of 2024-01-03 / Symbol,Qty / AAA,10",
                 "Symbol,Nominal,Coupon,Price / BOND29,5000,4.25,98",
                 "Symbol,Name,Qty / BOND29,US TREASURY BILL DUE 2029-10-15,5000"});
}

TEST(Doubt, ARowMustFitUnderItsHeader) {
  expect_doubts({"Symbol,Qty,Cost,Note / AAA,2,500,9000.00, / BBB,1,15.00,",
                 "Symbol,Name,Qty,Price,Value / AAA,Alpha,10,10,100 / BBB,Beta,15"});
  expect_complete({{"Symbol,Qty,Note / AAA,10,a gift / BBB,5", "200 USD"},
                   {"Symbol,Qty,Cost / AAA,10,90.00, / BBB,5,80.00,", "200 USD"}});
}

TEST(Doubt, TheOptionThatAMessageOffersSettlesIt) {
  for (const char* text : {"Symbol,Qty,Pisteet / AAA,10,7", "Symbol,Qty,Price,Value / AAA,10,200,2000",
                           "Symbol,Ryhmä,Qty / AAA,Yksi,4 / BBB,Kaksi,3", "Symbol,Type,Qty / AAA,Osake,10",
                           "Symbol,Qty,Tila / AAA,10,Myyty", "Symbol,Qty,Lot Size / AAA,10,5",
                           "Symbol,Qty,Weight / AAA,10,40%", "Symbol,Qty,Cost / AAA,10,-90.00"}) {
    const std::string question = worth(text);
    std::smatch offer;
    ASSERT_TRUE(std::regex_search(question, offer, std::regex("--ignore-columns '([^']*)'"))) << question;
    EXPECT_EQ(worth(text, {.ignore_columns = offer[1]}), "100 USD") << question;
  }
}

TEST(Doubt, EverySignOfAnotherMeaningMakesATotalPartial) {
  expect_doubts({"Symbol,Qty,Cost Basis / BBB,5,-90.00", "Symbol,Qty,Realized P/L / BBB,5,12.50",
                 "Symbol,Qty,Order Type / BBB,5,Limit", "Symbol,Qty,Lot Size / BBB,2,5",
                 "Symbol,Qty,Unit / BBB,2,contracts", "Symbol,Qty,Tila / AAA,10,Myyty / BBB,5,Myyty",
                 "Lyhyet positiot / Symbol,Qty / BBB,5", "Symbol,Qty,Weight / AAA,10,5% / BBB,5,5%",
                 "Symbol,Qty,Price,Value / AAA,10,40,400",
                 "Symbol,Qty,Currency,Price,Value / AAA,10,USD,10,100 / EEE,10,EUR,5,50 / Total,,,,250",
                 "Symbol,Qty,Arvo / AAA,10,100.00 / Total,,9500.00"});
}

TEST(Doubt, ALastRowThatLacksACellMayBeCutUnlessItsLineEnds) {
  expect_doubts({"Symbol,Qty,Sector / AAA,10,Tech / BBB,5"});
  expect_complete({{"Symbol,Qty,Sector / AAA,10,Tech / BBB,5\n", "200 USD"},
                   {"Symbol,Qty,Sector / BBB,5 / AAA,10,Tech", "200 USD"}});
}

TEST(Doubt, ATableWithNoHeaderHasColumnsToAccountFor) {
  const HoldingsOptions numbered{.key_column = "1", .quantity_column = "2"};
  EXPECT_THAT(worth("AAA,10,Osto / BBB,5,Myynti", numbered), HasSubstr("--ignore-columns '3'"));
  EXPECT_EQ(worth("AAA,10,Alpha / BBB,5,Beta", numbered), "200 USD");
}

}  // namespace
}  // namespace kestrel::valuation
