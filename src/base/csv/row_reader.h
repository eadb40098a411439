// Splits separated text (CSV and its relatives) into rows of cells.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/csv/text_source.h"

namespace kestrel::csv {

inline constexpr std::size_t kMaxRowBytes = 1 << 20;

struct TableRow {
  std::uint64_t line = 0;  ///< Where it starts, from 1.
  std::vector<std::string_view>
      cells;                 ///< Without their quotes, and otherwise as written. Not checked as UTF-8.
  bool misquoted = false;    ///< Its quotes break RFC 4180, so its cells are not to be trusted.
  bool after_blank = false;  ///< A row with nothing in it came just before.
  std::string_view text;     ///< Holds every cell, if they lie together.
};

/// Appends the row's characters to `text`, and points its cells there. They are good until that grows.
void keep_cells(TableRow& row, std::vector<char>& text);

/// A row that outlives its reader's next call.
struct StoredRow {
  std::uint64_t line = 0;
  std::vector<std::string> cells;
  bool misquoted = false;
  bool after_blank = false;
  std::size_t dropped_cells = 0;  ///< Empty ones at its end that its owner did not keep.

  static StoredRow copy_of(const TableRow& row);
  /// Good for as long as this row is unchanged.
  [[nodiscard]] TableRow view() const;
  /// Trimmed. Empty past the end, or without a column.
  [[nodiscard]] std::string_view cell(std::optional<std::size_t> column) const;
};

/// Passes over a byte order mark, a spreadsheet's "sep=;" line, and rows with nothing in any cell.
/// A cell that keeps its zeros from a spreadsheet by being written ="000001" is read as 000001.
class RowReader {
 public:
  /// Without a `separator` it takes the one of , ; tab | that gives the first rows the most even shape.
  /// With `keeps_formulas`, such a cell stays as it is if it is itself in quotes.
  explicit RowReader(TextSource source, std::optional<char> separator = std::nullopt,
                     bool keeps_formulas = false);
  ~RowReader();
  RowReader(const RowReader&) = delete;
  RowReader& operator=(const RowReader&) = delete;

  /// Null at the end. The row is good until the next call. Throws InputError.
  const TableRow* next();
  [[nodiscard]] char separator() const;
  /// Another that fits the first rows as well as the one that was found.
  [[nodiscard]] std::optional<char> rival_separator() const;

 private:
  class Parser;
  std::unique_ptr<Parser> parser_;
};

/// Without the spaces, tabs and no-break spaces at either end.
inline std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kNoBreakSpace = "\xC2\xA0";
  const auto is_space = [](char character) { return character == ' ' || character == '\t'; };
  const auto is_plain = [](char character) { return static_cast<signed char>(character) > ' '; };
  if (text.empty() || (is_plain(text.front()) && is_plain(text.back()))) [[likely]]
    return text;
  while (!text.empty() && (is_space(text.front()) || text.starts_with(kNoBreakSpace)))
    text.remove_prefix(is_space(text.front()) ? 1 : kNoBreakSpace.size());
  while (!text.empty() && (is_space(text.back()) || text.ends_with(kNoBreakSpace)))
    text.remove_suffix(is_space(text.back()) ? 1 : kNoBreakSpace.size());
  return text;
}
inline bool is_filled(std::string_view cell) { return !trimmed(cell).empty(); }

}  // namespace kestrel::csv
