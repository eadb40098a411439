#include "terminal/valuation/sheet.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/basics.h"
#include "base/record/text.h"
#include "terminal/valuation/portfolio.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

constexpr std::size_t kMaxRows = valuation::kMaxHoldings + 1000;
constexpr std::size_t kMaxCells = 40 * valuation::kMaxHoldings;

csv::StoredRow copy_of(const csv::TableRow& row) {
  if (row.misquoted)
    throw InputError(fmt::format("line {}: a quote is out of place or never closed", row.line));
  csv::StoredRow copy{.line = row.line, .after_blank = row.after_blank};
  const auto last = std::find_if(row.cells.rbegin(), row.cells.rend(),
                                 [](auto cell) { return !csv::trimmed(cell).empty(); });
  copy.dropped_cells = static_cast<std::size_t>(last - row.cells.rbegin());
  copy.cells.reserve(static_cast<std::size_t>(last.base() - row.cells.begin()));
  for (auto cell = row.cells.begin(); cell != last.base(); ++cell) {
    if (!is_utf8(*cell)) {
      throw InputError(
          fmt::format("line {}: {} is not UTF-8. Save the file as UTF-8, or give --encoding (such as cp1252)",
                      row.line, in_quotes(*cell)));
    }
    copy.cells.emplace_back(csv::trimmed(*cell));
  }
  return copy;
}

}  // namespace

Sheet read_sheet(csv::TextSource source) {
  csv::RowReader reader([source = std::move(source), total = std::size_t{0}]() mutable {
    const std::string_view piece = source();
    if (total == 0 && piece.starts_with("PK\x03\x04"))
      throw InputError("this is a zip file or an Excel workbook: unpack it, or save the sheet as CSV");
    if (total == 0 && piece.starts_with("\x1f\x8b")) throw InputError("this is a gzip file: unpack it first");
    total += piece.size();
    if (total > valuation::kMaxHoldingsBytes)
      throw InputError(fmt::format("the file passes {} bytes", valuation::kMaxHoldingsBytes));
    return piece;
  });
  Sheet sheet;
  std::size_t cells = 0;
  while (const csv::TableRow* row = reader.next()) {
    cells += sheet.emplace_back(copy_of(*row)).cells.size();
    if (sheet.size() > kMaxRows || cells > kMaxCells) {
      throw InputError(
          fmt::format("the file passes {} holdings or {} cells", valuation::kMaxHoldings, kMaxCells));
    }
  }
  return sheet;
}

std::string text_of(const csv::StoredRow& row) {
  std::string text;
  for (const std::string& cell : row.cells) {
    if (!is_blank(cell)) text.append(text.empty() ? "" : ", ").append(cell);
  }
  return text.empty() ? fmt::to_string(fmt::join(row.cells, ", ")) : text;
}

}  // namespace kestrel::holdings_file
