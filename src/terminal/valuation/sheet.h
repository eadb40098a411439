// A holdings file as rows of cells, and its aliases.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/csv/text_source.h"

namespace kestrel::valuation {

inline constexpr std::size_t kMaxHoldings = 100'000;
inline constexpr std::size_t kMaxHoldingsBytes = std::size_t{32} << 20U;
inline constexpr std::size_t kMaxColumns = 500;

struct Row {
  std::uint64_t line = 0;
  std::vector<std::string> cells;  ///< Trimmed, and with no empty ones at the end.
  std::size_t width = 0;           ///< As it was written, with those.
  /// What wording_of last gave, and for which column of symbols. It is slow, and a file is read many times.
  mutable std::string wording;
  mutable std::optional<std::size_t> worded_with;

  /// Empty past the end, or without a column.
  [[nodiscard]] std::string_view cell(std::optional<std::size_t> column) const {
    return column && *column < cells.size() ? std::string_view(cells[*column]) : "";
  }
};

struct Sheet {
  std::vector<Row> rows;  ///< None is empty.
  char separator = ',';
  bool ends_in_break = true;   ///< So its last row is whole.
  bool ends_in_quote = false;  ///< So its last cell is.
  std::string encoding;        ///< Empty for UTF-8.
};

/// From a symbol or a name in a holdings file to a key of the feed, or to "cash:" and a currency.
using Aliases = std::map<std::string, std::string, std::less<>>;

/// `encoding` is as iconv names it, or empty for UTF-8. These throw an InputError that names the line.
Sheet read_holdings(csv::TextSource source, const std::string& encoding = "");
Aliases read_aliases(csv::TextSource source);

}  // namespace kestrel::valuation
