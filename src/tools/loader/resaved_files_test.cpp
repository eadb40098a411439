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

  TestFeed feed;
};

TEST_F(ResavedFiles, ARespelledKeyIsNoSecondRecord) {
  feed.roll(closes_of("00700 0005.HK ABC"));
  for (const char* key : {"700", "5.HK", "abc", "000700"})
    EXPECT_EQ(objection_to([&] { feed.load(closes_of(key)); }), Objection::kRespelledKey) << key;
  feed.load(closes_of("00700 700"));
  feed.load(closes_of("abc"), "", {.trusted = true});
  EXPECT_EQ(feed.listing(), "0005.HK 00700 700 ABC abc");
}

TEST_F(ResavedFiles, TheFeedsOwnNumbersAreNotReplacedByTheirRoundings) {
  feed.roll(thirty_closes(std::identity()));
  const std::string rounded = thirty_closes([](int close) { return (close + 50) / 100 * 100; });
  EXPECT_EQ(objection_to([&] { feed.load(rounded); }), Objection::kRounded);
  EXPECT_GT(feed.load(thirty_closes([](int close) { return close + close % 7 - 3; })).changed.count, 20U);
}

TEST_F(ResavedFiles, PricesInAnotherCurrencyAreRefused) {
  feed.roll(thirty_closes(std::identity()));
  const auto objection =
      objection_to([&] { feed.load(thirty_closes([](int close) { return close * 25; })); });
  expect_failure("they are loaded", [&] { EXPECT_TRUE(objection) << "they are loaded"; });
}

}  // namespace
}  // namespace kestrel::loader
