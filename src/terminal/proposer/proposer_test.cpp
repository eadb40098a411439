// From a first try, through the owner's choices, to tomorrow's file.
#include <gmock/gmock.h>

#include "terminal/proposer/test_desk.h"
#include "terminal/proposer/words.h"

namespace kestrel::valuation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

TEST(Words, AreCapped) {
  std::ptrdiff_t words = 0;
  for (const proposer::Words& list : proposer::kAllWords) words += std::ranges::count(list.entries, ' ') + 1;
  EXPECT_LE(words, 190);
  EXPECT_LE(std::ranges::count(proposer::kWarningWords.entries, ' ') + 1, 45);
}

TEST(StandardFormat, NeedsNoStepHoweverItIsSaved) {
  for (const char* text :
       {"AAA,10 / BBB,5", "Symbol,Quantity / AAA,10 / BBB,5", "TICKER;qty\r\n;\r\nAAA;10,0\r\nBBB;5\r\n",
        "shares\tsymbol\tAvg Cost / 10\tAAA\t8 /  / 5\tBBB\t",
        "Key|Units|Price|Value / AAA|10|10|100 / BBB|5|21|105"})
    EXPECT_EQ(Desk().value(text), "200 USD") << text;
}

TEST(StandardFormat, HasNoOtherLineColumnOrRepeat) {
  for (const char* text : {"Main book / Symbol,Quantity / AAA,10", "Symbol,Quantity,Note / AAA,10,",
                           "AAA,4 / AAA,6", "AAA,10 / Cash,0", "AAA,10,9", "Symbol,Quantity / AAA,10 / End"})
    EXPECT_EQ(Desk().value(text), "unconfirmed 100 USD") << text;
}

TEST(Confirming, AnOrdinaryFileTakesOneStepAndTomorrowsNone) {
  Desk desk;
  const std::string today =
      "EOD Positions 2027-01-07 / Main book / Papier,Antal,Sector,Gain / AAA,10,Tech,4.5 / BBB,5,Food,1";
  EXPECT_EQ(desk.value(today), "unconfirmed 200 USD");
  EXPECT_THAT(desk.open(), ElementsAre("Sector", "line 1", "line 2"));
  EXPECT_EQ(desk.confirm(today, {{"Sector", "listed"},
                                 {"Sector:Tech", "count"},
                                 {"Sector:Food", "count"},
                                 {"line 1", "skip"},
                                 {"line 2", "skip"}}),
            "200 USD");
  EXPECT_EQ(
      desk.value(
          "eod positions 2027-01-08\r\nMAIN BOOK\r\n\r\nPAPIER;ANTAL;SECTOR;GAIN\r\nCCC;1,5;tech;-3\r\n"),
      "150 USD");
  // The first line may have been the title of an empty section.
  EXPECT_EQ(desk.confirm("EOD Positions 2027-01-08 / Papier,Antal,Sector,Gain / AAA,10,Tech,1"),
            "'line 1' is still open");
  EXPECT_EQ(desk.value("Papier,Antal,Sector,Gain / AAA,10,Sold,1"), "unconfirmed 100 USD");
  EXPECT_THAT(desk.last.portfolio->assumed,
              ElementsAre("Line 2: 'Sold' is new under 'Sector'.", HasSubstr("'Sold'")));
}

TEST(Confirming, NeedsTheCodeOfThisReading) {
  Desk desk;
  desk.value("Title / Symbol,Qty / AAA,1", {{"line 1", "skip"}});
  const std::string code = desk.last.portfolio->code;
  EXPECT_EQ(obstacle_to_confirming(*desk.last.portfolio, code), "");
  desk.value("Other title / Symbol,Qty / AAA,1");
  EXPECT_THAT(obstacle_to_confirming(*desk.last.portfolio, code), HasSubstr("another reading"));
}

TEST(Confirming, AShortIsNeverTakenWithoutAChoice) {
  Desk desk;
  const std::string text = "Symbol,Qty,Pos Dir / AAA,30,Long / BBB,5,Short";
  EXPECT_EQ(desk.value(text), "unconfirmed 200 USD");
  EXPECT_EQ(desk.confirm(text), "'Pos Dir:Short' is still open");
  EXPECT_EQ(desk.confirm(text, {{"Pos Dir:Short", "minus"}}), "200 USD");
  EXPECT_EQ(desk.value("Symbol,Qty,Pos Dir / AAA,1,SHORT / BBB,1,Short"), "-30 USD");
  EXPECT_EQ(desk.value("Symbol,Qty,Pos Dir / AAA,1,SHORT / BBB,-1,Short"), "unconfirmed -30 USD");
}

TEST(Confirming, UnknownWordsAreNeverCountedWithoutAChoice) {
  Desk desk;
  const std::string sides = "Symbol,Qty,Riktning / AAA,30,Lång / BBB,5,Blankad";
  EXPECT_EQ(desk.confirm(sides), "'Riktning' is still open");
  desk.value(sides, {{"Riktning", "listed"}});
  EXPECT_THAT(desk.open(), ElementsAre("Riktning:Lång", "Riktning:Blankad"));
  EXPECT_EQ(desk.confirm("Symbol,Qty,Status / AAA,1,Sold / BBB,1,Gifted", {{"Status:Sold", "skip"}}),
            "'Status:Gifted' is still open");
  EXPECT_EQ(desk.confirm("Symbol,Qty,Stan / AAA,30, / BBB,5,sprzedane"), "'Stan' is still open");
  EXPECT_EQ(desk.confirm("Symbol,Qty,Myyty / AAA,30,4 / BBB,5,0"), "'Myyty' is still open");
  EXPECT_EQ(desk.confirm("Symbol,Qty,Memo / AAA,1,gift / BBB,1,", {{"Memo", "free"}}), "30 USD");
  EXPECT_EQ(desk.value("Symbol,Qty,Memo / AAA,1,gift / CCC,1,new today"), "110 USD");
}

TEST(Confirming, CashOfTwoDaysHasAChoiceForEach) {
  Desk desk = named_desk();
  const std::string header = "Symbol,Qty,Value,Date / AAA,10,100, / ";
  EXPECT_EQ(desk.confirm(header + "Cash,,90,2027-01-06 / Cash,,70,2027-01-07",
                         {{"line 3", "skip"}, {"line 4", "cash USD"}}),
            "170 USD");
  EXPECT_EQ(desk.value(header + "Cash,,70,2027-01-07 / Cash,,50,2027-01-08"), "150 USD");
  EXPECT_THAT(desk.value(header + "Cash,,50,2027-01-08"), StartsWith("unconfirmed"));
}

TEST(Confirming, AColumnCanBeSubtractedOrLeftOut) {
  Desk desk;
  const std::string trades = "Symbol,Buy Qty,Sell Qty / AAA,10,4 / BBB,,1";
  EXPECT_EQ(desk.value(trades), "unconfirmed 40 USD");
  EXPECT_THAT(desk.open(), ElementsAre("Buy Qty", "Sell Qty"));
  EXPECT_EQ(desk.confirm(trades, {{"Buy Qty", "quantity"}, {"Sell Qty", "subtract"}}), "40 USD");
  const std::string dated = "Symbol,Trade Date Quantity,Settled Quantity / AAA,10,4";
  desk.value(dated);
  EXPECT_THAT(desk.open(), ElementsAre("Trade Date Quantity", "Settled Quantity"));
  EXPECT_EQ(desk.confirm(dated, {{"Trade Date Quantity", "quantity"}, {"Settled Quantity", "free"}}),
            "100 USD");
}

TEST(Confirming, ASecondQuantityThatWasEqualOrZeroAsksOnceItDiffers) {
  Desk desk;
  EXPECT_EQ(desk.confirm("Symbol,Qty,Settled Qty,Lent Qty / AAA,10,10,0"), "100 USD");
  EXPECT_EQ(desk.value("Symbol,Qty,Settled Qty,Lent Qty / AAA,7,7,0"), "70 USD");
  EXPECT_THAT(desk.value("Symbol,Qty,Settled Qty,Lent Qty / AAA,7,3,0"), StartsWith("unconfirmed"));
  EXPECT_THAT(desk.value("Symbol,Qty,Settled Qty,Lent Qty / AAA,7,7,2"), StartsWith("unconfirmed"));
  EXPECT_EQ(desk.confirm("Symbol,Qty,Settled Qty,Lent Qty / AAA,7,3,0", {{"Settled Qty:3", "count"}}),
            "70 USD");
  EXPECT_THAT(desk.value("Symbol,Qty,Settled Qty,Lent Qty / AAA,7,4,0"), StartsWith("unconfirmed"));
}

TEST(Confirming, ATrailerMayCountTheRows) {
  Desk desk;
  EXPECT_EQ(desk.value("AAA,10 / BBB,5 / CCC,1 / TRAILER,3"), "partial 300 USD");
  EXPECT_EQ(desk.confirm("AAA,10 / BBB,5 / CCC,1 / TRAILER,3", {{"line 4", "total"}}), "300 USD");
  EXPECT_EQ(desk.value("AAA,10 / BBB,5 / TRAILER,2"), "200 USD");
  EXPECT_EQ(desk.value("AAA,10 / BBB,5 / TRAILER,3"), "partial 200 USD");
}

TEST(Confirming, AFileThatLacksItsTotalAsksAgain) {
  Desk desk;
  EXPECT_EQ(desk.confirm("Symbol,Qty,Worth / AAA,10,100 / BBB,5,100 / Total,,200"), "200 USD");
  EXPECT_EQ(desk.value("Symbol,Qty,Worth / AAA,10,100"), "unconfirmed 100 USD");
  EXPECT_EQ(desk.confirm("Symbol,Qty,Value / AAA,10,100 / BBB,5,100 / Total,,200"), "200 USD");
  EXPECT_EQ(desk.value("Symbol,Qty,Value / AAA,10,100"), "unconfirmed 100 USD");
  EXPECT_EQ(desk.confirm("Symbol,Qty,Value / AAA,10,100"), "100 USD");
}

TEST(Confirming, ATotalAboveTheLastRowCountsAsMissing) {
  Desk desk;
  const std::string text = "Symbol,Qty,Worth / AAA,10,100 / Total,,100";
  ASSERT_EQ(desk.confirm(text), "100 USD");
  EXPECT_EQ(desk.value(text + " / BBB,1,20"), "unconfirmed 120 USD");
  EXPECT_THAT(desk.last.portfolio->assumed, testing::Contains(HasSubstr("is missing")));
}

TEST(Confirming, ATitleCanMakeShortsOrLeaveRowsOut) {
  Desk desk;
  const std::string text = "Symbol,Qty / Lyhyet / BBB,5 / Myydyt / CCC,1 / Pitkät / AAA,30";
  desk.value(text);
  EXPECT_THAT(desk.open(), ElementsAre("line 2", "line 4", "line 6"));
  EXPECT_EQ(desk.confirm(text, {{"line 2", "minus below"}, {"line 4", "skip below"}, {"line 6", "skip"}}),
            "200 USD");
}

TEST(Confirming, AChoiceOnOneRowPassesToNoOther) {
  Desk desk;
  EXPECT_EQ(desk.confirm("Symbol,Qty / AAA,30 / BBB,5", {{"line 3", "minus"}}), "200 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / AAA,20 / BBB,5"), "unconfirmed 300 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / AAA,30 / BBB,6"), "unconfirmed 420 USD");
  EXPECT_THAT(desk.open(), ElementsAre("line 3"));
  EXPECT_EQ(desk.value("Symbol,Qty / CCC,1"), "100 USD");
}

TEST(Confirming, ALayoutWithNoHeaderServesOnlyItsOwnSymbols) {
  Desk desk;
  EXPECT_EQ(desk.confirm("AAA,10,9.5 / BBB,5,18.5", {{"column 2", "quantity"}}), "200 USD");
  EXPECT_EQ(desk.value("AAA,20,9.5 / BBB,5,18.5"), "300 USD");
  EXPECT_THAT(desk.value("KO,55.5,10 / IBM,90.5,5"), StartsWith("unconfirmed"));
}

TEST(Confirming, AWrongChoiceCanBeChanged) {
  Desk desk;
  const std::string text = "Symbol,Qty,Side / AAA,30,L / BBB,5,S";
  EXPECT_EQ(desk.confirm(text, {{"Side:L", "count"}, {"Side:S", "count"}}), "400 USD");
  EXPECT_EQ(desk.confirm(text, {{"Side:S", "minus"}}), "200 USD");
  EXPECT_EQ(desk.value(text), "200 USD");
}

TEST(Confirming, TwoLayoutsThatDisagreeLeaveItUnconfirmedUntilOneOverrules) {
  Desk desk;
  Desk firm;
  const std::string text = "Symbol,Qty,Book / AAA,30,Main / BBB,5,Hedge";
  desk.confirm(text, {{"Book:Main", "count"}, {"Book:Hedge", "minus"}});
  firm.confirm(text, {{"Book", "free"}});
  desk.file.layouts.push_back({"firm", firm.file.layouts.at(0).layout});
  EXPECT_THAT(desk.value(text), StartsWith("unconfirmed"));
  EXPECT_THAT(desk.value(text + " / KO,0,Main"), StartsWith("unconfirmed"));
  EXPECT_EQ(desk.confirm(text), "200 USD");
}

TEST(Confirming, ANumberThatEitherMarkExplainsIsAskedAbout) {
  Desk desk = named_desk();
  EXPECT_EQ(desk.confirm("AAA,\"1,234\""), "'decimal mark' is still open");
  EXPECT_EQ(desk.confirm("Symbol;Qty / AAA;1.234", {{"decimal mark", ","}}), "12340 USD");
  EXPECT_EQ(desk.value("Symbol;Qty / AAA;2.000"), "20000 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / AAA,2.000"), "unconfirmed 20 USD");
  EXPECT_EQ(desk.value("Symbol,Qty,Avg Cost / AAA,2.000,9.50"), "20 USD");
  EXPECT_EQ(desk.value("Symbol,Qty,Price,Value / AAPL,1.125,200,225"), "225 USD");
  EXPECT_THAT(desk.value("Symbol,Qty / AAA,\"2,000\""), StartsWith("unconfirmed"));
  // A mark is shared with the files of a broker's headers, but the standard ones are everybody's.
  ASSERT_EQ(desk.confirm("Instr;Pos / AAA;1.234", {{"decimal mark", ","}}), "12340 USD");
  desk.file.portfolio = "";
  EXPECT_EQ(desk.value("Instr;Pos / AAA;2.000"), "20000 USD");
  EXPECT_EQ(desk.confirm("Symbol;Qty / AAA;2.000"), "'decimal mark' is still open");
}

TEST(Aliases, NearMatchesAreOfferedAndAChosenOneIsKept) {
  Desk desk = named_desk();
  const std::string text = "Symbol,Qty / aapl,1 / BBB/WS,5 / MSFT US Equity,1 / AAA,0";
  EXPECT_EQ(desk.value(text), "partial 0 USD");
  Answers answers;
  for (const Question& question : desk.questions()) {
    if (question.kind == Question::Kind::kAlias) answers[question.id] = question.choices.at(0);
  }
  EXPECT_EQ(answers,
            (Answers{{"alias aapl", "AAPL"}, {"alias BBB/WS", "BBB.WS"}, {"alias MSFT US Equity", "MSFT"}}));
  EXPECT_EQ(desk.confirm(text, answers), "610 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / aapl,2"), "400 USD");
}

TEST(Aliases, AFileThatSpellsEverySymbolOtherwiseTakesOneChoice) {
  Desk desk;
  const std::string text = "Ticker,Shares / AAPL US Equity,1 / NYSE:KO,1 / Microsoft (MSFT),1";
  EXPECT_EQ(desk.value(text), "unconfirmed 660 USD");
  EXPECT_THAT(desk.open(), ElementsAre("spelling"));
  EXPECT_EQ(desk.value(text, {{"spelling", "as written"}}), "partial ");
  EXPECT_EQ(desk.confirm(text, {{"spelling", "near matches"}}), "660 USD");
}

TEST(Aliases, MakeAHoldingOfWhatWasTakenForATotal) {
  Desk desk;
  const std::string text = "Symbol,Qty / AAA,1 / BBB,1 / mine,2";
  desk.value(text);
  EXPECT_THAT(desk.open(), ElementsAre("line 4"));
  EXPECT_EQ(desk.questions().back().id, "alias mine");
  EXPECT_EQ(desk.confirm(text, {{"line 4", "total"}}), "30 USD");
  EXPECT_EQ(desk.confirm(text, {{"alias mine", "CCC"}}), "230 USD");
}

TEST(Guesses, NeedNoKnownHeader) {
  for (const char* text :
       {"#,Papier,Meine / 1,AAA,10 / 2,BBB,5", "Symbol,Long,Short / AAA,30, / BBB,,5", "10,AAA / 5,BBB",
        "Symbol,Qty / AAA.US,10 / BBB.US,5",
        "Τίτλος;Τεμάχια;Τιμή;Αξία / AAA;10;9,90;99,00 / BBB;5;20,20;101,00 / Σύνολο;;;200,00"}) {
    Desk desk;
    EXPECT_EQ(desk.value(text), "unconfirmed 200 USD") << text;
    EXPECT_EQ(desk.last.unvalued, 0) << text;
  }
}

TEST(Aliases, ByNameTellApartCompaniesThatShareATicker) {
  Desk desk;
  const std::string text = "Ticker,Name,Shares / AAA,Bank,1 / AAA,Drugs,2";
  EXPECT_EQ(desk.confirm(text, {{"repeats", "add"}}), "'line 3' is still open");
  desk.file.aliases = {{"Drugs", "BBB"}};
  EXPECT_EQ(desk.confirm(text), "50 USD");
}

TEST(Aliases, ACurrencysCodeIsNotTakenForAKey) {
  Desk desk;
  desk.file.aliases = {{"Money", "USD"}};
  EXPECT_EQ(desk.value("AAA,10 / Money,50"), "partial 100 USD");
  EXPECT_THAT(desk.last.positions[1].problem, HasSubstr("cash:USD or key:USD"));
  desk.file.aliases = {{"Money", "cash:USD"}};
  EXPECT_EQ(desk.value("AAA,10 / Money,50"), "150 USD");
}

TEST(Names, ANewOneIsUnconfirmedUntilTheFeedsBearsItOut) {
  Desk desk{.feed = "price currency name"};
  EXPECT_EQ(desk.confirm("Symbol,Name,Qty / KO,Coca-Cola Co,1"), "60 USD");
  desk.names_have_aired = false;
  EXPECT_EQ(desk.value("Symbol,Name,Qty / KO,Coca-Cola Co,2"), "unconfirmed 120 USD");
  EXPECT_EQ(desk.value("Symbol,Name,Qty / AAPL,Apple Inc,1"), "unconfirmed 200 USD");
  EXPECT_THAT(desk.confirm("Symbol,Name,Qty / T,Tesco PLC,1"), HasSubstr("have not aired"));
  desk.names_have_aired = true;
  EXPECT_EQ(desk.value("Symbol,Name,Qty / AAPL,Apple Inc,1"), "200 USD");
  EXPECT_EQ(desk.confirm("Symbol,Name,Qty / T,Tesco PLC,1"), "'line 2' is still open");
}

TEST(Checks, TakeALineOutOfAConfirmedTotal) {
  const std::string header = "Symbol,Qty,Price,Value,Currency,Note / AAA,10,10,100,USD,x / ";
  for (const char* row : {"BBB,5,200,1000,USD,x", "BBB,5,20,10000,USD,x", "BBB,5,20,-100,USD,x",
                          "BBB,5,20,100,CAD,x", "BBB,5"}) {
    Desk desk;
    ASSERT_EQ(desk.confirm(header + "BBB,5,20,100,USD,x", {{"Note", "free"}}), "200 USD");
    EXPECT_EQ(desk.value(header + row), "partial 100 USD") << row;
  }
}

TEST(Confirming, LeavesLaterTrapsOfAKnownKindInDoubt) {
  for (const auto& [first, later] :
       {std::pair("Symbol,Qty / AAA,4 / AAA,7", "Symbol,Qty / AAA,10 / AAA,4 / AAA,6"),
        {"Symbol,Qty,Filled / BBB,10,10", "Symbol,Qty,Filled / BBB,10,4"},
        {"Symbol,Qty,Utfört / BBB,10,10", "Symbol,Qty,Utfört / BBB,10,4"},
        {"Symbol,Qty,Mine / BBB,10,100%", "Symbol,Qty,Mine / BBB,10,50%"},
        {"Symbol,Qty,Note,Price / BBB,10,,", "Symbol,Qty,Note,Price / BBB,10,,98"},
        {"Symbol,Name,Qty,Price / BBB,Beta,5,20", "Symbol,Name,Qty,Price / BBB,Beta (myyty),5,20"},
        {"Symbol,Qty,Value / AAA,1,10 / Total,,10", "Symbol,Qty,Value / AAA,1,10 / Total,,10 / BBB,1,20"},
        {"Symbol,Qty,Value / AAA,1,10 / Summary / Total,,10",
         "Symbol,Qty,Value / AAA,1,10 / Summary / Total,,10 / BBB,1,20"},
        {"Symbol,Qty,Vested / AAA,10,2020-01-02", "Symbol,Qty,Vested / AAA,10,2099-01-02"},
        {"Symbol,Qty,Value / AAA,1,10 / USD,5,5", "Symbol,Qty,Value / AAA,1,10 / USD,-5,5"}}) {
    Desk desk = named_desk();
    desk.value(first);
    Answers guesses;
    for (const Question& question : desk.questions()) {
      if (question.blocks()) guesses[question.id] = question.assumed;
    }
    desk.confirm(first, guesses);
    ASSERT_FALSE(desk.last.partial()) << first;
    desk.value(later);
    EXPECT_TRUE(desk.last.partial()) << later;
  }
}

TEST(Confirming, CashUnderOtherWordsIsNotTakenForTheFundOfItsCode) {
  Desk desk = named_desk();
  EXPECT_EQ(desk.confirm("Symbol,Name,Qty / AAA,,1 / USD,Cash,5"), "15 USD");
  EXPECT_EQ(desk.value("Symbol,Name,Qty / AAA,,1 / USD,,5"), "unconfirmed 15 USD");
}

TEST(Checks, NoticeAListThatWasPastedTwice) {
  Desk desk;
  EXPECT_EQ(desk.confirm("Symbol,Qty / AAA,4 / AAA,6", {{"repeats", "add"}}), "100 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / AAA,10 / BBB,5 / AAA,10 / BBB,5"), "partial 200 USD");
}

TEST(Checks, ValuesInAnotherCurrencyBlameNoMultiplier) {
  EXPECT_EQ(
      Desk().confirm("Ticker,Shares,Current Price,Current Value / AAA,10,10.00,73.00 / BBB,10,20.00,146.00"),
      "300 USD");
}

TEST(Checks, NoRateOfExchangeExplainsABondInPercent) {
  EXPECT_EQ(Desk().value("Symbol,Qty,Price,Value / EEE,10,5,50 / BOND29,5000,98,4500"), "partial 50 EUR");
  for (const std::string value : {"4900", "33"})
    EXPECT_EQ(Desk().value("Symbol,Qty,Price,Value / AAA,10,10,100 / JGB30,5000,98," + value),
              "partial 100 USD");
  EXPECT_EQ(Desk().value("Symbol,Qty,Price,Value / AAA,10,10,100 / JGB30,5000,98,4900 / JGB30,1000,98,980"),
            "unconfirmed 100 USD");
  EXPECT_EQ(Desk().value("Symbol,Qty,Price,Value / AAA,10,10,100 / JJJ,10,2500,170"),
            "unconfirmed 25000 JPY; 100 USD");
  EXPECT_EQ(
      Desk().value("Symbol,Qty,Price,Value (USD) / AAA,10,10,100 / JGB30,5000,98,4900 / JJJ,10,2500,250"),
      "unconfirmed 100 USD");
}

TEST(Checks, AFilesCurrencyNeverSuppliesTheFeeds) {
  Desk desk{.feed = "price"};
  EXPECT_EQ(desk.value("Symbol,Qty,Currency / SHEL,10,GBP"), "250");
  EXPECT_EQ(desk.value("Symbol,Qty,Currency / SHEL,10,GBP / AAA,1,USD"), "partial ");
}

TEST(Checks, APriceThatFallsWhileItIsWatchedStaysInTheTotal) {
  const HoldingsFile file{.sheet = read_holdings(csv::whole_text("Symbol,Qty,Price\nAAA,10,10\n"))};
  Market market;
  market.learn("AAA", {true, 10, "USD", Amount::parse("1")});
  EXPECT_FALSE(market.learn("AAA", {true, 4, "USD", Amount::parse("1")}));
  const Portfolio portfolio = settle(file, proposer::propose, market);
  EXPECT_EQ(portfolio.basis, Basis::kStandard);
  EXPECT_EQ(portfolio.holdings.at(0).doubt, "");
}

TEST(Checks, ANameThatChangesWhileItIsWatchedIsCheckedAgain) {
  const HoldingsFile file{
      .sheet = read_holdings(csv::whole_text("Account Number,Investment Name,Symbol,Shares,Share Price,Total "
                                             "Value\n1,META PLATFORMS,FB,10,190,1900\n")),
      .layouts = layouts_with_shipped({})};
  for (const char* first : {"Meta Platforms", ""}) {
    Market market(true);
    market.learn("FB", {.listed = true, .price = 190, .currency = "USD", .name = first});
    while (settle(file, proposer::propose, market).basis == Basis::kUnconfirmed) {
      ASSERT_FALSE(market.wanted().empty()) << first;
      for (const std::string& key : market.wanted()) market.learn(key, {});
    }
    EXPECT_FALSE(market.learn("FB", {true, 190, "USD"}));
    EXPECT_TRUE(
        market.learn("FB", {.listed = true, .price = 190, .currency = "USD", .name = "ProShares ETF"}));
    EXPECT_EQ(settle(file, proposer::propose, market).basis, Basis::kUnconfirmed);
  }
}

TEST(Doubts, ABareCoinOptionOrBondAsksOnce) {
  for (const auto& [text, choice, total] : {std::tuple("BTC,0.5", "count", "5 USD"),
                                            {"AAA240621C10,2", "times 100", "400 USD"},
                                            {"BOND29,5000", "times 0.01", "4900 USD"}}) {
    Desk desk;
    EXPECT_EQ(desk.confirm(text), "'line 1' is still open");
    EXPECT_EQ(desk.confirm(text, {{"line 1", choice}}), total);
  }
}

TEST(Review, AFileWithNothingToGoOnStillShowsItsRowsAndColumns) {
  Desk desk;
  for (const char* text : {"hello", "a,b / c,d", "Price,Cost / 1.5,2.5"}) {
    EXPECT_EQ(desk.value(text), "unconfirmed ");
    EXPECT_THAT(desk.last.portfolio->review.value().rows, testing::Not(IsEmpty()));
    EXPECT_EQ(desk.questions().at(0).kind, Question::Kind::kColumn);
  }
}

TEST(Review, ATitleDoesNotCountTowardsTheMostHoldings) {
  std::string text = "Book\nSymbol,Qty\n";
  for (std::size_t row = 0; row < kMaxHoldings; ++row) text += "AAA,1\n";
  const Sheet sheet = read_holdings(csv::whole_text(text));
  Market market;
  const Table table{{{"Symbol", Role::kSymbol}, {"Qty", Role::kQuantity}}};
  EXPECT_EQ(read_by_layout(sheet, {.tables = {table}}, {}, market).holdings.size(), kMaxHoldings + 1);
}

TEST(Review, IsBoundedAndKeepsTheOddRows) {
  std::string text = "Symbol,Qty,Note\n";
  for (int row = 0; row < 3000; ++row) text += fmt::format("AAA,1,note {}\n", row);
  Desk desk;
  desk.value(text + "Cash,5\n");
  const Review& review = desk.last.portfolio->review.value();
  EXPECT_EQ(review.rows.size(), 500);
  EXPECT_EQ(review.rows.back().use, "cash");
  EXPECT_LT(review.questions.size(), 100);
  for (const char* sought : {"NOTE 2500", "2502"}) {
    desk.file.sought = sought;
    desk.value(text);
    const auto is_sought = [](const ReviewRow& shown) { return shown.row.line == 2502; };
    EXPECT_TRUE(std::ranges::any_of(desk.last.portfolio->review.value().rows, is_sought)) << sought;
  }
}

}  // namespace
}  // namespace kestrel::valuation
