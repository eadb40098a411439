// Counts an answer's memory as it is made. Its count of records does not bound that, since a read may name a
// key or a field many times, and records may be far larger than their coded pages.
#pragma once

#include <algorithm>

#include "kestrel/answer.h"

namespace kestrel::core {

class AnswerRoom {
 public:
  explicit AnswerRoom(std::size_t bytes) : most_(bytes) {}

  /// How many of these rows to make a table for. If that is not all, the room is full once they are taken.
  [[nodiscard]] std::size_t rows_of(std::size_t rows, std::size_t columns) const {
    return columns == 0 ? rows : std::min(rows, most_ / (columns * kFlatCellBytes) + 1);
  }
  /// A record counts as it would in an Answer, which the table may become.
  void take(const RecordTable& table, std::size_t row) {
    taken_ += table.columns() * (table.present(row) ? sizeof(Cell) : kFlatCellBytes);
    for (std::size_t column = 0; column < table.columns(); ++column) taken_ += table.text(row, column).size();
  }
  void overflow() { taken_ = most_ + 1; }
  [[nodiscard]] bool is_full() const { return taken_ > most_; }

 private:
  static constexpr std::size_t kFlatCellBytes = 9;

  std::size_t most_;
  std::size_t taken_ = 0;
};

}  // namespace kestrel::core
