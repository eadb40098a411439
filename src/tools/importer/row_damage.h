// Signs within a row that it, or the rest of its file, is damaged.
#pragma once

#include <map>

#include "base/csv/header.h"

namespace kestrel::importer {

/// Two stray quotes make one cell of the lines between them, with all of their separators.
bool hides_rows(const csv::TableRow& row, char separator, std::size_t columns);

/// Two cells such as 1 and 010.50, which nobody writes but as the halves of one number.
bool has_split_number(const csv::TableRow& row);

/// Two cells that could be the halves of a number, or of a name such as "Apple, Inc".
bool may_be_split(const csv::TableRow& row);

/// The commonest number of cells, and of two that are as common the lesser.
std::size_t usual_width(std::span<const csv::StoredRow> rows);

/// A download or a copy that was cut short can leave zeros in place of the rest.
bool has_zero_byte(const csv::TableRow& row);

/// Shows a file that was cut within its last cell, where the other rows end alike.
class RowEnds {
 public:
  void add(const csv::TableRow& row);
  /// The last row's line, if it alone has an empty last cell or fewer decimals there.
  [[nodiscard]] std::optional<std::uint64_t> short_last() const;
  /// Its last cell has as many decimals as any, or is empty as most are.
  [[nodiscard]] bool is_last_whole() const;

 private:
  std::map<int, std::size_t> counts_;  ///< By decimals, which are -1 for an empty cell.
  int last_ = 0;
  std::uint64_t last_line_ = 0;
};

}  // namespace kestrel::importer
