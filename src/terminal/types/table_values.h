// Between a table's cells and the values that pages and reports hold.
#pragma once

#include <optional>

#include "base/record/value.h"
#include "kestrel/record_table.h"

namespace kestrel::core {

/// For a cell that has no value yet.
inline void set_value(RecordTable& table, std::size_t row, std::size_t column, const Value& value) {
  if (const auto* number = std::get_if<std::int64_t>(&value)) table.set_number(row, column, *number);
  if (const auto* text = std::get_if<std::string>(&value)) table.set_text(row, column, *text);
}

inline Value value_of(const RecordTable& table, std::size_t row, std::size_t column) {
  if (table.kind(row, column) == CellKind::kNone) return {};
  if (table.kind(row, column) == CellKind::kText) return std::string(table.text(row, column));
  return table.number(row, column);
}

/// Nothing unless the key is present.
inline std::optional<std::vector<Value>> values_of(const RecordTable& table, std::size_t row) {
  if (!table.present(row)) return std::nullopt;
  std::vector<Value> values(table.columns());
  for (std::size_t column = 0; column < values.size(); ++column)
    values[column] = value_of(table, row, column);
  return values;
}

inline std::vector<std::string> keys_of(const RecordTable& table) {
  std::vector<std::string> keys(table.rows());
  for (std::size_t row = 0; row < keys.size(); ++row) keys[row] = table.key(row);
  return keys;
}

}  // namespace kestrel::core
