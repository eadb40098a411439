#include "kestrel/record_table.h"

#include <algorithm>
#include <cstring>

namespace kestrel {

void RecordTable::copy_row(std::size_t row, const RecordTable& from, std::size_t from_row) {
  set_key(row, from.key(from_row));
  set_status(row, from.status(from_row));
  for (std::size_t column = 0; column < columns_; ++column) {
    const CellKind held = from.kind(from_row, column);
    set(cell(row, column), held,
        held == CellKind::kText ? append(from.text(from_row, column)) : from.number(from_row, column));
  }
}

bool RecordTable::same_row(std::size_t row, const RecordTable& other, std::size_t other_row) const {
  if (status(row) != other.status(other_row) || key(row) != other.key(other_row)) return false;
  for (std::size_t column = 0; column < columns_; ++column) {
    const CellKind held = kind(row, column);
    if (held != other.kind(other_row, column)) return false;
    if (held == CellKind::kText ? text(row, column) != other.text(other_row, column)
                                : number(row, column) != other.number(other_row, column))
      return false;
  }
  return true;
}

void RecordTable::keep_first(std::size_t rows, std::size_t columns) {
  if (rows >= rows_ && columns >= columns_) return;
  RecordTable kept(std::min(rows, rows_), std::min(columns, columns_));
  for (std::size_t row = 0; row < kept.rows_; ++row) kept.copy_row(row, *this, row);
  *this = std::move(kept);
}

bool RecordTable::operator==(const RecordTable& other) const {
  if (rows_ != other.rows_ || columns_ != other.columns_) return false;
  for (std::size_t row = 0; row < rows_; ++row) {
    if (!same_row(row, other, row)) return false;
  }
  return true;
}

void RecordTable::assign(std::size_t rows, std::size_t columns, const void* words,
                         std::string_view characters) {
  rows_ = rows;
  columns_ = columns;
  words_.resize(words_for(rows, columns));
  if (rows > 0) std::memcpy(words_.data(), words, words_.size() * sizeof(std::int64_t));
  characters_ = characters;
}

}  // namespace kestrel
