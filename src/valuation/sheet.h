// A small table held whole, and the search for a holdings file's header.
#pragma once

#include "valuation/portfolio.h"

namespace kestrel {

struct SheetRow {
  std::uint64_t line = 0;
  std::vector<std::string> cells;  ///< Trimmed, and without empty ones at the end.

  /// Empty past the end, or without a column.
  [[nodiscard]] std::string_view cell(std::optional<std::size_t> column) const {
    return column && *column < cells.size() ? std::string_view(cells[*column]) : std::string_view();
  }
};

using Sheet = std::vector<SheetRow>;

/// Throws InputError for broken quotes, text that is not UTF-8, and a file past the limits.
Sheet read_sheet(TextSource source);

/// Western European letters in lower case, with single spaces for spaces and underscores.
std::string folded(std::string_view text);
bool is_number(std::string_view text);

/// Where a holdings file keeps what.
struct Layout {
  std::size_t first_row = 0;  ///< The one after the header.
  std::size_t width = 0;      ///< The header's cells.
  std::size_t key = 0;
  std::size_t quantity = 0;
  std::optional<std::size_t> name;
  std::optional<std::size_t> asset_class;
  std::optional<std::size_t> currency;  ///< Perhaps only the one that the file reports in.
  std::optional<std::size_t> market_currency;
};

/// Throws InputError if the file does not tell and the options do not either.
Layout find_layout(const Sheet& sheet, const HoldingsOptions& options);

}  // namespace kestrel
