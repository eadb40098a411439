// Finds where a table starts, below any titles, and where another one follows it.
#pragma once

#include <span>

#include "base/csv/row_reader.h"

namespace kestrel::drafting {

/// A header is looked for in this many rows at the top of a file.
inline constexpr std::size_t kRowsSearchedForHeader = 100;

struct TableStart {
  std::optional<std::size_t> header;  ///< Its index among the rows. None if the table has no header.
  std::size_t first_row = 0;          ///< The rows before this one are titles, or the header.
};

/// How well a row's cells match the names that the caller expects. Zero for not at all.
using HeaderScore = std::function<std::size_t(const csv::StoredRow&)>;

/// The header is the first row with the best score. If none scores, the shape of the rows decides: the table
/// starts at the first full row, which is its header unless it reads like the rows below it.
TableStart find_table(std::span<const csv::StoredRow> rows, const HeaderScore& score = {});

/// Whether the row has only names, some of them above columns of numbers or dates in the rows that follow it.
/// Returns the number of such columns.
std::size_t names_above_values(std::span<const csv::StoredRow> rows, std::size_t index);

/// A number, an amount, a date or a time: it has digits, and no more letters than a month or a currency has.
bool is_value(std::string_view cell);
/// Any other filled cell that is no placeholder.
bool is_name(std::string_view cell);

/// A name for a column of keys that cannot be a key itself. "Code" is one, and the ticker CODE is not.
bool is_key_name(std::string_view cell);

enum class RowKind : std::uint8_t {
  kBody,            ///< A record, or else a total, a title or a remark.
  kRepeatedHeader,  ///< The same names in the same order.
  kOtherHeader,     ///< Another table starts here.
};

/// Tells a table's own rows from the headers below it. Give it each row after the header, in order.
class TableBody {
 public:
  /// `header` is empty for a table without one.
  explicit TableBody(std::span<const std::string> header);

  /// A row is another table's header only if it has nothing but names, and it has another width and
  /// names in the columns of numbers. One of those two is enough if it is set apart by a blank row or a
  /// title, shares a name with this table's header, or names a key. Among text, it takes two of the header's
  /// names, or the same name for a key in the first column.
  RowKind classify(const csv::TableRow& row);

 private:
  [[nodiscard]] bool repeats_header(const csv::TableRow& row) const;
  [[nodiscard]] bool is_other_header(const csv::TableRow& row) const;
  [[nodiscard]] bool shares_names(const csv::TableRow& row) const;
  void learn(const csv::TableRow& row);

  std::vector<std::string> names_;  ///< Folded.
  std::vector<int>
      value_leads_;  ///< For each column, its numbers and dates less its names, in the first rows.
  std::size_t rows_ = 0;
  bool after_title_ = false;
};

}  // namespace kestrel::drafting
