#include <fmt/format.h>
#include <gtest/gtest.h>

#include "expected_failure.h"
#include "tools/loader/test_feed.h"

namespace kestrel::loader {
namespace {

struct FilesEnd : testing::Test {
  FilesEnd() {
    feed.declare(R"(name = "main"
        key = { columns = ["Symbol"] }
        columns = [{ header = "Symbol" }, { header = "Name", field = "name" }, { header = "Close", field = "close" },
                   { header = "Lot", field = "lot" }])");
    feed.load(file_with("END,Endeavour,900,700\nT,Tau,800,6231\n"), "", {.overruled = {Check::kRemark}});
  }

  /// Its twenty closes sum to 2190, and its lots to 20190.
  static std::string file_with(const std::string& end) {
    std::string text = "Symbol,Name,Close,Lot\n";
    for (int row = 0; row < 20; ++row)
      text += fmt::format("K{0},Firm {0},{1},{2}\n", row, 100 + row, 1000 + row);
    return text + end;
  }

  std::optional<Objection> ending_with(const std::string& end) {
    return objection_to([&] { feed.prepare(file_with(end), "", {}); });
  }

  TestFeed feed;
};

TEST_F(FilesEnd, ATrailerNeitherOverwritesARecordNorBecomesOne) {
  for (const std::string row :
       {"END,,,", "END,OF FILE,,", "T,000020,,", "T,Slut,,", "T,Tau,2190,20190", "T,# Most active,5,7",
        "T,Gainers:,5,7\nU,You,5,7", "TRL,,,20", "X,20 records,,"})
    EXPECT_EQ(ending_with(row + "\n"), Objection::kRemark) << row;
}

TEST_F(FilesEnd, NorDoesAHeadingThatReadsLikeAName) {
  for (const std::string rows :
       {"T,Most active,5,7", "T,Most active,5,7\nU,You,5,7", "END,OF PART,,\nU,You,5,7"})
    EXPECT_EQ(ending_with(rows + "\n"), Objection::kRemark) << rows;
  EXPECT_EQ(ending_with("T,Upsilon,810,90000\nU,You,5,7\n"), std::nullopt);
}

TEST_F(FilesEnd, NorDoesOneUnderANewKey) {
  const auto objection = ending_with("TOP,Most active,5,7\n");
  expect_failure("a record", [&] { EXPECT_TRUE(objection) << "it becomes a record"; });
}

TEST_F(FilesEnd, ARecordMayBeRenamedOrNewOrHaveNoPrice) {
  for (const std::string row : {"END,Endeavour,901,700", "T,Tau plc,800,20", "T,Tau,,", "T,,800,6231",
                                "NEW,New plc,,", "NEW,,,", "NEW,Fund: Growth,5,7"})
    EXPECT_EQ(ending_with(row + "\n"), std::nullopt) << row;
}

TEST_F(FilesEnd, NeitherAStatusNorARowsNumberIsASign) {
  std::string text = "Symbol,Name,Close,Lot\n";
  for (int row = 1; row <= 20; ++row) text += fmt::format("S{0},Active,5{0},{0}\n", row);
  feed.load(text + "Z,Active,,21\n");
  feed.load(text + "Z,Active,7,21\n");
  EXPECT_EQ(feed.load(text + "Z,Halted,,21\n").changed.count, 1);
}

TEST_F(FilesEnd, NorIsANewRatingOnADayWithNoPrice) {
  std::string rows;
  for (int row = 0; row < 30; ++row) rows += fmt::format("S{0},Baa{1},5{0},\n", row, 1 + row % 3);
  feed.load("Symbol,Name,Close,Lot\nR,Aaa,90,\n" + rows);
  EXPECT_EQ(feed.load("Symbol,Name,Close,Lot\nR,B+,,\n" + rows).changed.count, 1);
}

TEST_F(FilesEnd, AWholeNumberThatWasCutIsNotStored) {
  EXPECT_THROW(ending_with("T,Tau,800,623"), InputError);
  EXPECT_THROW(ending_with("T,Tau,800,5000"), InputError);
  EXPECT_EQ(ending_with("T,Tau,800,623\n"), std::nullopt);
}

TEST_F(FilesEnd, NorIsAKeyThatASpreadsheetMadeADate) {
  for (const std::string key : {"3/1/2027", "2027-03-01", "0"})
    EXPECT_EQ(ending_with(key + ",March Inc,5,7\n"), Objection::kRemark) << key;
}

TEST(SplitNumbers, AreRefusedThoughEveryRowHasOne) {
  TestFeed feed;
  feed.declare(R"(name = "main"
      key = { columns = ["Symbol"] }
      columns = [{ header = "Symbol" }, { header = "Close", field = "close" }, { header = "Lot", field = "lot" }])");
  feed.load("Symbol,Close,Lot\nA,990,\nB,991,\nC,992,\n");
  EXPECT_EQ(objection_to([&] { feed.load("Symbol,Close,Lot\nA,1,110,\nB,1,111,\nC,1,112,\n"); }),
            Objection::kOtherUnit);
  EXPECT_EQ(feed.load("Symbol,Close,Lot\nA,1110,,\nB,1111,,\nC,1112,,\n").changed.count, 3);
}

}  // namespace
}  // namespace kestrel::loader
