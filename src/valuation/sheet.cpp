#include "valuation/sheet.h"

#include <fmt/format.h>

#include <algorithm>

#include "record/basics.h"
#include "record/text.h"
#include "table/plain_number.h"
#include "table/row_reader.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxRows = kMaxHoldings + 1000;
constexpr std::size_t kMaxCells = 40 * kMaxHoldings;

SheetRow copy_of(const TableRow& row) {
  if (row.misquoted)
    throw InputError(fmt::format("line {}: a quote is out of place or never closed", row.line));
  SheetRow copy{row.line};
  const auto last =
      std::find_if(row.cells.rbegin(), row.cells.rend(), [](auto cell) { return !trimmed(cell).empty(); });
  copy.cells.reserve(static_cast<std::size_t>(last.base() - row.cells.begin()));
  for (auto cell = row.cells.begin(); cell != last.base(); ++cell) {
    if (!is_utf8(*cell)) {
      throw InputError(
          fmt::format("line {}: {} is not UTF-8. Save the file as UTF-8, or give --encoding (such as cp1252)",
                      row.line, in_quotes(*cell)));
    }
    copy.cells.emplace_back(trimmed(*cell));
  }
  return copy;
}

}  // namespace

Sheet read_sheet(TextSource source) {
  RowReader reader([source = std::move(source), total = std::size_t{0}]() mutable {
    const std::string_view piece = source();
    total += piece.size();
    if (total > kMaxHoldingsBytes)
      throw InputError(fmt::format("the file passes {} bytes", kMaxHoldingsBytes));
    return piece;
  });
  Sheet sheet;
  std::size_t cells = 0;
  while (const TableRow* row = reader.next()) {
    cells += sheet.emplace_back(copy_of(*row)).cells.size();
    if (sheet.size() > kMaxRows || cells > kMaxCells) {
      throw InputError(fmt::format("the file passes {} holdings or {} cells", kMaxHoldings, kMaxCells));
    }
  }
  return sheet;
}

std::string folded(std::string_view text) {
  std::string result;
  for (const char character : text) {
    if (character == ' ' || character == '_' || character == '\n' || character == '\r') {
      if (!result.ends_with(' ')) result += ' ';
    } else {
      const auto byte = static_cast<unsigned char>(character);
      const bool accented_capital = result.ends_with('\xC3') && byte >= 0x80 && byte <= 0x9E;
      result +=
          static_cast<char>(accented_capital || (byte >= 'A' && byte <= 'Z') ? byte + ('a' - 'A') : byte);
    }
  }
  return result;
}

bool is_number(std::string_view text) { return plain_number(text, '.') || plain_number(text, ','); }

}  // namespace kestrel
