#include "base/csv/row_reader.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/record/basics.h"

namespace kestrel::csv {
namespace {

using testing::ElementsAre;

std::vector<std::string> rows_of(TextSource source) {
  std::vector<std::string> rows;
  RowReader reader(std::move(source));
  while (const TableRow* row = reader.next()) {
    rows.push_back(row->misquoted ? fmt::format("{} misquoted", row->line)
                                  : fmt::format("{} {}", row->line, fmt::join(row->cells, "~")));
  }
  return rows;
}
std::vector<std::string> rows_of(std::string text) { return rows_of(whole_text(std::move(text))); }

TextSource byte_by_byte(std::string text) {
  return [text = std::move(text), at = std::size_t{0}]() mutable {
    return std::string_view(text).substr(std::min(at++, text.size()), 1);
  };
}

TEST(RowReader, KeepsCellsAsWrittenAndCountsLines) {
  EXPECT_THAT(rows_of("\xEF\xBB\xBF"
                      "a,b\r\n\r\n,\n\"x,\"\"\r\ny\", z \r5\" disk,\n\"q\",\"\""),
              ElementsAre("1 a~b", "4 x,\"\r\ny~ z ", "6 5\" disk~", "7 q~"));
}

TEST(RowReader, UnwrapsTextThatIsWrittenAsAFormula) {
  const std::string rows = R"(="000001","=""0,2""","a,=""b",="",=A1
="000003",="a"&"b",=")";
  EXPECT_THAT(rows_of(rows), ElementsAre(R"(1 000001~0,2~a,="b~~=A1)", R"(2 000003~="a"&"b"~=")"));
}

TEST(RowReader, FindsTheSeparator) {
  EXPECT_THAT(rows_of("a;b\n1,5;2,5\n"), ElementsAre("1 a~b", "2 1,5~2,5"));
  EXPECT_THAT(rows_of("a,b\nx|y|z,1\n"), ElementsAre("1 a~b", "2 x|y|z~1"));
  EXPECT_THAT(rows_of("sep=:\na:b,c\n"), ElementsAre("2 a~b,c"));
}

TEST(RowReader, FindsTheSeparatorWhereverItsSampleEnds) {
  std::string rows;
  while (rows.size() < 70'000) rows += "1,0900|1800,a,b,c,d\n";
  for (std::size_t shift = 0; shift < 20; ++shift)
    EXPECT_EQ(RowReader(whole_text(std::string(shift, '1') + rows)).separator(), ',') << shift;
}

TEST(RowReader, KeepsALastLetterThatItsEncodingHoldsBack) {
  EXPECT_THAT(rows_of(decoded(whole_text("1,AAPL"), "cp1258")), ElementsAre("1 1~AAPL"));
  EXPECT_THAT(rows_of(decoded(whole_text("1,\xE0\xE1"), "cp1255")), ElementsAre("1 1~אב"));
}

TEST(RowReader, MarksBrokenQuotesAndCarriesOn) {
  EXPECT_THAT(rows_of("a,b\n\"x\"y,1\nc,d\n\"open,2\n"),
              ElementsAre("1 a~b", "2 misquoted", "3 c~d", "4 misquoted"));
}

TEST(RowReader, GivesTheSameRowsHoweverTheTextArrives) {
  std::string text;
  for (int row = 0; row < 9000; ++row) text += fmt::format("{},\"a\r\nb\"\r\nc,d\r", row);
  EXPECT_EQ(rows_of(text).size(), 18000);
  EXPECT_EQ(rows_of(byte_by_byte(text)), rows_of(text));
}

TEST(RowReader, RefusesAnEndlessRow) {
  const std::string piece(1000, 'x');
  EXPECT_THROW(rows_of([&] { return std::string_view(piece); }), InputError);
}

TEST(RowReader, DecodesANamedEncodingOnly) {
  const std::string wide("\xFF\xFE\xE9\0,\0b\0", 8);
  EXPECT_THROW(rows_of(wide), InputError);
  EXPECT_THAT(rows_of(decoded(byte_by_byte(wide), "utf-16")), ElementsAre("1 é~b"));
  EXPECT_THROW(decoded(whole_text(""), "no such"), InputError);
}

}  // namespace
}  // namespace kestrel::csv
