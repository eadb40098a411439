#include "tools/drafting/header.h"

#include <gmock/gmock.h>

#include <array>

namespace kestrel::drafting {
namespace {

/// One letter for each row: title, Header, body, Repeated header, Other header. It stops at the last.
std::string outline(std::string text, const HeaderScore& score = {}) {
  std::vector<csv::StoredRow> rows;
  csv::RowReader reader(csv::whole_text(std::move(text)));
  while (const csv::TableRow* row = reader.next()) rows.push_back(csv::StoredRow::copy_of(*row));
  const TableStart start = find_table(rows, score);
  std::string letters(start.first_row, 't');
  if (start.header) letters[*start.header] = 'H';
  TableBody body(start.header ? rows[*start.header].cells : std::vector<std::string>());
  for (std::size_t index = start.first_row; index < rows.size() && !letters.ends_with('O'); ++index)
    letters += std::string_view("bRO").at(static_cast<std::size_t>(body.classify(rows[index].view())));
  return letters;
}

TEST(Header, IsFoundBelowTitles) {
  EXPECT_EQ(outline("Fund\nAs of,\"Apr 06, 2023\"\n\nTicker,Name,Shares,Price\nAAA,Alpha,1,2\n"), "ttHb");
  EXPECT_EQ(outline("Symbol,AAA\nClose,10\n\nBid,Ask,Strike,Bid,Ask\n1,2,3,4,5\n"), "ttHb");
  EXPECT_EQ(outline("Calls,,,Puts,\nBid,Ask,Strike,Bid,Ask\n1,2,3,4,5\n"), "tHb");
  EXPECT_EQ(outline("symbol,2023,2024\nAAA,1,2\n"), "Hb");
  EXPECT_EQ(outline("a,b\nx,y\nz,w\n"), "Hbb");
  EXPECT_EQ(
      outline("a,b,c\nx,y\n1,2\n", [](const csv::StoredRow& row) { return row.cell(0) == "x" ? 1U : 0U; }),
      "tHb");
}

TEST(Header, IsNeverARecord) {
  EXPECT_EQ(outline("AAA,10\nBBB,5\n"), "bb");
  EXPECT_EQ(outline("My list\nAAA,10,,\nBBB,5,$1.50,2024-01-02\n"), "tbb");
  EXPECT_EQ(outline("AAA,NYSE\nBBB,NYSE\n"), "bb");
}

TEST(Header, EndsTheTableWhereAnotherStarts) {
  const std::string table = "Symbol,Quantity\nAAA,10\nBBB,5\n";
  EXPECT_EQ(outline(table + "\nDate,Symbol,Side,Quantity,Price\n2024-01-02,AAA,Buy,1,2\n"), "HbbO");
  EXPECT_EQ(outline(table + "Trades\nDay,Amount\n2024-01-02,1\n"), "HbbbO");
  EXPECT_EQ(outline(table + "Quantity,Symbol\n1,CCC\n"), "HbbO");
  EXPECT_EQ(outline(table + "\nSYMBOL,quantity,\nCCC,1\n"), "HbbRb");
  EXPECT_EQ(outline(table + "CCC,five\n\nDDD,N/A\n\nCash,--\nEEE,1\n"), "Hbbbbbb");
}

}  // namespace
}  // namespace kestrel::drafting
