// A choice reaches just as far as it was meant to, and no fact of a line excuses another.
#include <gmock/gmock.h>

#include "terminal/proposer/test_desk.h"
#include "terminal/valuation/names.h"

namespace kestrel::valuation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

/// The total of these rows under the first header of a shipped layout. A star stands for the header again.
std::string download_total(const std::string& layout, std::string rows) {
  Desk desk{.file = {.layouts = layouts_with_shipped({})}};
  std::vector<std::string> headers;
  for (const Column& column :
       std::ranges::find(desk.file.layouts, layout, &SavedLayout::name)->layout.tables[0].columns)
    headers.push_back(column.header);
  const std::string header = fmt::format("{} / ", fmt::join(headers, ","));
  if (const std::size_t star = rows.find("* / "); star != std::string::npos) rows.replace(star, 4, header);
  return desk.value(header + rows + "\n");
}

TEST(RowChoices, TwoLinesOfOneWordingHaveAChoiceEach) {
  for (const char* text :
       {"Account,Symbol,Quantity / 1001,AAA,10 / 1001,CASH,5000 / 1002,EEE,10 / 1002,CASH,2000",
        "Symbol,Quantity,Value / AAA,10,100 / Cash,,5000 / EEE,10,50 / Cash,,2000"}) {
    for (const auto& [second, total] : {std::pair("cash EUR", "5100 USD; 2050 EUR"),
                                        {"skip", "5100 USD; 50 EUR"},
                                        {"owed USD", "3100 USD; 50 EUR"}})
      EXPECT_EQ(Desk().confirm(text, {{"line 3", "cash USD"}, {"line 5", second}}), total) << text;
  }
  EXPECT_EQ(Desk().confirm("Symbol,Qty / Account 1 / AAA,1 / Account 2 / BBB,1",
                           {{"line 2", "skip below"}, {"line 4", "skip"}}),
            "20 USD");
}

TEST(RowChoices, PassToNoOtherPortfolio) {
  const std::string own = "Symbol,Shares / AAA,50 / BBB,100";
  const std::string other = "Symbol,Shares / CCC,10 / BBB,100";
  for (const char* choice : {"minus", "skip", "times 100", "cash USD", "cash EUR", "owed USD"}) {
    Desk desk;
    const std::string total = desk.confirm(own, {{"line 3", choice}});
    ASSERT_FALSE(desk.last.partial()) << choice;
    EXPECT_EQ(desk.value(other), "unconfirmed 3000 USD") << choice;
    EXPECT_EQ(desk.confirm(other, {{"line 3", "count"}}), "3000 USD");
    EXPECT_EQ(desk.value("Symbol,Shares / CCC,10 / BBB,50"), "unconfirmed 2000 USD");
    EXPECT_EQ(desk.value(own), total);
  }
}

TEST(RowChoices, CashKeepsItsCurrencyAsItsAmountChanges) {
  Desk desk = named_desk();
  EXPECT_EQ(desk.confirm("Symbol,Qty / AAA,1 / CASH,500", {{"line 3", "cash EUR"}}), "500 EUR; 10 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / AAA,1 / CASH,400"), "400 EUR; 10 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / BBB,2 / CASH,400"), "400 EUR; 40 USD");
  desk.file.portfolio = "another";
  EXPECT_THAT(desk.value("Symbol,Qty / AAA,2 / CASH,400"), StartsWith("unconfirmed"));
  EXPECT_THAT(desk.value("Symbol,Qty / BBB,2 / CASH,400"), StartsWith("unconfirmed"));
}

TEST(RowChoices, ThatWereSavedWithNoPortfolioAskAgain) {
  for (const char* saved :
       {"[lines]\n'bbb, <number>' = 'times 100'", "[lines]\n'bbb, <number>' = 'cash EUR'",
        "[[rows]]\nsymbol = 'BBB'\nwording = 'bbb, <number>'\nquantity = '5'\nis = 'minus'"}) {
    Desk desk;
    const Layout layout =
        parse_layout(fmt::format("format = 1\n[[tables]]\ncolumns = [{{header = 'Symbol', is = 'symbol'}}, "
                                 "{{header = 'Qty', is = 'quantity'}}]\n{}",
                                 saved));
    desk.file.layouts.push_back({layout_name(layout), layout});
    EXPECT_EQ(desk.confirm("Symbol,Qty / BBB,5"), "'line 2' is still open") << saved;
    EXPECT_EQ(desk.confirm("Symbol,Qty / BBB,5", {{"line 2", "count"}}), "100 USD") << saved;
  }
}

TEST(RowChoices, CashFollowsItsSideAndItsAccount) {
  Desk desk = named_desk();
  EXPECT_EQ(desk.confirm("Symbol,Side,Qty / AAA,Long,10 / USD,Long,5", {{"line 3", "cash USD"}}), "105 USD");
  const std::string owing = "Symbol,Side,Qty / AAA,Long,10 / USD,Short,5";
  EXPECT_EQ(desk.confirm(owing), "'Side:Short' is still open");
  EXPECT_EQ(desk.confirm(owing, {{"Side:Short", "minus"}, {"line 3", "cash USD"}}), "95 USD");
  EXPECT_EQ(Desk().confirm("Book,Symbol,Qty / Mine,AAA,10 / Mine,USD,5 / Hers,BBB,1 / Hers,USD,7",
                           {{"Book:Mine", "count"}, {"Book:Hers", "skip"}, {"line 3", "cash USD"}}),
            "105 USD");
}

TEST(RowChoices, ARuleForSecuritiesNeitherShrinksNorDropsCash) {
  EXPECT_EQ(Desk().confirm("Symbol,Qty,Market / AAA,1000,X / USD,500,X",
                           {{"Market", "listed"}, {"Market:X", "times 0.01"}, {"line 3", "cash USD"}}),
            "partial 100 USD");
  Desk desk = named_desk();
  const std::string text = "Symbol,Quantity,Broker / AAA,10,Mine / BBB,100,- / Cash USD,500,";
  ASSERT_EQ(desk.confirm(text, {{"Broker", "listed"}, {"Broker:-", "skip"}, {"Broker:Mine", "count"}}),
            "600 USD");
  EXPECT_EQ(desk.value(text + "-"), "600 USD");
  desk.file.portfolio = "another";
  EXPECT_EQ(desk.confirm(text + "-", {{"Broker:-", "skip"}}), "'line 4' is still open");
  EXPECT_EQ(desk.confirm(text + "-", {{"Broker:-", "skip"}, {"line 4", "cash USD"}}), "600 USD");
}

TEST(RowChoices, AFilterLetsNoOtherCashOrBlankRowIn) {
  for (const char* row :
       {"Cash USD,500,,-", "Cash USD,,500,-", "Cash USD,,500,no", "Cash USD,,500,", "CCC,1,100,"}) {
    Desk desk{.file = {.choices = {.only = "Held=x"}}};
    EXPECT_EQ(desk.value(std::string("Symbol,Qty,Value,Held / AAA,10,100,x / BBB,1,20,- / ") + row),
              "unconfirmed 100 USD")
        << row;
  }
  Desk desk{.file = {.choices = {.only = "Account=1001"}}};
  const std::string text = "Account,Symbol,Qty,Value / 1001,AAA,10,100 / 1002,BBB,1,20 / 1001,Cash USD,,5";
  ASSERT_EQ(desk.confirm(text), "105 USD");
  for (const char* row : {" / 1003,CCC,1,100", " / 1003,Cash USD,,7"})
    EXPECT_THAT(desk.value(text + row), StartsWith("unconfirmed")) << row;
}

TEST(RowChoices, CashThatMovesBelowATitleOfShortsIsAQuestion) {
  Desk desk = named_desk();
  EXPECT_EQ(desk.confirm("Symbol,Qty / AAA,10 / USD,5 / Shorts / BBB,1",
                         {{"line 3", "cash USD"}, {"line 4", "minus below"}}),
            "85 USD");
  const std::string moved = "Symbol,Qty / AAA,10 / Shorts / BBB,1 / USD,5";
  EXPECT_EQ(desk.confirm(moved), "'line 5' is still open");
  EXPECT_EQ(desk.confirm(moved, {{"line 5", "owed USD"}}), "75 USD");
}

TEST(RowChoices, PassToNoOtherPortfolioOfTheSameSymbols) {
  Desk desk;
  ASSERT_EQ(desk.confirm("Symbol,Qty / AAA,30 / BBB,5", {{"line 3", "minus"}}), "200 USD");
  const std::string other = "Symbol,Qty / AAA,100 / BBB,5";
  EXPECT_EQ(desk.confirm(other), "'line 3' is still open");
  EXPECT_EQ(desk.confirm(other, {{"line 3", "count"}}), "1100 USD");
  EXPECT_EQ(desk.confirm("Symbol,Qty / AAA,30 / BBB,6", {{"line 3", "count"}}), "420 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / AAA,30 / BBB,5"), "200 USD");
  EXPECT_EQ(desk.confirm("Symbol,Qty / AAA,31 / BBB,5"), "'line 3' is still open");
}

TEST(Evidence, ANearPriceSettlesNoName) {
  Desk desk{.feed = "price currency name"};
  ASSERT_EQ(desk.confirm("Symbol,Name,Qty,Price / KO,Coca-Cola,1,60"), "60 USD");
  EXPECT_EQ(desk.confirm("Symbol,Name,Qty,Price / T,Telus Inc,1,22"), "'line 2' is still open");
  EXPECT_EQ(desk.value("Symbol,Name,Qty,Price / IBM,INTL BUSINESS MACHS,1,100 / DIS,DISNEY WALT CO,1,100 / "
                       "GLE,Societe Generale,1,25"),
            "200 USD; 25 EUR");
}

TEST(Evidence, ANameMayBeSpacedOtherwise) {
  EXPECT_TRUE(are_alike_names("WW GRAINGER INC", "W.W. Grainger, Inc. Common Stock"));
  EXPECT_FALSE(are_alike_names("COTERRA ENERGY INC", "Contura Energy, Inc."));
  EXPECT_FALSE(are_alike_names("AMERICAN AIRLINES GROUP", "Anglo American plc"));
  EXPECT_FALSE(are_alike_names("SHORT TESLA INC", "Tesla, Inc."));
}

TEST(Evidence, ABondMayHaveOnlyItsIssuersName) {
  for (const auto& [key, price, face] :
       {std::tuple("DE0001102481", 52.1, 100000), {"G91703AB7", 55.0, 200000}, {"US037833DW79", 98.5, 550}}) {
    const HoldingsFile file{.sheet = read_holdings(csv::whole_text(fmt::format("{},{}\n", key, face)))};
    Market market(true);
    market.learn(key, {.listed = true, .price = price, .currency = "USD", .name = "Issuer Inc"});
    EXPECT_EQ(settle(file, proposer::propose, market).basis, Basis::kUnconfirmed) << key;
    EXPECT_TRUE(market.wanted().empty());
  }
}

TEST(Evidence, EachCurrencysTotalIsChecked) {
  Desk desk;
  const std::string rows = "Symbol,Qty,Value,Currency / AAA,10,100,USD / EEE,40,200,EUR / ";
  const std::string totals = "Total EUR,,200,EUR / Total USD,,100,USD";
  ASSERT_EQ(desk.confirm(rows + totals, {{"line 4", "total"}, {"line 5", "total"}}), "200 EUR; 100 USD");
  EXPECT_THAT(desk.value(rows + "Total EUR,,200,EUR / Total USD,,180,USD"), StartsWith("partial"));
  const auto total = [](const char* currency, int value) {
    return fmt::format(" / Open Positions,Total,,Stocks,{},,,,,,1,,{},1,", currency, value);
  };
  const std::string euros =
      "Open Positions,Data,Summary,Stocks,EUR,EEE,-,10,1,4,40,5,50,10," + total("EUR", 50) + total("USD", 55);
  const std::string dollars = " / Open Positions,Data,Summary,Stocks,USD,AAA,-,10,1,8,80,10,100,20,";
  const std::string layout = "interactive-brokers-statement";
  EXPECT_EQ(download_total(layout, euros + dollars + total("USD", 100) + total("USD", 155)),
            "100 USD; 50 EUR");
  EXPECT_EQ(download_total(layout, euros + total("EUR", 49)), "partial 50 EUR");
}

TEST(Evidence, AGrandTotalOfTwoCurrenciesIsCheckedAtTheirUsualRate) {
  Desk desk;
  const auto book = [](const std::string& dollars, int total) {
    return fmt::format(
        "Symbol,Qty,Value,Currency / {}EEE,40,200,EUR / Total EUR,,200,EUR / Grand total,,{},USD", dollars,
        total);
  };
  ASSERT_EQ(desk.confirm(book("AAA,30,300,USD / Total USD,,300,USD / ", 520)), "300 USD; 200 EUR");
  EXPECT_EQ(desk.value(book("AAA,300,3000,USD / Total USD,,3000,USD / ", 3220)), "3000 USD; 200 EUR");
  EXPECT_EQ(desk.value(book("", 520)), "partial 200 EUR");
}

TEST(Evidence, CashMayHaveTheSignAndTheDecimalsOfItsOwnCurrency) {
  for (const auto& [code, amount] :
       {std::pair("CNY", "¥100"), {"CLP", "$100"}, {"EGP", "£100"}, {"KWD", "100.000"}}) {
    EXPECT_EQ(Desk().confirm(fmt::format("Symbol,Qty,Value / AAA,1,10.00 / Cash {},,{}", code, amount),
                             {{"line 3", fmt::format("cash {}", code)}}),
              fmt::format("100 {}; 10 USD", code));
  }
}

TEST(RowChoices, PassToNoOtherPortfolioOfTheSamePairs) {
  Desk desk{.file = {.aliases = {{"EUR/USD", "AAA"}, {"GBP/USD", "BBB"}}}};
  ASSERT_EQ(desk.confirm("Symbol,Qty / EUR/USD,30 / GBP/USD,5", {{"line 3", "minus"}}), "200 USD");
  EXPECT_THAT(desk.value("Symbol,Qty / EUR/USD,90 / GBP/USD,5"), StartsWith("unconfirmed"));
}

TEST(RowChoices, AnOverdraftPassesToNoOtherPortfolio) {
  Desk desk;
  ASSERT_EQ(desk.confirm("Symbol,Qty,Value / CCC,9,900 / Kasse,,500", {{"line 3", "owed USD"}}), "400 USD");
  EXPECT_EQ(desk.confirm("Symbol,Qty,Value / AAA,1,10 / Kasse,,700"), "'line 3' is still open");
}

TEST(Evidence, ATitleAboveTheHeaderIsAskedAbout) {
  const std::string text = "Leerverkäufe / Symbol,Qty / AAA,10";
  EXPECT_EQ(Desk().confirm(text), "'line 1' is still open");
  EXPECT_EQ(Desk().confirm(text, {{"line 1", "minus below"}}), "-100 USD");
}

TEST(Evidence, AWordThatEveryRowHasOrThatComesLaterIsAskedAbout) {
  Desk desk;
  const std::string head = "Symbol,Qty,Riktning / AAA,10,";
  EXPECT_EQ(desk.confirm(head + "Blankad"), "'Riktning:Blankad' is still open");
  ASSERT_EQ(desk.confirm(head + "Lång", {{"Riktning:Lång", "count"}}), "100 USD");
  EXPECT_EQ(desk.confirm(head + "Lång / BBB,1,Blankad"), "'Riktning:Blankad' is still open");
}

TEST(Evidence, ATotalOfSeveralCurrenciesIsNeededThoughItCannotBeChecked) {
  Desk desk;
  const std::string rows = "Symbol,Qty,Price,Value / AAA,10,10,100 / JJJ,1,2500,2500";
  ASSERT_EQ(desk.confirm(rows + " / Total,,,117", {{"line 4", "skip"}}), "2500 JPY; 100 USD");
  EXPECT_THAT(desk.value(rows), StartsWith("unconfirmed"));
}

TEST(RowChoices, ThatAValueWouldUndoLeaveTheirLineUnvalued) {
  for (const char* side : {"minus", "skip"}) {
    Desk desk;
    EXPECT_EQ(desk.confirm("Symbol,Side,Qty / AAA,Long,10 / BBB,Short,2",
                           {{"Side:Short", side}, {"line 3", "count"}}),
              "partial 100 USD");
    EXPECT_THAT(desk.last.positions.back().problem, HasSubstr("conflicts"));
  }
}

TEST(Evidence, APriceOrAnAliasSettlesNoMultiplier) {
  for (const char* row : {"BOND29,5000,98", "BOND29,250,98%", "AAA240621C10,5,2.00", "mine,5000,98"}) {
    Desk desk{.file = {.aliases = {{"mine", "BOND29"}}}};
    desk.value(std::string("Symbol,Quantity,Price / ") + row);
    EXPECT_THAT(desk.open(), ElementsAre("line 2")) << row;
  }
}

TEST(Evidence, AnAliasSettlesNoValue) {
  Desk desk{.file = {.aliases = {{"mine", "CCC"}}}};
  EXPECT_EQ(desk.value("Symbol,Quantity,Currency,Price,Value / mine,10,EUR,90,900"), "1000 USD");
  for (const char* row : {"mine,10,EUR,90,9", "mine,10,EUR,360,3600"}) {
    desk.value(std::string("Symbol,Quantity,Currency,Price,Value / ") + row);
    EXPECT_TRUE(desk.last.partial()) << row;
  }
}

TEST(Evidence, AStandardFileThatReadsTwoWaysIsNotComplete) {
  for (const char* text :
       {"Symbol,Quantity,Avg Cost / AAA,1.500,\"9,50\"",
        "Symbol,Price,Quantity,Value / BBB,20,100,2000 / AAA,10,12",
        "Symbol,Quantity,Cost / AAA,1.500,315.000 / BBB,12.000,3.400.000",
        "Symbol,Quantity,Cost / BBB,100,1900 / AAA,12",
        "Symbol,Quantity,Cost / BBB,100 / AAA,1,200 / CCC,10\n", "Symbol,Quantity,Cost / AAA,1,000",
        "Symbol,Quantity,Cost / AAA,1,200,", "Symbol,Quantity,Value / AAA,10,€100"}) {
    Desk desk;
    desk.value(text);
    EXPECT_TRUE(desk.last.partial()) << text;
  }
  EXPECT_EQ(Desk{.feed = "price"}.value("Symbol,Quantity,Price / AAA,1,$10 / JJJ,1,¥2500"), "partial ");
}

TEST(Evidence, AShippedLayoutExcusesNothing) {
  const std::string fund = "AAA,A,-,Equity,100,1,100,10,10,-,-,USD,1,USD,-";
  const std::string query = "U1,USD,1,STK,,AAA,A,1,X,1,,,,20270107,10,10,100,9,90,10,Long,SUMMARY";
  for (const auto& [layout, sound, more] : std::vector<std::array<std::string, 3>>{
           {"fidelity", "2001,IRA,AAA,A,10,$10,,$100,,,,,,,,Cash",
            "2001,IRA,CORE**,HELD IN CASH,,,,,,,,,,,,Cash"},
           {"ishares", fund, "* / BBB,B,-,Equity,100,1,100,5,20,-,-,USD,1,USD,-"},
           {"ishares", fund, "NESN,N,-,Equity,400,1,400,1,400,-,-,USD,0.9,CHF,-"},
           {"ishares", fund, ",iShares Other,-,Equity,100,1,100,5,20,-,-,USD,1,USD,-"},
           {"interactive-brokers-query", query,
            "U1,USD,1,STK,,BBB,B,1,X,1,,,,20270108,5,20,100,9,90,10,Long,SUMMARY"},
           {"interactive-brokers-query", query,
            "U2,USD,1,STK,,BBB,B,1,X,1,,,,20270107,5,20,100,9,90,10,Long,LOT"},
           {"vanguard",
            "1,A,AAA,10,10,100 / Account Number,Trade Date,Settlement Date,Transaction Type,Transaction "
            "Description,"
            "Investment Name,Symbol,Shares,Share Price,Principal Amount,Commission Fees,Net Amount,Accrued "
            "Interest,Account Type",
            "1,B,BBB,5,20,100"}}) {
    EXPECT_EQ(download_total(layout, sound), "100 USD") << sound;
    EXPECT_THAT(download_total(layout, fmt::format("{} / {}", sound, more)),
                testing::ContainsRegex("^(partial|unconfirmed)"))
        << more;
  }
  EXPECT_EQ(download_total("morgan-stanley", "A,Stocks,AAA,1,10,,10,100,90,10"), "unconfirmed 100 USD");
  EXPECT_EQ(download_total("spdr", "OTHER,AAA,1,1,100,-,10,USD"), "unconfirmed 100 USD");
  EXPECT_EQ(download_total("td-direct-investing", "AAA,US,A,5,9,10,45,5000,0,0,100,0,0,0"), "partial ");
}

TEST(Evidence, CashThatIsSplitOrCutIsNotCounted) {
  Desk desk = named_desk();
  const std::string held = "Stock,Holding,Note / AAA,10, / Cash USD,";
  ASSERT_EQ(desk.confirm(held + "500,", {{"Note", "free"}}), "600 USD");
  EXPECT_EQ(desk.value(held + "\"12,500.00\"\n"), "12600 USD");
  for (const char* amount : {"12,500.00,", "$12,500\n", "12"})
    EXPECT_EQ(desk.value(held + amount), "partial 100 USD") << amount;
}

TEST(Evidence, LotsOfOneSymbolSupplyNoRate) {
  Desk desk;
  const std::string head = "Symbol,Quantity,Value (EUR) / EEE,10,50 / ";
  ASSERT_EQ(
      desk.confirm(head + "AAA,10,90 / AAA,5,45", {{"repeats", "add"}, {"Value (EUR)", "converted value"}}),
      "150 USD; 50 EUR");
  EXPECT_EQ(desk.value(head + "AAA,10,360 / AAA,5,180"), "partial 50 EUR");
}

TEST(RowChoices, AnEmptySectionOfShortsNegatesNoLongs) {
  Desk desk;
  ASSERT_EQ(desk.confirm("Symbol,Qty / Short / BBB,1 / Long / AAA,10",
                         {{"line 2", "minus below"}, {"line 4", "skip"}}),
            "80 USD");
  const std::string covered = "Symbol,Qty / Short / Long / AAA,10";
  EXPECT_EQ(desk.value(covered), "unconfirmed 100 USD");
  EXPECT_EQ(desk.confirm(covered, {{"line 3", "skip"}}), "'line 3' is still open");
  EXPECT_EQ(desk.confirm(covered, {{"line 3", "count below"}}), "100 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / Short / CCC,1 / Long / AAA,20"), "100 USD");
}

TEST(RowChoices, ThatOnASubtitleHoldsUnderNoOtherTitle) {
  Desk desk;
  ASSERT_EQ(desk.confirm("Symbol,Qty / Pitkät / AAA,10 / Lyhyet / Osakkeet / BBB,1 / Rahastot / KO,1",
                         {{"line 2", "skip"},
                          {"line 4", "minus below"},
                          {"line 5", "minus below"},
                          {"line 7", "minus below"}}),
            "20 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / Pitkät / CCC,2 / Lyhyet / Osakkeet / BBB,2 / Rahastot / KO,1"),
            "100 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / Pitkät / Osakkeet / AAA,10"), "unconfirmed 100 USD");
  EXPECT_EQ(desk.confirm("Symbol,Qty / Pitkät / AAA,10 / Rahastot / KO,1"), "'line 4' is still open");
}

TEST(RowChoices, ALastTitleIsAskedAboutOnceItHasRows) {
  Desk desk;
  const std::string text = "Symbol,Qty / AAA,10 / Leerverkäufe";
  ASSERT_EQ(desk.confirm(text), "100 USD");
  EXPECT_EQ(desk.confirm(text + " / BBB,1"), "'line 3' is still open");
}

TEST(RowChoices, ThatOnASubtitleHoldsUnderNoOtherTitleWithASum) {
  Desk desk;
  const std::string rows = ",,20 / Funds / BBB,1,20";
  ASSERT_EQ(
      desk.confirm("Symbol,Qty,Value / Short" + rows, {{"line 2", "minus below"}, {"line 3", "minus below"}}),
      "-20 USD");
  EXPECT_EQ(desk.confirm("Symbol,Qty,Value / Long" + rows, {{"line 2", "skip"}}), "'line 3' is still open");
}

TEST(RowChoices, ASubtitleOfLongsEndsNoLaterShorts) {
  Desk desk;
  const std::string text = "Symbol,Qty / Long / AAA,10 / Funds / CCC,1 / Short / BBB,1";
  ASSERT_EQ(desk.confirm(text, {{"line 2", "skip"}, {"line 4", "skip"}, {"line 6", "minus below"}}),
            "180 USD");
  EXPECT_EQ(desk.confirm(text + " / Funds / KO,1"), "'line 8' is still open");
  EXPECT_EQ(desk.confirm(text + " / Funds / KO,1", {{"line 8", "minus below"}}), "120 USD");
}

TEST(RowChoices, ATitleWithASumOrAboveTheHeaderIsHeldToItsPlaceToo) {
  Desk desk;
  ASSERT_EQ(desk.confirm("Symbol,Qty,Value / Long,,100 / AAA,10,100 / Short,,20 / BBB,1,20",
                         {{"line 2", "skip"}, {"line 4", "minus below"}}),
            "80 USD");
  const std::string turned = "Symbol,Qty,Value / Short,,20 / BBB,1,20 / Long,,100 / AAA,10,100";
  desk.value("Symbol,Qty,Value / Short,,20 / BBB,1,20 / Long,,100 / Cash,,5 / AAA,10,100");
  EXPECT_THAT(desk.open(), ElementsAre("line 4", "line 5"));
  EXPECT_EQ(desk.confirm(turned), "'line 4' is still open");
  EXPECT_EQ(desk.confirm(turned, {{"line 4", "count below"}}), "80 USD");
  const std::string rest = " / Osakkeet / Symbol,Qty / AAA,1";
  ASSERT_EQ(desk.confirm("Lyhyet" + rest, {{"line 1", "skip"}, {"line 2", "minus below"}}), "-10 USD");
  EXPECT_EQ(desk.confirm("Pitkät" + rest, {{"line 1", "skip"}}), "'line 2' is still open");
}

TEST(Evidence, CashIsNotCountedInAnotherUnitThanItsAmountHas) {
  Desk desk = named_desk();
  const std::string held = "Symbol,Qty,Value / AAA,1,10 / Cash EUR,,";
  ASSERT_EQ(desk.confirm(held + "€500"), "500 EUR; 10 USD");
  for (const char* amount : {"$540", "500p", "50%"})
    EXPECT_EQ(desk.value(held + amount), "partial 10 USD") << amount;
  EXPECT_EQ(desk.confirm(held + "5k"), "'line 3' is still open");
  EXPECT_EQ(desk.confirm(held + "5k", {{"line 3", "cash EUR"}}), "partial 10 USD");
}

TEST(Evidence, ForeignCashIsNotWorthItsConvertedValue) {
  Desk desk = named_desk();
  const std::string priced = "Symbol,Qty,Price,Value / AAA,1,10,10 / EUR,";
  ASSERT_EQ(desk.confirm(priced + "100,1.1,110", {{"line 3", "cash EUR"}}), "100 EUR; 10 USD");
  EXPECT_EQ(desk.confirm(priced + ",1.1,110", {{"line 3", "cash EUR"}}), "partial 10 USD");
  const std::string based = "Symbol,Qty,Value (base) / AAA,1,10 / JJJ,10,170 / JPY,";
  ASSERT_EQ(desk.confirm(based + "15000,100", {{"line 4", "cash JPY"}, {"Value (base)", "converted value"}}),
            "40000 JPY; 10 USD");
  EXPECT_EQ(desk.confirm(based + ",100", {{"line 4", "cash JPY"}}), "partial 25000 JPY; 10 USD");
}

TEST(RowChoices, ASkippedLineHidesNoLaterHolding) {
  const std::string head = "Symbol,Qty,Price,Value / ";
  for (const auto& [skipped, later] : {std::pair("KO,,,", "KO,#N/A,,"),
                                       {"KO,-,60,-", "KO,,60,600"},
                                       {"Cash,,,", "Cash,,,#REF!"},
                                       {"Girokonto,,,500", "Girokonto,,,900"}}) {
    Desk desk = named_desk();
    ASSERT_EQ(desk.confirm(head + "AAA,1,10,10 / " + skipped, {{"line 3", "skip"}}), "10 USD");
    EXPECT_EQ(desk.value(head + "AAA,2,10,20 / " + skipped), "20 USD");
    if (std::string_view(skipped).starts_with("Girokonto")) desk.file.portfolio = "another";
    EXPECT_EQ(desk.confirm(head + "BBB,1,20,20 / " + later), "'line 3' is still open") << later;
  }
}

TEST(Evidence, ASavedDecimalPointYieldsToAFilesCommas) {
  Desk desk;
  ASSERT_EQ(desk.confirm("Symbol,Qty,Paid / AAA,1.5,9.50"), "15 USD");
  EXPECT_EQ(desk.value(R"(Symbol,Qty,Paid / AAA,1.500,"9,50")"), "unconfirmed 15000 USD");
}

TEST(RowChoices, DollarsPassToNoOtherCountry) {
  Desk desk = named_desk();
  const std::string head = "Symbol,Qty,Value / ";
  ASSERT_EQ(desk.confirm(head + "AAA,10,$100 / Cash,,$500"), "600 USD");
  EXPECT_EQ(desk.value(head + "BBB,10,$200 / Cash,,$500"), "700 USD");
  EXPECT_EQ(desk.value(head + "AAA,10,$100 / Cash,,HK$500"), "partial 100 USD");
  desk.file.portfolio = "another";
  for (const char* rows : {"BHP,10,$400 / Cash,,$500", "AAA,10,$100 / Cash,,HK$500"})
    EXPECT_THAT(desk.value(head + rows), StartsWith("unconfirmed")) << rows;
}

TEST(RowChoices, TwoFactorsConflict) {
  EXPECT_EQ(
      Desk().confirm("Symbol,Qty,Type / AAA,10,Stock / AAA240621C10,2,Option", {{"Type", "listed"},
                                                                                {"Type:Stock", "count"},
                                                                                {"Type:Option", "times 100"},
                                                                                {"line 2", "count"},
                                                                                {"line 3", "times 100"}}),
      "partial 100 USD");
}

TEST(Evidence, ABondOfAnyFaceIsAskedAbout) {
  Desk desk;
  desk.value("ISIN,Name,Quantity,Price / DE0001102580,Bund 2% 2032,500,92");
  EXPECT_THAT(desk.open(), ElementsAre("line 2"));
  for (const char* text : {"ISIN,Quantity,Price / DE0001102580,500,92", "459200KC4,2550"})
    EXPECT_THAT(desk.value(text), StartsWith("unconfirmed")) << text;
  EXPECT_EQ(desk.value("ISIN,Quantity,Value / DE0007000001,500,50000"), "50000 EUR");
}

TEST(Evidence, NoTotalIsCompleteBeforeTheNameThatCouldShowABond) {
  Desk desk{.feed = "price currency name", .names_have_aired = false};
  EXPECT_EQ(desk.value("BOND29,750"), "unconfirmed 73500 USD");
  EXPECT_EQ(desk.value("CCC,750"), "75000 USD");
}

TEST(Evidence, AStatementNeedsItsTotal) {
  const std::string layout = "interactive-brokers-statement";
  const std::string row = "Open Positions,Data,Summary,Stocks,USD,AAA,-,10,1,8,80,10,100,20,";
  EXPECT_EQ(download_total(layout, row), "unconfirmed 100 USD");
  const std::string total = " / Open Positions,Total,,Stocks,USD,,,,,,80,,";
  EXPECT_EQ(download_total(layout, row + total + "900,20,"), "partial 100 USD");
  EXPECT_EQ(
      download_total(layout, row + total + "100,20, / Open Positions,Total,,Stocks,EUR,,,,,,72,,90,18,"),
      "100 USD");
  EXPECT_EQ(download_total(layout, row + total + "100,20," + total + "900,20,"), "partial 100 USD");
}

TEST(Evidence, CashOnANarrowLineMayStandBeforeItsColumn) {
  const std::string rows =
      "2001,IRA,AAA,A,10,$10,,$100,,,,,,,,Cash / 2001,IRA,Pending Activity,,,,-$30.00,,,,,";
  EXPECT_EQ(download_total("fidelity", rows), "70 USD");
  EXPECT_EQ(download_total("fidelity", rows + ",,,,"), "partial 100 USD");
}

TEST(Evidence, CashThatReadsTwoWaysIsAQuestion) {
  Desk desk = named_desk();
  const std::string head = "Symbol\tQty\tValue / EEE\t1\t5 / Cash EUR\t\t";
  ASSERT_EQ(desk.confirm(head + "500"), "505 EUR");
  EXPECT_EQ(desk.value(head + "12.500"), "unconfirmed 12505 EUR");
  const std::string bare = "Symbol,Qty,Value / EEE,1,5 / Cash EUR,,12.500";
  EXPECT_EQ(desk.confirm(bare), "'decimal mark' is still open");
  EXPECT_EQ(desk.value("Symbol,Qty,Value / EEE,1,5.00 / Cash EUR,,12.500"), "partial 5 EUR");
  EXPECT_EQ(desk.confirm(bare, {{"decimal mark", ","}}), "12505 EUR");
}

TEST(Evidence, TwoCurrenciesBearOutAnUnnamedBase) {
  Desk desk;
  const std::string head = "Symbol,Qty,Price,Value (base) / AAA,10,10,8500 / ";
  EXPECT_EQ(desk.confirm(head + "EEE,10,5,4600", {{"Value (base)", "converted value"}}), "100 USD; 50 EUR");
  EXPECT_EQ(desk.value(head), "100 USD");
  EXPECT_EQ(Desk{.feed = "price"}.confirm(head + "BBB,10,20,17000", {{"Value (base)", "converted value"}}),
            "300");
  EXPECT_THAT(desk.value(head + "EEE,10,5,18400"), StartsWith("partial"));
}

TEST(Evidence, AnUnnamedBaseHidesNoMultiplier) {
  Desk desk;
  const std::string head = "Symbol,Qty,Price,Value (base) / ";
  ASSERT_EQ(desk.confirm(head + "AAA,10,10,78 / EEE,10,5,43", {{"Value (base)", "converted value"}}),
            "100 USD; 50 EUR");
  EXPECT_EQ(desk.value(head + "AAA,10,10,80 / EEE,10,5,44"), "100 USD; 50 EUR");
  for (const char* rows : {"AAA,10,10,7800 / EEE,10,5,4300", "AAA,10,10,7800 / BBB,5,20,7800",
                           "AAA,10,10,78 / EEE,10,5,4300 / SAP,1,200,17200"}) {
    desk.value(head + rows);
    EXPECT_TRUE(desk.last.partial()) << rows;
  }
}

TEST(RowChoices, ASubtitleOfShortsNegatesNoLaterLongs) {
  Desk desk;
  ASSERT_EQ(desk.confirm("Symbol,Qty / Long / AAA,10 / Short / Equities / BBB,1",
                         {{"line 2", "skip"}, {"line 4", "minus below"}, {"line 5", "skip"}}),
            "80 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / Long / Equities / AAA,10"), "100 USD");
}

TEST(Evidence, ThePriceOfCashIsNotItsAmount) {
  Desk desk = named_desk();
  const std::string cut = "Symbol,Qty,Price,Day Change,Value / AAA,10,$10,$2,$100 / Cash,,$1.00,$1.25,";
  ASSERT_EQ(desk.confirm(cut + "$500", {{"Day Change", "free"}}), "600 USD");
  EXPECT_EQ(desk.value(cut), "partial 100 USD");
  for (const char* end : {",", "\n", ",,\n"})
    EXPECT_EQ(desk.value(cut.substr(0, cut.rfind(",$")) + end), "partial 100 USD") << end;
}

TEST(Evidence, SplitCashOfAnySpellingIsNotCounted) {
  Desk desk = named_desk();
  const std::string held = "Symbol,Qty,Value / EEE,1,5 / Cash EUR,,";
  ASSERT_EQ(desk.confirm(held + "500\n"), "505 EUR");
  for (const char* amount : {"12,500€", "12,500-", "1,25,000", "1.200,50", "12,50", "(12,500)", "1 200,50"})
    EXPECT_THAT(desk.value(held + amount + "\n"), testing::ContainsRegex("^(partial|unconfirmed) 5 EUR"))
        << amount;
  EXPECT_EQ(desk.confirm("Symbol,Qty,Value / EEE,1,5 / Cash EUR,300,500\n", {{"line 3", "cash EUR"}}),
            "partial 5 EUR");
}

TEST(Evidence, TheEndOfAWordNamesNoDollar) {
  EXPECT_EQ(Desk().confirm("Symbol,Qty,Value / AAA,10,$100 / Cash IRA$,,$500"), "600 USD");
  EXPECT_THAT(Desk().confirm("Symbol,Qty,Value / AAA,10,$100 / Cash A$,,$500"), HasSubstr("500 AUD"));
}

TEST(Evidence, QuotedCashNeedsNoLastLineBreak) {
  Desk desk;
  const std::string text = R"(Symbol,Qty,Price,Value / AAA,10,10,100 / Cash USD,"1,500.00")";
  ASSERT_EQ(desk.confirm(text + "\n"), "1600 USD");
  EXPECT_EQ(desk.value(text), "1600 USD");
}

TEST(Evidence, AnAccountWithPointsShowsNoDecimalComma) {
  EXPECT_EQ(Desk().value("Symbol,Quantity,Account / AAA,1.125,123.456.789"), "unconfirmed 11.25 USD");
  EXPECT_EQ(Desk().value("Symbol,Quantity,Cost / AAA,1.500,15.000 / BBB,120.000,2.400.000"),
            "unconfirmed 2415000 USD");
}

TEST(Evidence, AKeyThatCannotBeReadIsNotRespelled) {
  for (const KeyStatus status : {KeyStatus::kNotEntitled, KeyStatus::kNotHeard}) {
    const Desk desk{.file = {.sheet = read_holdings(csv::whole_text("O:AAA,10\n"))}};
    Market market;
    Portfolio portfolio;
    do {
      Answer answer = desk.answer_for({market.wanted().begin(), market.wanted().end()});
      for (Record& record : answer.records) {
        if (record.key == "O:AAA") record.status = status;
      }
      learn_quotes(market, desk.rules(), answer);
      portfolio = settle(desk.file, proposer::propose, market);
    } while (!market.wanted().empty());
    EXPECT_EQ(portfolio.holdings.at(0).key, "O:AAA");
  }
}

}  // namespace
}  // namespace kestrel::valuation
