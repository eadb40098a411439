// Turns one column's cells into values, as its source declares them.
#pragma once

#include "base/csv/row_reader.h"
#include "base/record/time_spelling.h"
#include "tools/importer/source.h"

namespace kestrel::importer {

/// As a spreadsheet saves a long number or a code such as 92826E108, less its last digits: 9.28E+112.
bool has_spreadsheet_exponent(std::string_view cell);

/// As a code such as 012345678 has, which a number would lose.
bool has_leading_zero(std::string_view cell);

class ColumnReader {
 public:
  /// `source` must outlive it.
  ColumnReader(const Source& source, std::size_t column);

  [[nodiscard]] std::size_t column() const { return column_; }
  [[nodiscard]] const TimeSpelling& times() const { return times_; }
  /// The cell as the file has it, but trimmed if the source says so.
  [[nodiscard]] std::string_view written(const csv::TableRow& row) const {
    return source_.trim ? csv::trimmed(row.cells[column_]) : row.cells[column_];
  }
  /// The same, or empty if it stands for no value.
  [[nodiscard]] std::string_view filled(const csv::TableRow& row) const;
  /// Throws InputError if the text has an exponent or a line break that the source does not declare.
  void check_text(std::string_view cell) const;
  /// Throws InputError, which says what would accept the cell.
  [[nodiscard]] Value value(const csv::TableRow& row, const Field& field) const;

 private:
  /// Cells with a meaning of their own. A number among them is known however it is written.
  class Marks {
   public:
    Marks(std::vector<std::string> texts, char decimal_mark);
    [[nodiscard]] bool has(std::string_view cell) const;

   private:
    std::vector<std::string> texts_;
    std::vector<std::string> numbers_;  ///< Plain, and without trailing zeros.
    char decimal_mark_;
  };

  [[nodiscard]] Value number(std::string_view cell, const Field& field) const;
  [[nodiscard]] Value timestamp(std::string_view cell, const Field& field) const;
  [[noreturn]] void refuse(std::string_view cell, std::string_view problem) const;

  const Source& source_;
  const SourceColumn& declared_;
  std::size_t column_;
  Marks no_value_;
  Marks doubted_;
  TimeSpelling times_;
};

/// Makes each row's key of one column or several.
class KeyJoiner {
 public:
  /// `source` must outlive it.
  explicit KeyJoiner(const Source& source);

  [[nodiscard]] const std::vector<ColumnReader>& parts() const { return parts_; }
  /// Empty if every part is. A mark for no value stays, since it may be a real key, as the ticker NA is.
  [[nodiscard]] std::string joined(const csv::TableRow& row) const;

 private:
  std::vector<ColumnReader> parts_;
  std::string joiner_;
};

}  // namespace kestrel::importer
