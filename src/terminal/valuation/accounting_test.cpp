// A total is complete only when every row of the file is accounted for.
#include <gmock/gmock.h>

#include "terminal/valuation/test_market.h"

namespace kestrel::valuation {
namespace {

using testing::HasSubstr;

testing::Matcher<std::string> starts(const char* text) { return testing::StartsWith(text); }

TEST(Accounting, TellsAKindOfAccountFromAKindOfAsset) {
  EXPECT_EQ(worth("Symbol,Quantity,Currency,Type / AAA,10,USD,Cash / BBB,5,USD,Margin"), "200 USD");
  EXPECT_EQ(worth("Symbol,Quantity,Currency,Type / AAA,10,USD,Cash / BBB,5,USD,Cash"), "200 USD");
  EXPECT_EQ(worth("Symbol,Quantity,Currency,Type / AAA,10,USD,Stock / SWEEP,5,USD,Cash"), "105 USD");
  EXPECT_EQ(worth("Symbol,Quantity,Price,Value,Currency,Asset Class / AAA,10,10,100,USD,Cash"), "100 USD");
}

TEST(Accounting, HonoursSides) {
  for (const char* text :
       {"Symbol,Side,Quantity / AAA,Long,30 / BBB,Short,5", "Symbol,L/S,Qty / AAA,L,30 / BBB,S,5",
        "Symbol,Side,Quantity / AAA,BUY,30 / BBB,SELL,-5", "Symbol,Quantity / AAA,30 / BBB,(5)",
        "Symbol,Position,Quantity / AAA,Long,30 / BBB,Short,5",
        "Symbol,Type,Quantity / AAA,Margin,30 / BBB,Short,5",
        "Symbol,Term,Quantity / AAA,Short,10 / BBB,Long,5"}) {
    EXPECT_EQ(worth(text), "200 USD") << text;
  }
}

TEST(Accounting, DoubtsASideThatIsUnclear) {
  for (const char* text :
       {"Symbol,Side,Quantity / AAA,Long,30 / BBB,Lent,5", "Symbol,Side,Qty / AAA,,30 / BBB,Long,-5",
        "Symbol,Book,Quantity / AAA,Long,30 / BBB,Short,5", "Symbol,Qty,Short / AAA,30,N / BBB,5,Y",
        "Symbol,Quantity,Value / AAA,30,300 / BBB,5,($100.00)",
        "Symbol,Quantity,Status / AAA,30,Open / BBB,5,Closed"}) {
    EXPECT_THAT(worth(text), starts("300 USD; line 3: ")) << text;
  }
  EXPECT_THAT(worth("Symbol,Quantity / AAA,30 / Short positions / BBB,5"), starts("300 USD; line 4: "));
}

TEST(Accounting, CountsAPositionAndItsLotsOnce) {
  for (const char* text :
       {"Kind,Symbol,Quantity / Summary,AAA,10 / Lot,AAA,4 / Lot,AAA,6",
        "LevelOfDetail,Symbol,Position / LOT,AAA,4 / LOT,AAA,6 / SUMMARY,AAA,10",
        "Kind,Symbol,Quantity / Lot,AAA,4 / Lot,AAA,6", "Symbol,Quantity / AAA,10 / ,4 / ,6",
        "Symbol,Quantity / AAA,10 / 01/02/2024,4 / 03/04/2024,6",
        "Symbol,Bought,Quantity / AAA,Various,10 / AAA,2024-01-02,4 / AAA,2024-03-04,6",
        "Account,Symbol,Quantity / X,AAA,5 / Y,AAA,2 / Y,AAA,3"}) {
    EXPECT_EQ(worth(text), "100 USD") << text;
  }
  EXPECT_THAT(worth("Kind,Symbol,Quantity / Summary,AAA,10 / Lot,AAA,4"),
              starts("100 USD; line 3: the lots"));
  EXPECT_THAT(worth("Level,Symbol,Quantity / P,AAA,10 / T,AAA,4 / T,AAA,6"),
              starts("line 2: the rows of this symbol differ in Level"));
  EXPECT_THAT(worth("As of,Symbol,Quantity / 2024-01-02,AAA,10 / 2024-01-03,AAA,10"),
              starts("line 2: the rows of this symbol differ in As of"));
}

TEST(Accounting, HonoursCurrencies) {
  const std::string text = "Symbol,Quantity,Currency / AAA,10,usd / AAA,10,CAD";
  EXPECT_EQ(worth(text), "100 USD; line 3: in USD, not CAD: give an alias");
  EXPECT_THAT(worth(text, {}, "", R"({"price": "last"})"), starts("line 2: one symbol in two currencies"));
  EXPECT_EQ(
      worth("Symbol,Qty,Currency,Price,Value (USD) / AAA,10,USD,10,100 / EEE,10,EUR,5,62 / Total,,,,162"),
      "100 USD; 50 EUR");
  EXPECT_THAT(worth("Symbol,Qty,Currency,Price,Value / AAA,10,USD,10,100 / EEE,10,EUR,5,62 / Cash,,EUR,,124"),
              HasSubstr("line 4: cash in no stated currency"));
}

TEST(Accounting, RefusesASpoiltQuantityWhereverItStands) {
  const HoldingsOptions numbered{.key_column = "1", .quantity_column = "2"};
  EXPECT_THAT(worth("Code,Held / AAA,10 sh / BBB,5", numbered), starts("refused: line 2: the quantity"));
  EXPECT_THAT(worth("AAA,10 sh / BBB,5", numbered), starts("refused: line 1: the quantity"));
  EXPECT_THAT(worth("AAA,n/a / BBB,5", numbered), starts("100 USD; line 1: no quantity"));
}

TEST(Accounting, ValuesCashThatHasOnlyAValue) {
  for (const char* text :
       {"Product,Symbol,Quantity,Value / CASH FUND (USD),,,500 / Alpha,AAA,10,100",
        "Symbol,Qty (Quantity),Mkt Val (Market Value) / AAA,10,$100.00 / Cash & Cash Investments,--,$500.00",
        "Symbol,Description,Quantity,Value $ / MMF**,HELD IN MONEY MARKET,,500 / AAA,Alpha,10,100",
        "Product,Symbol,Quantity,Value in USD / CASH (EUR),,,500 / Alpha,AAA,10,100",
        "Product,Symbol/ISIN,Amount,Closing,Local value, / CASH,,,,USD,500 / A,AAA,10,10,USD,100"}) {
    EXPECT_EQ(worth(text), "600 USD") << text;
  }
  const std::string bare = "Symbol,Quantity,Value / AAA,10,100 / CASH,,500";
  EXPECT_THAT(worth(bare), starts("100 USD; line 3: cash in no stated currency"));
  EXPECT_EQ(worth(bare, {}, "CASH,cash:usd"), "600 USD");
  EXPECT_THAT(worth("Symbol,Quantity,Value / EEE,10,$55 / Cash,,$500"),
              starts("50 EUR; line 3: cash in which"));
}

TEST(Accounting, ShowsEachRowThatMayBeAHolding) {
  EXPECT_EQ(worth("Symbol,Quantity / AAA,10 / BBB 21 JUN 24 190 C,"),
            "100 USD; line 3: no quantity: 'BBB 21 JUN 24 190 C'");
  for (const char* row :
       {"BBB,,--,", "BBB,,n/a,100", ",Some Bond,,", "Pending Activity,,,-12", ",,,77", "Cash: 500 USD",
        "Cash available to trade,,,$50", ",Total Return Fund,,40", "Bank of America Corp", "BBB,,0,100"}) {
    EXPECT_THAT(worth(std::string("Symbol,Name,Quantity,Value / AAA,Alpha,10,100 / ") + row),
                starts("100 USD; line 3: "))
        << row;
  }
  EXPECT_THAT(worth("Cash balance,500 /  / Symbol,Quantity / AAA,10"),
              starts("100 USD; line 1: cash outside"));
  EXPECT_THAT(worth("Symbol,Quantity / AAA,10 / BBB 21 JUN C, / Symbol,Quantity"),
              starts("100 USD; line 3: no quantity"));
  EXPECT_THAT(worth("Date,Entry,Amount,Balance / 2024-01-02,Deposit,5,500 /  / Symbol,Quantity / AAA,10"),
              starts("100 USD; line 2: cash outside"));
  EXPECT_THAT(worth("BBB,5 / Symbol,Quantity / AAA,10"), starts("100 USD; line 1: above"));
}

TEST(Accounting, PassesOverWhatIsCertainlyNoHolding) {
  for (const char* row :
       {"Generated at Feb 14 2023 03:12 PM ET", "Prices are delayed, and may be wrong.", "Page 1 of 1",
        "Equities", "As of,2024-01-02", "# comment", "-----,-----", "Account Total,"}) {
    EXPECT_EQ(worth(std::string("Symbol,Quantity / AAA,10 / ") + row + " / BBB,5"), "200 USD") << row;
  }
}

TEST(Accounting, KnowsTotalsByTheirSums) {
  const std::string rows = "Symbol,Quantity,Value / AAA,10,100 / BBB,5,100 / ";
  for (const char* total :
       {"TOTAL,15,200", "TOTAL,15", "TOTAL,,200", "Portfolio total,15,", ",15,200", ",,200", "Sum,15"})
    EXPECT_EQ(worth(rows + total), "200 USD") << total;
  EXPECT_EQ(worth("Symbol,Price,Quantity,Value / AAA,10,10,100 / TOTAL,10,10,100"), "100 USD");
  EXPECT_EQ(worth("Name,Symbol,Price,Quantity / A,AAA,10,10 / B,BBB,20,5 / Total,,30,15"), "200 USD");
  EXPECT_EQ(worth(rows + "TOTAL,2,100"), "300 USD");
  EXPECT_EQ(worth("Symbol,Quantity / Total,15 / AAA,4 / AAA,6 / AAA Total,10 / BBB,5 / BBB Total,5"),
            "200 USD");
  EXPECT_EQ(worth("Account,Symbol,Quantity / X,AAA,4 / Y,AAA,6 / Total,AAA,10"), "100 USD");
  EXPECT_THAT(worth(rows + "Total,,950"), starts("200 USD; line 4: the file's lines do not add up"));
}

TEST(Accounting, ChecksMultipliersAgainstTheFilesOwnValues) {
  const std::string header = "Symbol,Quantity,Price,Value / ";
  EXPECT_EQ(worth(header + "AAA240621C10,3,1.50,450 / AAA,10,4,40"), "700 USD");
  EXPECT_EQ(worth(header + "AAA,10,1000,100"), "100 USD");
  EXPECT_THAT(worth(header + "BOND29,5000,98,4900"), starts("line 2: the file's value is 0.01 times"));
  EXPECT_THAT(worth(header + "AAA240621C10,300,2,600"), starts("line 2: the file's value is 1 times"));
  EXPECT_THAT(worth("Symbol,Quantity,Value / BOND29,5000,4900"), starts("line 2: the feed gives 490,000.00"));
  EXPECT_THAT(worth("Symbol,Quantity,Mult / AAA240621C10,1,10"),
              starts("line 2: the file's multiplier is 10"));
  EXPECT_EQ(
      worth("Symbol,Qty,Mult / AAA240621C10,1,100", {}, "", R"({"price": "last", "currency": "currency"})"),
      "200 USD");
}

TEST(Accounting, NeverValuesAContractAsItsUnderlying) {
  const std::string text = "Symbol,Quantity,Strike,Put/Call / AAA,10,, / AAA,1,10,C";
  EXPECT_THAT(worth(text), starts("100 USD; line 3: the symbol may be only"));
  EXPECT_EQ(worth(text, {}, "AAA 10 C,AAA240621C10"), "300 USD");
}

TEST(Accounting, ReadsSeveralTables) {
  const std::string first = "Symbol,Quantity,Value / AAA,10,100 / ";
  EXPECT_EQ(worth(first + "Total,,100 /  / Joint ...22 / Symbol,Quantity,Value / BBB,5,100 / Total,,100"),
            "200 USD");
  EXPECT_EQ(worth(first + " / Options / Symbol,Strike,Qty,Value / AAA240621C10,10,1,200"), "300 USD");
  for (const char* trades : {" / Date,Action,Symbol,Quantity,Price / 2024-01-02,Buy,AAA,4,9",
                             "Trade Date,Symbol,Side,Quantity / 2024-01-02,BBB,Buy,4",
                             " / Trades / Symbol,Quantity,Value / BBB,4,80"}) {
    EXPECT_EQ(worth(first + trades), "100 USD") << trades;
  }
  for (const char* other :
       {" / Symbol,Quantity,Cost / AAA,4,9", " / Currency,Balance / USD,500", " / Fonds,Teile / BBB,5"})
    EXPECT_THAT(worth(first + other), starts("100 USD; line 5: in another table")) << other;
  EXPECT_THAT(worth("Date,Action,Symbol,Quantity / 2024-01-02,Buy,AAA,4"), HasSubstr("seems to list trades"));
}

TEST(Accounting, DoubtsWhatTheCellsGiveAwayUnderAnUnknownHeader) {
  for (const char* text :
       {"Symbol,Qty,Pos / AAA,10,L / BBB,5,S", "Symbol,Qty,Side / AAA,10,+ / BBB,5,-",
        "Symbol,Qty,Short / AAA,10,0 / BBB,0,5", "Symbol,Qty,Money / AAA,10,USD / BBB,5,CAD",
        "Symbol,Qty,Price / AAA,10,$10 / BBB,5,C$26", "Symbol,Qty,Unit / AAA,10,shares / BBB,5,lots",
        "Symbol,Name,Qty / AAA,Alpha,10 / BBB,BBB JAN 24 190 CALL,1",
        "Symbol,Qty / AAA,10 / Gold bars in the vault,",
        "Symbol,Name,Qty / AAA,Alpha,10 / TOTAL,All holdings,10",
        "Symbol,Qty,Value / AAA,10,$100 / Total Cash,,$100", "Symbol,Qty / AAA,10 / #N/A,",
        "Symbol,Qty / AAA,10 / Trades / BBB,5"}) {
    EXPECT_THAT(worth(text), starts("100 USD; line 3: ")) << text;
  }
  EXPECT_THAT(worth("Symbol,Qty,Exchange / AAA,10,NYSE / AAA,10,TSX"),
              starts("line 2: the rows of this symbol differ in Exchange"));
  EXPECT_THAT(worth("Date,Symbol,Qty / 2024-01-31,AAA,10 / 2024-02-29,AAA,10"),
              starts("line 2: the rows of this symbol differ in Date"));
}

TEST(Accounting, CountsAccountsAndTheirSumOnce) {
  const std::string rows = "Account,Symbol,Quantity / X,AAA,4 / Y,AAA,6 / ";
  EXPECT_EQ(worth(rows + "All Accounts,AAA,10"), "100 USD");
  EXPECT_EQ(worth(rows + "Y Total,AAA,6"), "100 USD");
  EXPECT_EQ(worth(rows + "Total Return,BBB,10"), "300 USD");
  EXPECT_THAT(worth(rows + ",AAA,10"), starts("100 USD; line 4: it may be the sum"));
}

TEST(Accounting, ReadsAStatementInSections) {
  EXPECT_EQ(
      worth(
          "Statement,Header,Field Name,Field Value / Statement,Data,Title,Activity / "
          "Open Positions,Header,DataDiscriminator,Currency,Symbol,Quantity,Mult,Close Price,Value / "
          "Open Positions,Data,Summary,EUR,EEE,10,1,5,50 / Open Positions,Data,Lot,EUR,EEE,10,,5,50 / "
          "Open Positions,Total,,EUR,,,,,50 / Open Positions,Total,,USD,,,,,55 / "
          "Open Positions,Data,Summary,USD,AAA,10,1,10,100 / Open Positions,Total,,USD,,,,,100 / "
          "Trades,Header,Currency,Symbol,Date/Time,Quantity,Proceeds / Trades,Data,USD,AAA,2024-01-02,4,-40"),
      "100 USD; 50 EUR");
}

TEST(Accounting, ReadsHeadersAndKeysAsSpreadsheetsSaveThem) {
  EXPECT_EQ(worth("Symbol*,Qty #,Symbol / =\"000001\",10,=\"000001\" / NA,10,NA"), "100 USD");
  EXPECT_EQ(worth("=\"000001\",10 / =\"000001\",20"), "90 USD");
  EXPECT_EQ(worth("Symbol,Quantity,Price / AAA,\"1,200\",10.00"), "12000 USD");
  EXPECT_THAT(worth("Symbol,Quantity,Quantity / AAA,1,2"), HasSubstr("2 'Quantity', 3 'Quantity'"));
  EXPECT_THAT(worth("Symbol,Shares (000s) / AAA,1"), starts("refused: no header names the quantity"));
}

}  // namespace
}  // namespace kestrel::valuation
