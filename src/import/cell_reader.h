// Turns one column's cells into values.
#pragma once

#include "import/table_file.h"
#include "import/time_spelling.h"
#include "record/schema.h"

namespace kestrel {

class CellReader {
 public:
  CellReader(const TableFile& table, std::size_t column);

  [[nodiscard]] std::size_t column() const { return column_; }
  [[nodiscard]] const TimeSpelling& times() const { return times_; }
  [[nodiscard]] std::string_view written(const TableRow& row) const {
    return trims_ ? trimmed(row.cells[column_]) : row.cells[column_];
  }
  /// The cell as written, or empty if it stands for no value.
  [[nodiscard]] std::string_view text(const TableRow& row) const;
  /// Throws InputError, which names the option that would help.
  [[nodiscard]] Value value(const TableRow& row, const Field& field) const;

 private:
  [[nodiscard]] Value number(std::string_view cell, const Field& field) const;
  [[nodiscard]] Value timestamp(std::string_view cell, const Field& field) const;

  std::size_t column_;
  bool trims_;
  std::optional<char> decimal_mark_;
  std::vector<std::string> no_value_;
  std::vector<std::string> no_value_numbers_;  ///< Those given for this column alone, without trailing zeros.
  TimeSpelling times_;
};

/// Makes each row's key from one column or several.
class KeyReader {
 public:
  KeyReader(const TableFile& table, const std::vector<std::string>& columns);

  [[nodiscard]] bool uses(std::size_t column) const;
  /// Throws InputError.
  [[nodiscard]] std::string key(const TableRow& row) const;

 private:
  std::vector<CellReader> parts_;
  std::string joiner_;
};

}  // namespace kestrel
