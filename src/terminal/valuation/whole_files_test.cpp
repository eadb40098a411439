// The files in tests/holdings. Each starts with a line "== what it is => its true total", where "?" is a
// total that the feed cannot give. All were written for this test.
#include <gmock/gmock.h>

#include <fstream>

#include "expected_failure.h"
#include "terminal/valuation/test_market.h"

namespace kestrel::valuation {
namespace {

struct File {
  std::string name;
  std::string total;
  std::string text;

  [[nodiscard]] std::string value() const {
    return worth(text, {}, "", R"({"price": "last", "currency": "currency"})");
  }

  [[nodiscard]] std::string value_with_feeds_names() const {
    return worth(text, {}, "", R"({"price": "last", "currency": "currency", "name": "name"})");
  }
};

std::vector<File> files_in(const std::string& collection) {
  std::vector<File> files;
  std::ifstream stream(KESTREL_HOLDINGS "/" + collection);
  for (std::string line; std::getline(stream, line);) {
    if (const std::size_t arrow = line.find(" => "); line.starts_with("== ")) {
      files.push_back({line.substr(3, arrow - 3), line.substr(arrow + 4)});
    } else {
      files.back().text += line + "\n";
    }
  }
  EXPECT_FALSE(files.empty());
  return files;
}

TEST(WholeFiles, ThatAreOrdinaryAreComplete) {
  for (const File& file : files_in("ordinary.txt")) EXPECT_EQ(file.value(), file.total) << file.name;
}

TEST(WholeFiles, ThatAreOrdinaryAreCompleteBesideTheFeedsNames) {
  for (const File& file : files_in("named.txt"))
    EXPECT_EQ(file.value_with_feeds_names(), file.total) << file.name;
}

TEST(WholeFiles, ThatAreTrickyAreRightOrInDoubt) {
  for (const File& file : files_in("tricky.txt")) {
    EXPECT_THAT(file.value(), testing::AnyOf(file.total, testing::ContainsRegex("line |refused")))
        << file.name;
    EXPECT_THAT(file.value(), testing::Not(testing::HasSubstr("not in the feed"))) << file.name;
  }
}

TEST(WholeFiles, AShortThatOnlyASentenceListsIsInDoubt) {
  const File file{.text = "Symbol,Quantity\nAAA,100\nBBB,-50\n\nThe account is also short 30 CCC.\n"};
  EXPECT_THAT(file.value(), testing::HasSubstr("line 5"));
}

TEST(WholeFiles, TheFeedsNameTellsABondFromAFundOfBonds) {
  for (const char* row : {"IBM,Corporate Bonds,10", "KO,Fixed Income,250", "BAC,Preferred Stock,100"}) {
    const File file{.text = std::string("Symbol,Asset Class,Quantity / ") + row};
    EXPECT_THAT(file.value_with_feeds_names(), testing::StartsWith("line 2: by '")) << row;
  }
  const File funds{.text =
                       "Symbol,Type,Quantity / BND,Bond,10 / TLT,Fixed Income,1000 / PFF,Preferred Stock,10"};
  EXPECT_EQ(funds.value_with_feeds_names(), "91000 USD");
}

TEST(WholeFiles, ANameThatIsLikeAFundsNeedsTheLinesOwnPrice) {
  const std::string header = "Symbol,Asset Class,Quantity,Price / ";
  for (const char* row :
       {"BBB,Corporate Bond,25000,98.5", "BBB,Preferred Stock,300,17.5", "BBB,Fixed Income,25000,",
        "BBB,Bond,10,", "CCC,Fixed Income,25000,99.5", "CCC,Bond,25,99.5", "PFF,Preferred Stock,300,17.5"}) {
    EXPECT_THAT(File{.text = header + row}.value_with_feeds_names(), testing::StartsWith("line 2: ")) << row;
  }
  const File funds{.text = header + "BBB,Fixed Income,100,20.1 / TLT,Fixed Income,1000,88.4"};
  EXPECT_EQ(funds.value_with_feeds_names(), "92000 USD");
}

TEST(WholeFiles, OneWordOfDebtOrOfFundsInACompanysNameMakesNoFund) {
  for (const char* row : {"AAA,Corporate Bond,25000,", "JPM,Corporate Bond,25000,", "TSM,Bond,10,",
                          "TSM,Corporate Bond,25000,125.5"}) {
    const File file{.text = std::string("Symbol,Asset Class,Quantity,Price / ") + row};
    EXPECT_THAT(file.value_with_feeds_names(), testing::StartsWith("line 2: ")) << row;
  }
}

TEST(WholeFiles, AFundHousesOwnBondIsNotItsFund) {
  for (const char* text : {"Symbol,Name,Type,Quantity,Price / BBB,Fidelity Beta,Corporate Bond,25000,98.5",
                           "Symbol,Name,Quantity / BBB,Franklin Beta 2.4% 2030,25000",
                           "Symbol,Name,Quantity,Coupon / BBB,Beta Portfolio Services,25000,4.5"})
    EXPECT_THAT(File{.text = text}.value(), testing::StartsWith("line 2: ")) << text;
}

TEST(WholeFiles, ANoticeThatPointsAtOtherHoldingsIsInDoubt) {
  const std::string table = "Symbol,Quantity,Price,Value\nAAA,10,10,100\n\nPlease visit our website for ";
  EXPECT_THAT(File{.text = table + "your other holdings."}.value(), testing::HasSubstr("line 4"));
  EXPECT_EQ(File{.text = table + "more information."}.value(), "100 USD");
}

TEST(WholeFiles, ACodeThatIsNoSymbolIsNotValuedAsOne) {
  const File file{.text = "Code,Name,Quantity / T,Apple Inc,10"};
  EXPECT_NE(file.value(), "200 USD") << "as a symbol would be";
}

TEST(WholeFiles, ANameThatIsNotTheFeedsNeedsTheLinesOwnPrice) {
  for (const char* text :
       {"Symbol,Name,Quantity / KO,Kappa Oil Ltd,40", "Symbol,Name,Quantity,Last / KO,Kappa Oil Ltd,40,41",
        "Code,Name,Quantity / T,Tau Motors,10"}) {
    EXPECT_THAT(File{.text = text}.value_with_feeds_names(), testing::HasSubstr("may not be the feed's"))
        << text;
  }
  for (const char* text :
       {"Symbol,Name,Quantity / KO,The Coca-Cola Company,10", "Symbol,Name,Quantity / KO,Coke,10",
        "Symbol,Name,Quantity,Last / KO,Former Name Inc,10,61", "Code,Name,Quantity / KO,Coca-Cola,10"}) {
    EXPECT_EQ(File{.text = text}.value_with_feeds_names(), "600 USD") << text;
  }
  EXPECT_EQ(worth("Code,Name,Quantity / T,Apple Inc,10", {}, "Apple Inc,AAPL"), "2000 USD");
}

TEST(WholeFiles, ABondUnderItsIssuersTickerIsNotValuedAsShares) {
  const File file{.text = "Symbol,Asset Class,Quantity\nAAA,Equity,100\nBBB,Fixed Income,250\n"};
  expect_failure("as a fund", [&] { EXPECT_NE(file.value(), "6000 USD") << "as a fund of bonds would be"; });
}

TEST(WholeFiles, AReceiptThatAnUnknownWordNamesIsNotValuedAsShares) {
  const File file{.text = "Symbol,Name,Quantity\nCCC,Recibo Gamma Inc,40\n"};
  expect_failure("as a company", [&] { EXPECT_NE(file.value(), "4000 USD") << "as a company's name"; });
}

TEST(WholeFiles, APreferredShareAtItsIssuersPriceIsNotValuedAsThatShare) {
  const File file{.text = "Symbol,Name,Quantity,Price\nBBB,Beta Inc Pfd Ser C,10,20.10\n"};
  EXPECT_THAT(file.value(), testing::StartsWith("line 2: by 'Beta Inc Pfd Ser C'"));
}

TEST(WholeFiles, ANoteANameOrANoticeThatMeansSomethingElseIsInDoubt) {
  for (const char* text : {"Symbol,Quantity,Notes / AAA,6,disposed of / BBB,2,disposed of",
                           "Symbol,Name,Quantity / AAA,BULL ALPHA X5,10",
                           "Symbol,Quantity / AAA,10 / For information on your bonds see the second file.",
                           "Symbol,Quantity,Price,Value,Notes / AAA,10,10,100,donated in May"}) {
    EXPECT_NE(File{.text = text}.value(), "100 USD") << "as an ordinary file would be: " << text;
  }
}

TEST(WholeFiles, ATitleOrAnAccountThatMeansSomethingElseIsInDoubt) {
  for (const char* text :
       {"Creation Basket / Ticker,Shares / AAA,10", "Account,Symbol,Quantity / Spread betting,AAA,10",
        "Strategy,Symbol,Quantity / Iron Condor,AAA,10", "Account,Symbol,Quantity / Coinbase,BTC,10"}) {
    expect_failure("as an ordinary file", [&] {
      EXPECT_NE(File{.text = text}.value_with_feeds_names(), "100 USD") << "as an ordinary file would be";
    });
  }
}

TEST(WholeFiles, AClosedDealOrAnOptionWithTheColumnsOfAHoldingIsInDoubt) {
  for (const char* text : {"Symbol,Side,Qty,Open Price,Close Price,Profit / AAA,Long,10,8.00,9.90,19.00",
                           "Symbol,Grant Date,Shares,Grant Price / AAA,2024-01-05,10,8.00",
                           "Symbol,Type,Qty / AAA,Commodity,10"})
    expect_failure("as it stands", [&] { EXPECT_NE(worth(text), "100 USD") << "as it stands"; });
}

TEST(WholeFiles, AnAwardIsNotHeldBeforeItVests) {
  const std::string start = "Symbol;Award Type;Quantity;Vest Date;Price;Value / AAA;RSU;10;";
  for (const char* day : {"2099-03-01", "2025-06-16", "12/31/2025", "31/12/25", "01/09/2025", "Jul 1, 2025"})
    EXPECT_THAT(worth(start + day + ";10;100"), testing::HasSubstr("yet to vest")) << day;
  for (const char* day : {"2025-06-15", "01/31/2025", "01/02/2025", "15-Mar-2025"})
    EXPECT_EQ(worth(start + day + ";10;100"), "100 USD") << day;
  EXPECT_EQ(worth("Symbol,Quantity,Price,Value,Vest Date / AAA,6,10,60,01/09/2025 / BBB,2,20,40,01/31/2025"),
            "100 USD");
}

TEST(WholeFiles, ADayOfVestingMayHaveDashesOrATime) {
  const auto on = [](const std::string& header, const std::string& day) {
    return worth("Symbol,Quantity,Price,Value," + header + " / AAA,10,10,100," + day);
  };
  for (const char* day : {"15-03-2028", "03-15-2028", "3/15/2028 12:00:00 AM", "2028-03-15 09:30:00"})
    EXPECT_THAT(on("Vest Date", day), testing::HasSubstr("yet to vest")) << day;
  EXPECT_THAT(on("Vesting", "2028-03-15"), testing::HasSubstr("yet to vest"));
  for (const char* day : {"15-03-2025", "3/15/2025 12:00:00 AM"})
    EXPECT_EQ(on("Vest Date", day), "100 USD") << day;
}

TEST(WholeFiles, AdviceWithTheColumnsOfATradeMakesNoShort) {
  expect_failure("as a sale", [] {
    EXPECT_NE(worth("Ticker,Shares,Price,Value,Buy/Sell / AAPL,3,200,600,Buy / MSFT,1,400,400,Sell"),
              "200 USD")
        << "as a sale";
  });
}

TEST(WholeFiles, ASaleBesideSharesOwnedOrASmallStakeIsInDoubt) {
  for (const char* text : {"Symbol,Shares Owned,Shares Sold,Price,Value / AAA,10,4,10,100",
                           "Symbol,Quantity,Sold Qty,Price,Value / AAA,10,40,10,100",
                           "Symbol,Quantity,Price,Value,My Share / AAA,10,10,100,5%"})
    expect_failure("as it stands", [&] { EXPECT_NE(worth(text), "100 USD") << "as it stands"; });
}

TEST(WholeFiles, HalvesThatFitTheLinesWeightsAreInDoubt) {
  const char* text = "Symbol,Quantity,Price,Value,Share / AAA,10,10,100,50% / BBB,5,20,100,50%";
  expect_failure("as weights", [&] { EXPECT_NE(worth(text), "200 USD") << "as weights"; });
}

TEST(WholeFiles, AnOrderThatIsAllOpenOrABondWithNoCouponIsInDoubt) {
  for (const char* text : {"Date,Symbol,Side,Quantity,Price,Open Qty / 2025-01-05,AAA,Buy,10,9.90,10",
                           "Symbol,Coupon,Quantity / BBB,,2 / AAA,0%,6"})
    expect_failure("as held shares", [&] { EXPECT_NE(worth(text), "100 USD") << "as held shares"; });
}

TEST(WholeFiles, AHarmlessSecondCountIsNoDoubt) {
  for (const char* text :
       {"Symbol,Quantity,IRA Shares,Price,Value / AAA,10,2,10,100",
        "Date,Symbol,Side,Quantity,Price,Amount,Remaining Qty / 2025-01-05,AAA,Buy,10,10,100,0"})
    expect_failure("second count", [&] { EXPECT_EQ(worth(text), "100 USD"); });
}

TEST(WholeFiles, AHoldingThatIsOwnedInPartIsNotValuedWhole) {
  const File file{.text = "Symbol,Quantity,Price,Value,My Share / AAA,10,10,100,50%"};
  EXPECT_NE(file.value(), "100 USD") << "as a statistic would be";
}

TEST(WholeFiles, AForwardThatIsClassedAsCashIsNoCash) {
  const File file{.text = "Symbol,Description,Asset Class,Quantity / USD,USD Forward,Cash,50000"};
  EXPECT_THAT(file.value(), testing::StartsWith("line 2: "));
}

TEST(WholeFiles, CashWhoseNameHasAWordForAContractIsCash) {
  for (const std::string name :
       {"Option Premium", "Future purchases", "Brought Forward", "Put aside", "USD Call"})
    EXPECT_EQ(worth("Symbol,Name,Asset Class,Quantity / USD," + name + ",Cash,1000"), "1000 USD") << name;
  EXPECT_THAT(worth("Symbol,Name,Asset Class,Quantity / CASH,Forward USD,Cash,1000"),
              testing::HasSubstr("cash or a contract?"));
}

TEST(WholeFiles, AnOrderCountsOnlyIfAllOfItIsFilled) {
  for (const std::string header : {"Quantity,Filled", "Quantity,Executed", "Total Qty,Filled"}) {
    const std::string start = "Symbol," + header + " / AAA,10,";
    for (const char* cell : {"0%", "40%", "0/10", "0 of 10", "No", "", "--", "0", "4"})
      EXPECT_THAT(worth(start + cell), testing::HasSubstr("not filled")) << header << cell;
    for (const char* cell : {"10", "10.00", "100%", "10/10", "Yes", "2024-01-05", "20240105"})
      EXPECT_EQ(worth(start + cell), "100 USD") << header << cell;
  }
  EXPECT_EQ(worth("Symbol,Quantity,Price,Value,Executed / AAA,10,10,100,Online"), "100 USD");
  EXPECT_EQ(worth("Symbol,Name,Quantity,Filled / AAA,Alpha,10,10 / USD,Cash,5,"), "105 USD");
}

TEST(WholeFiles, ASaleWhoseSignIsOnlyInTheFillIsNoPurchase) {
  for (const std::string cell : {"-10", "(10)"})
    EXPECT_THAT(worth("Symbol,Qty,Filled,Avg Price / BBB,2,2,20 / AAA,10,10,9.9 / AAA,10," + cell + ",10.1"),
                testing::HasSubstr("line 4: it may be an order"))
        << cell;
  for (const std::string cell : {"-4", "4"})
    EXPECT_EQ(worth("Symbol,Qty,Filled / AAA,14,14 / AAA,-4," + cell), "100 USD") << cell;
}

TEST(WholeFiles, WhatIsYetToBeExecutedIsNotFilled) {
  for (const std::string header : {"Non-executed Qty", "Not Executed Qty", "Qty to be filled"}) {
    const std::string start = "Symbol,Quantity,Price,Value," + header + " / AAA,10,10,100,";
    EXPECT_THAT(worth(start + "10"), testing::HasSubstr("not filled")) << header;
    EXPECT_EQ(worth(start + "0"), "100 USD") << header;
  }
}

TEST(WholeFiles, ANoteOfWhereALineStaysIsNoDoubtBesideAValue) {
  const std::string start = "Symbol,Quantity,Price,Value,Notes / AAA,10,10,100,";
  for (const char* note : {"Converted to Roth", "Rolled to IRA", "Switched to DRIP", "Decided to keep"})
    EXPECT_EQ(worth(start + note), "100 USD") << note;
  for (const char* note : {"Gifted to son", "Transferred to Ann", "Given to Ann", "Distributed to heirs",
                           "Converted to cash", "Switched to BBB"})
    EXPECT_THAT(worth(start + note), testing::HasSubstr("no longer be held")) << note;
}

TEST(WholeFiles, ARunningBalanceThatTheTradesBearOutIsNoDoubt) {
  for (const char* balance : {"Balance Units", "Closing Units", "Cumulative Shares", "Shares After"}) {
    const auto file = [&](const std::string& rows) {
      return std::string("Date,Symbol,Side,Quantity,Price,Amount,") + balance + rows;
    };
    const std::string buy = " / 2026-01-05,AAPL,Buy,100,180,18000,100 / 2026-01-06,MSFT,Buy,50,390,19500,50";
    const std::string sale = " / 2026-03-05,AAPL,Sell,40,190,7600,";
    EXPECT_EQ(worth(file(buy + sale + "60")), "32000 USD") << balance;
    EXPECT_EQ(worth(file(sale + "60" + buy)), "32000 USD") << balance;
    EXPECT_THAT(worth(file(buy + sale + "10")), testing::HasSubstr("second count")) << balance;
  }
}

TEST(WholeFiles, WhatAnOrderHasYetToFillIsNotTakenForItsFill) {
  for (const char* header : {"Qty to Fill", "Shares Left to Fill"}) {
    EXPECT_THAT(worth(std::string("Date,Symbol,Side,Quantity,Price,") + header +
                      " / 2026-01-05,AAPL,Buy,100,180,100"),
                testing::StartsWith("line 2: "))
        << header;
  }
}

TEST(WholeFiles, ACostFarAboveThePriceIsADoubtInAnyCurrency) {
  for (const std::string currency : {"USD", "INR"})
    EXPECT_THAT(worth("Symbol,Quantity,Avg Cost (" + currency + ") / AAPL,1,28000"),
                testing::HasSubstr("by its cost"));
}

TEST(WholeFiles, ACostInYenOfAnAmericanShareIsNoDoubt) {
  expect_failure("by its cost",
                 [] { EXPECT_EQ(worth("Symbol,Quantity,Avg Cost (JPY) / AAPL,1,28000"), "200 USD"); });
}

TEST(WholeFiles, AnExercisePriceOfNothingIsNoDoubt) {
  const std::string awards = "Symbol,Exercise Price,Quantity,Price,Market Value / AAPL,";
  EXPECT_EQ(worth(awards + "$0.00,10,200,2000"), "2000 USD");
  EXPECT_THAT(worth(awards + "$45.00,10,200,2000"), testing::StartsWith("line 2: "));
}

TEST(WholeFiles, AColumnThatTakesFromALineWithAValueIsInDoubt) {
  const auto file = [](const std::string& header, const std::string& cell) {
    return "Symbol,Quantity,Price,Value," + header + " / AAA,10,10,100," + cell;
  };
  for (const auto& [header, cell] : std::vector<std::pair<std::string, std::string>>{
           {"Sold Qty", "10"},     {"Cancelled Qty", "10"},   {"Unfilled Qty", "10"},
           {"Share", "50%"},       {"My Share", "1/10"},      {"Shares Gifted", "4"},
           {"Verkauft", "4"},      {"Withheld Shares", "3"},  {"Redeemed", "10"},
           {"Remaining Qty", "0"}, {"Vested Shares", "4"},    {"Unvested Shares", "6"},
           {"Qty Pending", "10"},  {"Qty Not Filled", "All"}, {"CumQty", "0"},
           {"Exec Qty", "0"},      {"SoldQty", "4"},          {"Share %", "60"},
           {"Anteil", "1/3"},      {"Quota", "50%"},          {"Ownership %", "0.5"},
           {"Sold For", "95"}}) {
    EXPECT_THAT(worth(file(header, cell)), testing::StartsWith("line 2: ")) << header;
    EXPECT_EQ(worth(file(header, cell), {.ignore_columns = header}), "100 USD") << header;
  }
  for (const char* text : {"Symbol,Total Qty,Sold Qty / AAA,10,4",
                           "Symbol,Quantity,Sold Qty,Remaining Qty,Price,Value / AAA,10,4,6,10,100",
                           "Symbol,Side,Qty,Price,Value,Traded Qty / AAA,Buy,10,10,100,0",
                           "Symbol,Quantity,Price,Value,Share / AAA,10,10,100,50% / BBB,15,20,300,50%"})
    EXPECT_THAT(worth(text), testing::StartsWith("line 2: ")) << text;
}

TEST(WholeFiles, ALineWithAPriceOfSaleIsInDoubt) {
  for (const std::string columns :
       {"Bought At,Sold At", "Buy,Sell", "Entry Price,Close Price", "Cost,Sale Amount",
        "Avg Buy Price,Avg Sell Price", "Purchase Price,Sales Price"}) {
    EXPECT_THAT(worth("Symbol,Shares," + columns + " / AAA,10,8.25, / BBB,5,17.50,20.75"),
                testing::HasSubstr("line 3: it may have been sold"))
        << columns;
  }
}

TEST(WholeFiles, AdviceToSellMakesNoShort) {
  for (const char* text :
       {"Ticker,Shares,Price,Value,Target %,Buy/Sell / AAA,10,10,100,40%,Buy / BBB,20,20,400,60%,Sell",
        "Ticker,Shares,Target %,Action / AAA,10,40%,Buy / BBB,20,60%,Sell",
        "Ticker,Shares,Buy/Sell Signal / AAA,10,Buy / BBB,20,Sell",
        "Ticker,Shares,Price,Market Value,Trade / AAA,10,10,100,Buy / BBB,20,20,400,Sell",
        "Ticker,Qty,Cost,Value,Last,Gain,Trade / AAA,10,80,100,10,20,Buy / BBB,2,30,40,20,10,Sell"})
    EXPECT_THAT(worth(text), testing::ContainsRegex("^100 USD; line 3: .*advice")) << text;
}

TEST(WholeFiles, ACoinOrAContractUnderASharesTickerIsInDoubt) {
  for (const char* text :
       {"Symbol,Quantity,Type / BTC,2,Crypto", "Symbol,Name,Quantity / BTC,Bitcoin,2",
        "Symbol,Quantity / BTC,0.5", "Symbol,Qty,Avg Price / KO,2,5950.25",
        "Symbol,Strategy,Quantity / SPY,Long Call,5", "Symbol,Quantity,Exercise Price / KO,100,45"})
    EXPECT_THAT(File{.text = text}.value_with_feeds_names(), testing::StartsWith("line 2: ")) << text;
  for (const char* text : {"Symbol,Quantity / BTC,10", "Symbol,Quantity,Type,Last / BTC,10,Crypto,10.2",
                           "Symbol,Name,Quantity,Type / BTC,Grayscale Bitcoin Mini Trust,10,Crypto"})
    EXPECT_EQ(File{.text = text}.value_with_feeds_names(), "100 USD") << text;
}

TEST(WholeFiles, WholeCoinsUnderTheTickerOfTheirFundAreInDoubt) {
  const File file{.text = "Symbol,Quantity / AAPL,10 / BTC,2"};
  expect_failure("as the fund",
                 [&] { EXPECT_NE(file.value_with_feeds_names(), "2020 USD") << "as the fund"; });
}

TEST(WholeFiles, AHarmlessNoteOrColumnThatSoundsLikeAnotherKindIsNoDoubt) {
  for (const char* text :
       {"Symbol,Quantity,Price,Value,Notes / AAA,10,10,100,Transferred to IRA",
        "Symbol,Quantity,Notes / AAA,6,To be classified / BBB,2,To be classified",
        "Symbol,Quantity,Executed / AAA,10,9.95", "Symbol,Name,Quantity / AAA,3x Anything,10"})
    expect_failure("line 2", [&] { EXPECT_EQ(File{.text = text}.value(), "100 USD"); });
}

TEST(WholeFiles, ANameWithAccentsAFirstNameOrAnOwnersNameNeedsNoFigures) {
  for (const char* text :
       {"Symbol,Name,Quantity / AAPL,Äpple Inc,10", "Symbol,Name,Quantity / AAPL,John Apple & Co,10",
        "Name,Symbol,Quantity / Smith Holdings LLC,AAPL,7 / Smith Holdings LLC,KO,10"})
    EXPECT_EQ(File{.text = text}.value_with_feeds_names(), "2000 USD") << text;
  EXPECT_EQ(worth("Code,Name,Quantity / AAPL,苹果,10"), "2000 USD");
}

TEST(WholeFiles, AStateOrAStatisticBesideALineIsNoDoubt) {
  for (const std::string note : {"Settled", "Pledged", "Restricted", "Unchanged", "Renamed in 2022"})
    EXPECT_EQ(worth("Symbol,Quantity,Price,Value,Notes / AAA,10,10,100," + note), "100 USD") << note;
  for (const char* text :
       {"Symbol,Quantity,Category / AAA,6,Uncategorized / BBB,2,Uncategorized",
        "Symbol,Quantity,Notes / AAA,6,Not rated / BBB,2,Not rated", "Symbol,Shares/Par ($) / AAA,10",
        "Symbol,Quantity,Note / AAA,6,note note note / BBB,2,note note note",
        "Symbol,Shares,Price,Value,% Ownership / AAA,10,10,100,0.35"})
    EXPECT_EQ(worth(text), "100 USD") << text;
}

TEST(WholeFiles, ATickerOrAFirstWordLikeAFundsMakesNoFund) {
  EXPECT_THAT(worth("Symbol,Asset Class,Quantity / REFEX,Corporate Bond,25000"),
              testing::StartsWith("line 2: "));
  for (const char* text : {"Symbol,Asset Class,Quantity / REFEX,Corporate Bond,25000",
                           "Symbol,Name,Quantity / AAPL,Admiral Group plc,100"})
    EXPECT_THAT(File{.text = text}.value_with_feeds_names(), testing::ContainsRegex("^line 2: .*alias"))
        << text;
}

TEST(WholeFiles, ABondOfWhatSeemsAFundIsNotValuedAsShares) {
  for (const char* row : {"REFEX,Corporate Bond,250,", "MUNI,Corporate Bond,25000,98.5"}) {
    const File file{.text = std::string("Symbol,Asset Class,Quantity,Price / ") + row};
    EXPECT_THAT(file.value_with_feeds_names(), testing::StartsWith("line 2: ")) << row;
  }
}

TEST(WholeFiles, ABondWithTheVeryLineOfAFundIsNotValuedAsShares) {
  const auto expect_doubt = [](const std::string& total) {
    expect_failure("as a fund",
                   [&] { EXPECT_THAT(total, testing::StartsWith("line 2: ")) << "as a fund would be"; });
  };
  const std::string header = "Symbol,Asset Class,Quantity,Price / ";
  expect_doubt(File{.text = header + "REFEX,Corporate Bond,250,"}.value());
  for (const char* row :
       {"MUNI,Corporate Bond,25000,", "MUNI,Corporate Bond,25000,91.5", "MUNI,Fixed Income,25000,98.5"})
    expect_doubt(File{.text = header + row}.value_with_feeds_names());
}

TEST(WholeFiles, AnotherCompanyIsInDoubtWhateverItsAccentsOrItsTrade) {
  for (const std::string row :
       {"KO,Kappa Pétrole SA", "GLE,Gleeson plc", "KO,Kappa Petrole S.A.", "KO,Kappa® Oil Ltd",
        "IBM,Iota Machines Ltd", "KO,Kappa Pe\u0301trole SA", "KO,Żabka Polska SA"}) {
    const File file{.text = "Symbol,Name,Quantity / " + row + ",40"};
    EXPECT_THAT(file.value_with_feeds_names(), testing::HasSubstr("may not be the feed's")) << row;
  }
}

TEST(WholeFiles, AnotherSecurityUnderTheSameTickerIsNotValuedAsTheFeeds) {
  const auto expect_doubt = [](const std::string& total) {
    expect_failure("as the feed's",
                   [&] { EXPECT_THAT(total, testing::StartsWith("line 2: ")) << "as the feed's would be"; });
  };
  expect_doubt(File{.text = "Symbol,Name,Quantity / KO,Kappa Oil Ltd,40"}.value());
  for (const std::string row : {"AAPL,Recibo Apple Inc,40", "KO,卡帕石油,40", "KO,Kappa,40"})
    expect_doubt(File{.text = "Symbol,Name,Quantity / " + row}.value_with_feeds_names());
}

TEST(WholeFiles, PoundsAreInDoubtBesideAPriceThatMayBeInPence) {
  const std::string total = worth("Symbol,Quantity,Currency / SHEL,1000,GBP", {}, "", R"({"price": "last"})");
  expect_failure("as pounds", [&] { EXPECT_NE(total, "25000 GBP") << "as pounds"; });
}

TEST(WholeFiles, AForwardWithABankIsNoCash) {
  EXPECT_THAT(worth("Symbol,Name,Asset Class,Quantity / USD,Forward with Beta Bank,Cash,100"),
              testing::HasSubstr("cash or a contract?"));
}

TEST(WholeFiles, ALineThatAnUnknownWordSaysIsGoneOrNoCashIsInDoubt) {
  for (const char* text : {"Symbol,Quantity,Price,Value,Notes / AAA,10,10,100,Bequeathed in May",
                           "Symbol,Quantity,Price,Value,Luovutettu / AAA,10,10,100,4",
                           "Symbol,Name,Asset Class,Quantity / USD,Beta Bank Forward,Cash,100"})
    expect_failure("as it stands", [&] { EXPECT_NE(worth(text), "100 USD") << "as it stands"; });
}

TEST(WholeFiles, AFundWithANameThatACompanyCouldHaveNeedsNoFigures) {
  const File file{.text = "Symbol,Asset Class,Quantity / BBB,Fixed Income,2000"};
  expect_failure("line 2", [&] { EXPECT_EQ(file.value_with_feeds_names(), "40000 USD"); });
}

TEST(WholeFiles, AFormerNameNeedsNoFigures) {
  const File file{.text = "Symbol,Name,Quantity / KO,Former Name Inc,10"};
  expect_failure("may not be the feed's", [&] { EXPECT_EQ(file.value_with_feeds_names(), "600 USD"); });
}

TEST(WholeFiles, AnOwnersNoteInUnknownWordsNeedsNoFigures) {
  const File file{.text = "Symbol,Quantity,Notes / AAA,10,wonderful orchard"};
  expect_failure("not understood", [&] { EXPECT_EQ(file.value(), "100 USD"); });
}

TEST(WholeFiles, WhatCouldBeABondOrAPreferredShareNeedsNoFigures) {
  for (const char* text :
       {"Symbol,Quantity,Type / AAA,10,Stock / BBB,10,Bond",
        "Symbol,Quantity,Category / BBB,10,Preferred Stock",
        "Symbol,Quantity,Asset Class / BBB,1000,Fixed Income", "Symbol,Name,Nominal / CCC,Gamma Corp,1000"}) {
    expect_failure("line", [&] { EXPECT_THAT(File{.text = text}.value(), testing::EndsWith(" USD")); });
  }
}

}  // namespace
}  // namespace kestrel::valuation
