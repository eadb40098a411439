// A total is complete only when the file gives no sign of meaning something else.
#include <gmock/gmock.h>

#include <regex>

#include "terminal/valuation/test_market.h"

namespace kestrel::valuation {
namespace {

using testing::HasSubstr;

/// A file, and what its owner holds.
struct Case {
  std::string text;
  std::string right = "100 USD";
  HoldingsOptions options;
};

void expect_totals(const std::vector<Case>& cases) {
  for (const Case& file : cases) EXPECT_EQ(worth(file.text, file.options), file.right) << file.text;
}

/// The total is not complete until the user gives `flag`, with the value that the message offers for it.
void expect_question(const std::string& flag, std::string HoldingsOptions::*option, std::vector<Case> cases) {
  for (Case& file : cases) {
    const std::string question = worth(file.text, file.options);
    std::smatch offer;
    if (!std::regex_search(question, offer, std::regex(flag + " '([^']*)'"))) {
      ADD_FAILURE() << file.text << " gave " << question;
      continue;
    }
    file.options.*option = offer[1];
    EXPECT_EQ(worth(file.text, file.options), file.right) << file.text << " after " << question;
  }
}

TEST(Ambiguity, NetsBuysAndSells) {
  const HoldingsOptions all{.quantity_column = "No. of shares"};
  expect_totals({
      {"Ticker,Type,Quantity / AAA,BUY - MARKET,10 / AAA,SELL - MARKET,4", "60 USD"},
      {"Date,Ticker,Type,Quantity,Price per share,Total Amount,Currency / "
       "2024-01-02T10:00:00Z,AAA,BUY - MARKET,10,$9,$90,USD / 2024-02-02T10:00:00Z,AAA,SELL - "
       "LIMIT,4,$11,$44,USD",
       "60 USD"},
      {"Action,Ticker,No. of shares / Market buy,AAA,10 / Market sell,AAA,4", "60 USD"},
      {"Action,Time,Ticker,No. of shares,Price,ID / Market buy,2024-01-02 10:00,AAA,10,9,EOF1 / "
       "Limit sell,2024-01-03 10:00,AAA,4,11,EOF2",
       "60 USD", all},
      {"Datum;Typ;Symbol;Stück;Kurs / 02.01.2024;Kauf;AAA;10;9,5 / 03.01.2024;Verkauf;AAA;4;11", "60 USD"},
      {"Date;Opération;Symbol;Quantité / 02/01/2024;Achat;AAA;10 / 03/01/2024;Vente;AAA;4", "60 USD"},
      {"Fecha,Tipo,Ticker,Cantidad / 02/01/2024,Compra,AAA,10 / 03/01/2024,Venta,AAA,4", "60 USD"},
      {"Symbol,Side,Qty / AAA,Buy to Open,10 / AAA,Sell to Close,4", "60 USD"},
      {"Ticker,Type,Quantity,Currency / AAA,Buy – Market,10,USD / AAA,Sell – Market,4,usd", "60 USD"},
      {"Symbol,Side,Qty / AAA,BOT,10 / AAA,SLD,4", "60 USD"},
      {"Date,Symbol,Side,Qty,Price,Amount / 2024-01-02,AAA,B,10,9,-90 / 2024-01-03,AAA,S,4,11,44", "60 USD"},
      {"Symbol,Qty,Analyst Rating / AAA,10,Strong Sell / BBB,5,Buy", "200 USD"},
  });
}

TEST(Ambiguity, NeverAddsUpAHistoryThatItCannotRead) {
  for (const char* text : {
           "Symbol,Pokyn,Qty / AAA,Nákup,10 / AAA,Prodej,4",
           "Symbol,区分,Qty / AAA,買付,10 / AAA,売付,4",
           "Symbol,Code,Qty,Cost / AAA,P,10,90 / AAA,D,4,44",
           "Trade Date,Symbol,Flow,Qty / 2024-01-02,AAA,In,10 / 2024-01-03,AAA,Out,4",
           "Symbol,Name,Qty / AAA,Alpha,10 / AAA,,4 / AAA,,6",
           "Symbol,Lot ID,Qty / AAA,,10 / AAA,1,10",
           "Broker,Symbol,Qty / North,AAA,4 / South,AAA,6 / All,AAA,10",
           "Symbol,Entry Type,Qty / AAA,In,10 / AAA,Out,4",
           "Symbol,Sign,Qty / AAA,1,10 / AAA,-1,4",
           "Symbol,Type,Qty / AAA,Buy,10 / AAA,Dividend,10",
           "Symbol,Type,Qty / AAA,Buy,10 / BBB,Transfer out,4",
           "Symbol,Type,Qty / AAA,Buy,10 / AAA,Buy cancel,10",
           "Symbol,Side,Qty,Status / AAA,Buy,10,Filled / BBB,Buy,4,Rejected",
           "Symbol,Side,Qty,Outcome / AAA,Buy,10,Done / AAA,Buy,4,Lapsed",
           "Symbol,Side,Qty,Filled Qty / AAA,Buy,10,4",
           "Date,Symbol,Side,Qty / 2024-01-02,AAA,Buy,10 / 2024-01-03,BBB,Sell,4",
           "Symbol,Details,Qty / AAA,Bought 10 at 9,10 / BBB,Sold 4 at 21,4",
           "Symbol,Description,Qty / AAA,Bought 10 Alpha,10 / BBB,Sold 4 Beta,4",
           "Symbol,Qty,Signal / AAA,10,Buy / BBB,5,Sell",
           "Symbol,Qty,Date Acquired,Date Sold / AAA,10,2023-01-02, / BBB,4,2023-01-02,2024-01-02",
           "Symbol,Qty,Grant Date,Status / AAA,10,2023-01-02,Vested / BBB,4,2024-01-02,Unvested",
           "As of 2024-01-02 / Symbol,Qty / AAA,10 /  / As of 2024-01-03 / Symbol,Qty / AAA,12",
           "Symbol,Qty / As of Jan 31 2024 / AAA,10 / As of Feb 29 2024 / AAA,10",
           "Opening positions / Symbol,Qty / AAA,4 /  / Closing positions / Symbol,Qty / AAA,10",
           "Symbol,Qty / AAA,10 / BBB,5 / Symbol,Qty / AAA,10 / BBB,5",
           "Account,Symbol,Qty / X,AAA,4 / X,BBB,1 / Y,AAA,6 / Family,AAA,10 / Family,BBB,1",
       }) {
    EXPECT_THAT(worth(text), HasSubstr("line ")) << text;
  }
}

TEST(Ambiguity, AsksWhichRowsOfARepeatedSymbolCount) {
  expect_question(
      "--only", &HoldingsOptions::only,
      {
          {"Date,Ticker,Shares,Market Price,Market Value / 2024-01-02,AAA,10,10,100 / "
           "2024-01-03,AAA,10,10,100"},
          {"Date,Ticker,Shares,Price / 2024-01-02,AAA,8,9 / 2024-01-02,BBB,8,9 / 2024-01-03,AAA,10,10"},
          {"Date,Symbol,Qty,Cost / 2024-01-02,AAA,10,90 / 2024-01-03,AAA,10,90"},
          {"Date,Symbol,Qty,Avg Cost / 2024-01-02,AAA,8,9 / 2024-01-03,AAA,10,9.2"},
          {"Date,Symbol,Qty,Cost,Value / 2024-01-02,AAA,8,70,80 / 2024-01-03,AAA,10,90,100"},
          {"Date,Symbol,Side,Qty / 2024-01-02,AAA,Long,10 / 2024-01-03,AAA,Long,10"},
          {"Date,Symbol,Side,Qty,Market Value / 2024-01-02,AAA,Buy,10,100 / 2024-01-03,AAA,Buy,10,100"},
          {"Trade Date,Symbol,Qty,Market Value / 2024-01-02,AAA,10,100 / 2024-01-03,AAA,10,100"},
          {"As of,Account,Symbol,Qty / 1/2/24,X,AAA,4 / 1/2/24,Y,AAA,6 / 1/3/24,X,AAA,4 / 1/3/24,Y,AAA,6"},
          {"Run,Symbol,Qty,Acquired / a,AAA,10,2023-01-02 / b,AAA,10,2023-01-02"},
          {"Level,Symbol,Qty / Position,AAA,10 / Tranche,AAA,10"},
          {"Symbol,Lot,Qty / AAA,A,4 / AAA,B,6 / AAA,All,10"},
          {"Date,Symbol,Qty / 2024-01-02,AAA,4 / 2024-01-03,AAA,4 / 2024-01-01,AAA,6 / 2024-01-03,AAA,6"},
          {"Week,Symbol,Qty / 1,AAA,10 / 2,AAA,10"},
          {"Price Date,Symbol,Qty / 20240102,AAA,10 / 20240103,AAA,10"},
          {"Month,Symbol,Qty / January,AAA,7 / February,AAA,10"},
          {"Päivä;Symbol;Qty / 2.1.2024;AAA;10 / 3.1.2024;AAA;10"},
          {"Basis,Symbol,Qty / Settled,AAA,8 / Traded,AAA,10"},
          {"Scenario,Symbol,Qty / Target,AAA,15 / Actual,AAA,10"},
          {"Symbol,Qty,Last Price / AAA,10,9.5 / AAA,10,10.0"},
          {"Symbol,Qty,Acquired / AAA,4,2023-01-02 / AAA,6,2023-02-02 / AAA,10,"},
          {"Date,Symbol,Qty,Value / 2024-01-02,Cash,,90 USD / 2024-01-03,Cash,,100 USD"},
          {",Symbol,Qty / 2024-01-02,AAA,10 / 2024-01-03,AAA,10"},
      });
  expect_question("--ignore-columns", &HoldingsOptions::ignore_columns,
                  {
                      {"Date,Symbol,Qty,Price / 2024-01-02,AAA,4,9 / 2024-03-04,AAA,6,11"},
                      {"Date,Symbol,Qty,Price / 2024-01-02,AAA,10,9 / 2024-01-03,AAA,-4,11", "60 USD"},
                      {"Pot,Colour,Symbol,Qty / House,Red,AAA,4 / Car,Blue,AAA,6"},
                      {"Symbol,Qty,Signal / AAA,10,Sell"},
                      {"Symbol,Qty,Status / AAA,10,Core"},
                  });
  EXPECT_THAT(worth("Day,Symbol,Qty / 1,AAA,10", {.only = "Day=2"}), HasSubstr("no row has '2'"));
  EXPECT_THAT(worth("Day,Symbol,Qty"), HasSubstr("no holdings"));
  EXPECT_THAT(worth("Day,Symbol,Qty / 1,AAA,10", {.only = "Day"}), HasSubstr("COLUMN=VALUE"));
  EXPECT_THAT(worth("Day,Symbol,Qty / 1,AAA,10", {.ignore_columns = "Dya"}), HasSubstr("no column 'Dya'"));
}

TEST(Ambiguity, AddsUpLotsAndAccounts) {
  expect_totals({
      {"Symbol,Qty / AAA,5 / AAA,5"},
      {"Symbol,Qty,Price,Value / AAA,4,9,36 / AAA,6,11,66"},
      {"No.,Symbol,Qty,Weight / 1,AAA,4,40% / 2,AAA,6,60%"},
      {"Symbol,Qty,Purchase Date / AAA,5,2023-01-02 / AAA,5,2023-02-02"},
      {"Symbol,Qty,Trade Date / AAA,5,2023-01-02 / AAA,5,2023-02-02"},
      {"Symbol,Qty,Lot / AAA,5,A / AAA,5,B"},
      {"Date,Symbol,Qty,Cost / 2023-01-02,AAA,5,45 / 2023-02-02,AAA,5,48"},
      {"Symbol,Open Date,Quantity,Price,Cost/Share,Market Value,Gain/Loss $,Holding Period / "
       "AAA,01/02/2023,4,$10.00,$8.00,$40.00,$8.00,Long Term / "
       "AAA,01/02/2024,6,$10.00,$11.00,$60.00,-$6.00,Short Term"},
      {"Symbol,Current Price,Date,Time,Trade Date,Purchase Price,Quantity,Commission,Comment / "
       "AAA,10,2024/01/02,16:00 EST,20230102,8,4,1,first / AAA,10,2024/01/02,16:00 EST,20230302,9,6,,top up"},
      {"Symbol;Stück;Kaufdatum;Einstandskurs / AAA;4;02.01.2023;8,5 / AAA;6;02.03.2023;9"},
      {"Symbol;Quantité;Date d'achat;PRU / AAA;4;02/01/2023;8,50 / AAA;6;02/03/2023;9,10"},
      {"Account Number,Account Name,Symbol,Quantity,Percent Of Account,Type / 1,Joint,AAA,4,10%,Cash / "
       "2,Roth,AAA,6,20%,Margin"},
      {"Account,Symbol,Quantity,Type / 1,AAA,4,Cash / 1,AAA,6,Margin"},
      {"Broker,Symbol,Qty / North,AAA,5 / South,AAA,5"},
      {"Symbol,Qty,Notes / AAA,5, / AAA,5,a gift"},
      {"Symbol,Qty,Category / AAA,10,Available for sale"},
      {"Acct #,Symbol,Qty / 1,AAA,5 / 2,AAA,5"},
      {"Depotnummer;Symbol;Stück / 1;AAA;5 / 2;AAA;5"},
      {"Account,Strategy,Symbol,Qty / 1,Value,AAA,5 / 1,Growth,AAA,5"},
      {"Wrapper,Symbol,Qty / ISA,AAA,5 / SIPP,AAA,5"},
      {"Account,As of,Symbol,Qty / X,2024-01-02,AAA,5 / Y,2024-01-03,AAA,5"},
      {"Account,Symbol,Qty / X,AAA,2 / Y,AAA,3 / Z,AAA,5"},
      {"Symbol,Side,Qty / AAA,Long,14 / AAA,Short,4"},
      {"Account 11 as of 01/02/2024 / Symbol,Qty / AAA,5 /  / Account 22 as of 01/02/2024 / Symbol,Qty / "
       "AAA,5"},
      {"Alice Smith / Symbol,Qty / AAA,5 /  / May Smith / Symbol,Qty / AAA,5"},
      {"Symbol,Qty,Date,Sector,Status / AAA,4,2024-01-02,Tech,Open / BBB,3,2024-01-03,Energy,Active"},
  });
}

TEST(Ambiguity, AsksAboutASecondColumnOfQuantities) {
  expect_question(
      "--quantity-column", &HoldingsOptions::quantity_column,
      {
          {"Symbol,Quantity Available,Quantity Pledged (Margin) / AAA,4,6",
           "100 USD",
           {.quantity_column = "2"}},
          {"Symbol,Quantity Available,Quantity Discrepant,Quantity Long Term,Quantity Pledged (Margin),"
           "Quantity Pledged (Loan),Average Price / AAA,4,0,3,5,1,9",
           "100 USD",
           {.quantity_column = "Quantity Available"}},
          {"Symbol,Quantity (free),Quantity (pledged) / AAA,5,5"},
          {"Instrument,Qty.,T1 Qty,Collateral Qty / AAA,4,0,2 / BBB,1,1,0"},
          {"Symbol,Long Term Shares,Short Term Shares / AAA,4,6", "100 USD", {.quantity_column = "2"}},
          {"Symbol,Shares,Pledged / AAA,4, / Symbol,Shares,Pledged / BBB,1,2"},
          {"Symbol,Shares,Unsettled / AAA,4,6"},
          {"Symbol,Shares,Shares on loan / AAA,0,10"},
          {"Symbol,Sector,Free,Earn / AAA,Tech,4,6", "100 USD", {.quantity_column = "Free"}},
          {"Symbol;Stück;Stück gesperrt / AAA;4;6"},
          {"Symbol;Määrä vapaa;Määrä pantattu / AAA;4;6", "100 USD", {.quantity_column = "2"}},
      });
  expect_question("--ignore-columns", &HoldingsOptions::ignore_columns,
                  {{"Symbol,Shares,Pledged / AAA,10,6"},
                   {"Symbol,Qty Jan,Qty Feb / AAA,7,10", "100 USD", {.quantity_column = "Qty Feb"}}});
  expect_totals({
      {"Symbol,Quantity,Pledged Quantity / AAA,10,0"},
      {"Symbol,Quantity,Available Quantity / AAA,10,4"},
      {"Symbol,Total Quantity,Free Quantity,Pledged Quantity / AAA,10,4,6"},
      {"Symbol,Quantity,Pledged,Price,Value / AAA,10,6,10,100"},
      {"Symbol,Net Qty,Buy Qty,Sell Qty / AAA,10,14,4"},
      {"Symbol,Shares,Shares Outstanding,Dividend per share,Days held,Lot size / AAA,10,5000,1,30,1"},
      {"Symbol,Shares,Units / AAA,10,1", "100 USD", {.quantity_column = "Shares"}},
  });
}

TEST(Ambiguity, DoubtsARowThatItsOwnValueContradicts) {
  const std::string header = "Symbol,Quantity,Price,Value,Currency,Asset Class / AAA,10,10,100,USD,Equity / ";
  for (const char* row :
       {"USD,1,500,500,USD,Cash", "USD,1,,500,USD,Cash", "CASH,500,1,540,USD,Cash", "USD,-500,1,500,USD,Cash",
        "USD,500,1,0,USD,Cash", "EUR,1,,500,EUR,Cash", "BBB,95,20,2000,USD,Equity", "BBB,5,20,0,USD,Equity",
        "BOND29,5000,98%,,USD,Bond"}) {
    EXPECT_THAT(worth(header + row), testing::StartsWith("100 USD; line 3: ")) << row;
  }
  expect_totals({{header + "USD,500,100,500.40,USD,Cash", "600 USD"},
                 {header + "EUR,50,1.08,54,EUR,Cash", "100 USD; 50 EUR"},
                 {header + "BBB,5,20.13,101.20,USD,Equity", "200 USD"},
                 {header + "AAA240621C10,1,2,0,USD,Futures", "300 USD"},
                 {header + "USD,1,,500,USD,Cash", "101 USD", {.ignore_columns = "Value"}}});
}

TEST(Ambiguity, ReadsUnitsAndColumnsWithNoName) {
  expect_totals({
      {"Symbol;Anzahl / AAA;5,5 Stück", "55 USD"},
      {"Symbol;Anzahl / AAA;1.000,5 Stk. /  / BBB;1 St.", "10025 USD"},
      {"Symbol,Quantity / AAA,8 shares / BBB,1 share"},
      {"AAA,10 units"},
      {"Bezeichnung;ISIN;Stk./Nominale;;Kurs; / Alpha;AAA;5,5;Stück;10,00;USD", "55 USD"},
      {"Bezeichnung;ISIN;Stk./Nominale;;Kurs; / Alpha;AAA;5,5 Stück;;10,00;USD / Euro;EEE;2;Stück;5,00;EUR",
       "55 USD; 10 EUR"},
      {"Symbol,Quantity, / AAA,10,my first purchase"},
  });
  EXPECT_THAT(worth("Symbol,Quantity, / AAA,1,234"), HasSubstr("need quotes"));
  EXPECT_THAT(worth("Symbol,Quantity / AAA,10 lots"), HasSubstr("not a number"));
  EXPECT_THAT(worth("Bezeichnung;ISIN;Stk./Nominale;;Kurs; / Anleihe;BOND29;5000;USD;98,00;%"),
              HasSubstr("0.01 times"));
}

}  // namespace
}  // namespace kestrel::valuation
