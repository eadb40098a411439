// Turns one column's cells into values.
#pragma once

#include "base/record/schema.h"
#include "base/record/time_spelling.h"
#include "tools/importer/table_file.h"

namespace kestrel::importer {

class CellReader {
 public:
  CellReader(const TableFile& table, std::size_t column);

  [[nodiscard]] std::size_t column() const { return column_; }
  [[nodiscard]] const TimeSpelling& times() const { return times_; }
  [[nodiscard]] std::string_view written(const csv::TableRow& row) const {
    return trims_ ? csv::trimmed(row.cells[column_]) : row.cells[column_];
  }
  /// The cell as written, or empty if it stands for no value.
  [[nodiscard]] std::string_view text(const csv::TableRow& row) const;
  /// Throws InputError, which names the option that would help.
  [[nodiscard]] Value value(const csv::TableRow& row, const Field& field) const;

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
  [[nodiscard]] std::string key(const csv::TableRow& row) const;

 private:
  std::vector<CellReader> parts_;
  const ImportOptions& options_;
  std::string joiner_;
};

}  // namespace kestrel::importer
