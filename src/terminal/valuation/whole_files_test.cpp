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

TEST(WholeFiles, ATitleAnAccountOrAnAwardThatMeansSomethingElseIsInDoubt) {
  for (const char* text :
       {"Creation Basket / Ticker,Shares / AAA,10", "Account,Symbol,Quantity / Spread betting,AAA,10",
        "Symbol,Award Type,Quantity,Vest Date,Price,Value / AAA,RSU,10,2099-03-01,10,100"}) {
    expect_failure("as an ordinary file", [&] {
      EXPECT_NE(File{.text = text}.value(), "100 USD") << "as an ordinary file would be";
    });
  }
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
  for (const char* note : {"Gifted to son", "Transferred to Ann"})
    EXPECT_THAT(worth(start + note), testing::HasSubstr("no longer be held")) << note;
}

TEST(WholeFiles, AColumnThatTakesFromALineWithAValueIsInDoubt) {
  for (const std::string end :
       {"Sold Qty / AAA,10,10,100,10", "Cancelled Qty / AAA,10,10,100,10", "Unfilled Qty / AAA,10,10,100,10",
        "Share / AAA,10,10,100,50%", "My Share / AAA,10,10,100,1/10"}) {
    expect_failure("as it stands", [&] {
      EXPECT_NE(worth("Symbol,Quantity,Price,Value," + end), "100 USD") << "as it stands";
    });
  }
}

TEST(WholeFiles, AHarmlessNoteOrColumnThatSoundsLikeAnotherKindIsNoDoubt) {
  for (const char* text : {"Symbol,Quantity,Price,Value,Notes / AAA,10,10,100,Transferred to IRA",
                           "Symbol,Quantity,Notes / AAA,6,To be classified / BBB,2,To be classified",
                           "Symbol,Quantity,Executed / AAA,10,9.95"})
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
  for (const char* text : {"Symbol,Asset Class,Quantity / REFEX,Corporate Bond,25000",
                           "Symbol,Name,Quantity / AAPL,Admiral Group plc,100"})
    EXPECT_THAT(File{.text = text}.value_with_feeds_names(), testing::ContainsRegex("^line 2: .*alias"))
        << text;
}

TEST(WholeFiles, ABondOfWhatSeemsAFundIsNotValuedAsShares) {
  for (const char* row : {"REFEX,Corporate Bond,250,", "MUNI,Corporate Bond,25000,98.5"}) {
    const File file{.text = std::string("Symbol,Asset Class,Quantity,Price / ") + row};
    expect_failure("as a fund", [&] {
      EXPECT_THAT(file.value_with_feeds_names(), testing::StartsWith("line 2: ")) << "as a fund would be";
    });
  }
}

TEST(WholeFiles, AnotherSecurityUnderTheSameTickerIsNotValuedAsTheFeeds) {
  const auto expect_doubt = [](const std::string& total) {
    expect_failure("as the feed's",
                   [&] { EXPECT_THAT(total, testing::StartsWith("line 2: ")) << "as the feed's would be"; });
  };
  expect_doubt(File{.text = "Symbol,Name,Quantity / KO,Kappa Oil Ltd,40"}.value());
  for (const std::string row : {"AAPL,Recibo Apple Inc,40", "KO,Kappa Pétrole SA,40"})
    expect_doubt(File{.text = "Symbol,Name,Quantity / " + row}.value_with_feeds_names());
}

TEST(WholeFiles, ALineThatAnUnknownWordSaysIsGoneOrNoCashIsInDoubt) {
  for (const char* text : {"Symbol,Quantity,Price,Value,Notes / AAA,10,10,100,Bequeathed in May",
                           "Symbol,Name,Asset Class,Quantity / USD,Forward with Beta Bank,Cash,100"})
    expect_failure("as it stands", [&] { EXPECT_NE(worth(text), "100 USD") << "as it stands"; });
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
