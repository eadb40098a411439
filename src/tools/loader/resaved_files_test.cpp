// A file that a spreadsheet has saved again is held against what the feed has.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "expected_failure.h"
#include "tools/loader/test_feed.h"

namespace kestrel::loader {
namespace {

struct ResavedFiles : testing::Test {
  ResavedFiles() {
    feed.declare(R"(name = "main"
        key = { columns = ["Symbol"] }
        columns = [{ header = "Symbol" }, { header = "Close", field = "close" }])");
  }

  static std::string thirty_closes(const std::function<int(int)>& change) {
    std::string text = "Symbol,Close\n";
    for (int row = 0; row < 30; ++row) text += fmt::format("K{},{}\n", row, change(10'000 + 137 * row));
    return text;
  }

  /// Each price also moves by up to 3% of its own.
  static std::string next_day(double factor) {
    return thirty_closes(
        [=](int close) { return static_cast<int>(close * factor * (97 + close % 7) / 100); });
  }

  TestFeed feed;
};

TEST_F(ResavedFiles, ARespelledKeyIsNoSecondRecord) {
  feed.roll(closes_of("00700 0005.HK ABC BRK.B"));
  for (const char* key : {"700", "5.HK", "abc", "000700", "BRK-B", "BRK/B"})
    EXPECT_EQ(objection_to([&] { feed.load(closes_of(key)); }), Objection::kRespelledKey) << key;
  feed.load(closes_of("00700 700"));
  feed.load(closes_of("abc"), "", {.overruled = {Check::kRespelled}});
  EXPECT_EQ(feed.listing(), "0005.HK 00700 700 ABC BRK.B abc");
}

TEST_F(ResavedFiles, TheFeedsOwnNumbersAreNotReplacedByTheirRoundings) {
  feed.roll(thirty_closes(std::identity()));
  const std::string rounded = thirty_closes([](int close) { return (close + 50) / 100 * 100; });
  EXPECT_EQ(objection_to([&] { feed.load(rounded); }), Objection::kRounded);
  EXPECT_GT(feed.load(thirty_closes([](int close) { return close + close % 7 - 3; })).changed.count, 20U);
}

TEST_F(ResavedFiles, PricesInAnotherCurrencyAreRefused) {
  feed.roll(thirty_closes(std::identity()));
  for (const double factor : {25.0, -1.0, 0.3, 0.92, 1.27, 2.0, 1 / 7.8}) {
    const std::string file = thirty_closes([&](int close) { return static_cast<int>(close * factor); });
    EXPECT_EQ(objection_to([&] { feed.load(file); }), Objection::kOtherUnit) << factor;
  }
  EXPECT_EQ(objection_to([&] { feed.load(next_day(25)); }), Objection::kOtherUnit);
}

TEST_F(ResavedFiles, AMarketMayCrash) {
  feed.roll(thirty_closes(std::identity()));
  EXPECT_EQ(feed.load(next_day(0.78)).changed.count, 30);
}

TEST_F(ResavedFiles, AnotherDaysPricesInANearCurrencyAreRefused) {
  feed.roll(thirty_closes(std::identity()));
  const auto objection = objection_to([&] { feed.load(next_day(0.92)); });
  expect_failure("they are loaded", [&] { EXPECT_TRUE(objection) << "they are loaded"; });
}

TEST_F(ResavedFiles, PricesThatHaveLeftTheirRowsAreRefused) {
  std::vector<int> closes(60);
  for (std::size_t row = 0; row < closes.size(); ++row)
    closes[row] = 500 + static_cast<int>(row * row * 7919 % 30'011);
  const auto load = [&](const std::vector<int>& some) {
    std::string text = "Symbol,Close\n";
    for (std::size_t row = 0; row < some.size(); ++row) text += fmt::format("K{},{}\n", row, some[row]);
    return objection_to([&] { feed.load(text); });
  };
  load(closes);
  for (int& close : closes) close += close * (close % 7 - 3) / 100;
  std::vector<int> sorted = closes;
  std::ranges::sort(sorted);
  EXPECT_EQ(load(sorted), Objection::kUnsteady);
  for (const int from : {3, 44}) {
    std::vector<int> slipped = closes;
    slipped.erase(slipped.begin() + from);
    EXPECT_EQ(load(slipped), Objection::kUnsteady) << from;
  }
  EXPECT_EQ(load(closes), std::nullopt);
}

TEST(SlippedBids, AreRefusedThoughTheRulesNameAnotherPrice) {
  Schema schema = TestFeed::old_schema();
  schema.valuation = R"({"price":["close"]})";
  TestFeed feed(with_drop_mark(schema));
  feed.declare(R"(name = "main"
      key = { columns = ["Symbol"] }
      columns = [{ header = "Symbol" }, { header = "Bid", field = "bid" }])");
  const auto load = [&](int slip) {
    std::string text = "Symbol,Bid\n";
    for (int row = 0; row < 60; ++row)
      text += fmt::format("K{},{}\n", row, 500 + (row + slip) * (row + slip) * 7919 % 30'011);
    return objection_to([&] { feed.load(text); });
  };
  ASSERT_EQ(load(0), std::nullopt);
  EXPECT_EQ(load(1), Objection::kUnsteady);
}

TEST_F(ResavedFiles, AChainOfOptionsMayMoveByAStrike) {
  const auto chain = [](int strikes) {
    std::string text = "Symbol,Close\n";
    for (int row = 0; row < 12; ++row) text += fmt::format("K{},{}\n", row, 100 << (row + strikes));
    return text + "Z1,5\nZ2,6\nZ3,7\n";
  };
  feed.load(chain(0));
  EXPECT_EQ(feed.load(chain(1)).changed.count, 12);
}

TEST_F(ResavedFiles, ASlipAmongPricesInOrderIsRefused) {
  feed.roll(thirty_closes(std::identity()));
  const auto objection =
      objection_to([&] { feed.load(thirty_closes([](int close) { return close + 137; })); });
  expect_failure("they are loaded", [&] { EXPECT_TRUE(objection) << "they are loaded"; });
}

TEST(ResavedTexts, ReplaceNoneOfTheFeeds) {
  TestFeed feed;
  feed.declare(R"(name = "main"
      key = { columns = ["Symbol"] }
      columns = [{ header = "Symbol" }, { header = "Code", field = "name" }])");
  feed.load("Symbol,Code\nA,037833100\nB,GBp\nC,Acme Inc\n");
  const auto load = [&](const std::string& row) {
    return objection_to([&] { feed.load("Symbol,Code\n" + row + "\n"); });
  };
  for (const char* row : {"A,37833100", "B,GBP", "C,#N/A", "C,#NAME?", "C,#####"})
    EXPECT_EQ(load(row), Objection::kUnsteady) << row;
  for (const char* row : {"A,037833101", "B,USD", "C,ACME INC", "C,#1 Holdings"})
    EXPECT_EQ(load(row), std::nullopt) << row;
}

TEST_F(ResavedFiles, ARemarkIsNoNewRecord) {
  for (const std::string remark : {"TOTAL", "END-OF-FILE", "Count:", "N/A", "---"})
    EXPECT_EQ(objection_to([&] { feed.load(closes_of("A " + remark)); }), Objection::kRemark) << remark;
  feed.load(closes_of("TOTAL"), "", {.overruled = {Check::kRemark}});
  EXPECT_EQ(feed.load(closes_of("TOTAL ENDP", 2)).changed.count, 1);
}

struct Twins : testing::Test {
  Twins() {
    feed.declare(R"(name = "main"
        key = { columns = ["Symbol"] }
        columns = [{ header = "Symbol" }, { header = "Px", field = "bid" }, { header = "Px", field = "close" }])");
    load("A,10,11\nB,20,21\nC,30,31\nD,40,41\nE,50,51\nF,60,61\n");
  }

  std::optional<Objection> load(const std::string& rows) {
    return objection_to([&] { feed.load("Symbol,Px,Px\n" + rows); });
  }

  TestFeed feed;
};

TEST_F(Twins, AreRefusedOnceTheyHaveChangedPlaces) {
  EXPECT_EQ(load("A,11,10\nB,21,20\n"), Objection::kUnsteady);
  EXPECT_EQ(load("A,13,12\nB,19,18\nC,33,32\nD,43,42\nE,49,48\nF,63,62\n"), Objection::kUnsteady);
  EXPECT_EQ(load("A,13,12\nB,18,19\nC,32,33\nD,42,43\nE,48,49\nF,62,63\n"), std::nullopt);
}

TEST_F(Twins, AlsoIfTheirNumbersKeepNoOrder) {
  const auto objection = load("A,13,12\nB,18,19\nC,33,32\nD,42,43\nE,49,48\nF,62,63\n");
  expect_failure("they are loaded", [&] { EXPECT_TRUE(objection) << "they are loaded"; });
}

TEST_F(Twins, MayBeChangesThatTheMarketReverses) {
  EXPECT_EQ(load("A,3,-2\nB,9,-8\nC,3,-2\nD,4,-4\nE,4,-8\nF,6,-2\n"), std::nullopt);
}

TEST(DeclaredDecimals, RefuseAnotherDaysRoundedPricesButNoKeysThatAlwaysHadFewer) {
  Schema schema = with_drop_mark(TestFeed::old_schema());
  schema.fields[1] = {.name = "close", .type = FieldType::kDecimal, .scale = 4};
  TestFeed feed(schema);
  feed.declare(R"(name = "main"
      key = { columns = ["Symbol"] }
      columns = [{ header = "Symbol" }, { header = "Close", field = "close", decimals = 4 }])");
  const auto load = [&](char prefix, double first, int decimals) {
    std::string text = "Symbol,Close\n";
    for (int row = 0; row < 30; ++row)
      text += fmt::format("{}{},{:.{}f}\n", prefix, row, first + 0.0137 * row, decimals);
    return objection_to([&] { feed.load(text); });
  };
  EXPECT_EQ(load('K', 1, 4), std::nullopt);
  EXPECT_EQ(load('K', 1.02, 2), Objection::kRounded);
  EXPECT_EQ(load('K', 1.02, 4), std::nullopt);
  for (const double first : {150.0, 151.0}) EXPECT_EQ(load('Y', first, 2), std::nullopt);
}

}  // namespace
}  // namespace kestrel::loader
