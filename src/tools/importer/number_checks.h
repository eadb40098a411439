// Catches numbers that parse under a schema, but may have been read wrongly.
#pragma once

#include "base/record/schema.h"
#include "tools/importer/number_cell.h"
#include "tools/importer/table_file.h"

namespace kestrel::importer {

class NumberChecks {
 public:
  explicit NumberChecks(const Schema& schema);

  /// Takes a cell and what it was read as. Throws InputError for a price that was rounded to zero.
  void add(FieldIndex field, std::string_view cell, const Value& value, std::uint64_t line);
  /// Throws InputError if a column's marks leave its numbers in doubt. Notes other values rounded to zero.
  void check(const TableFile& table, std::vector<std::string>& notes) const;

 private:
  struct Column {
    bool is_price = false;
    NumberMarks marks;
    std::optional<CellAt> vanished;
  };

  const Schema& schema_;
  std::vector<Column> columns_;
  bool has_point_ = false;
  bool has_comma_ = false;
};

}  // namespace kestrel::importer
