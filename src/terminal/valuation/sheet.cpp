#include "terminal/valuation/sheet.h"

#include <fmt/format.h>

#include "base/csv/row_reader.h"
#include "base/record/basics.h"
#include "base/record/text.h"

namespace kestrel::valuation {
namespace {

constexpr std::size_t kMaxRows = kMaxHoldings + 1000;
constexpr std::size_t kMaxCells = 40 * kMaxHoldings;

Row copy_of(const csv::TableRow& row) {
  if (row.misquoted)
    throw InputError(fmt::format("line {}: a quote is out of place or never closed", row.line));
  const auto end = std::find_if(row.cells.rbegin(), row.cells.rend(), csv::is_filled).base();
  if (end - row.cells.begin() > std::ptrdiff_t{kMaxColumns})
    throw InputError(fmt::format("line {}: it has more than {} columns", row.line, kMaxColumns));
  Row copy{.line = row.line, .width = row.cells.size()};
  copy.cells.reserve(end - row.cells.begin());
  for (auto cell = row.cells.begin(); cell != end; ++cell) {
    if (!is_utf8(*cell)) {
      throw InputError(
          fmt::format("line {}: {} is not UTF-8. Save the file as UTF-8, or give --encoding (such as cp1252)",
                      row.line, in_quotes(*cell)));
    }
    copy.cells.emplace_back(csv::trimmed(*cell));
  }
  return copy;
}

Sheet read_sheet(csv::TextSource source) {
  Sheet sheet;
  csv::RowReader reader([&sheet, source = std::move(source), total = std::size_t{0}]() mutable {
    const std::string_view piece = source();
    if (total == 0 && piece.starts_with("PK\x03\x04"))
      throw InputError("this is a zip file or an Excel workbook: unpack it, or save the sheet as CSV");
    if (total == 0 && piece.starts_with("\x1f\x8b")) throw InputError("this is a gzip file: unpack it first");
    total += piece.size();
    if (total > kMaxHoldingsBytes)
      throw InputError(fmt::format("the file passes {} bytes", kMaxHoldingsBytes));
    if (!piece.empty()) sheet.ends_in_quote = piece.back() == '"';
    if (!piece.empty()) sheet.ends_in_break = piece.back() == '\n' || piece.back() == '\r';
    return piece;
  });
  std::size_t cells = 0;
  while (const csv::TableRow* row = reader.next()) {
    Row copy = copy_of(*row);
    cells += copy.cells.size();
    if (!copy.cells.empty()) sheet.rows.push_back(std::move(copy));
    if (sheet.rows.size() > kMaxRows || cells > kMaxCells)
      throw InputError(fmt::format("the file passes {} holdings or {} cells", kMaxHoldings, kMaxCells));
  }
  sheet.separator = reader.separator();
  return sheet;
}

}  // namespace

Sheet read_holdings(csv::TextSource source, const std::string& encoding) {
  Sheet sheet = read_sheet(encoding.empty() ? std::move(source) : csv::decoded(std::move(source), encoding));
  sheet.encoding = encoding;
  if (sheet.rows.empty()) throw InputError("the file has no holdings");
  return sheet;
}

Aliases read_aliases(csv::TextSource source) {
  Aliases aliases;
  for (const Row& row : read_sheet(std::move(source)).rows) {
    if (row.cells.size() != 2 || row.cells[0].empty())
      throw InputError(fmt::format("line {}: an alias is a spelling and then the feed's key", row.line));
    if (aliases.emplace(row.cells[0], row.cells[1]).first->second != row.cells[1])
      throw InputError(
          fmt::format("line {}: {} has another alias already", row.line, in_quotes(row.cells[0])));
  }
  return aliases;
}

}  // namespace kestrel::valuation
