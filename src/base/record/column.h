// One field's values for the rows of a page.
#pragma once

#include "base/record/value.h"

namespace kestrel {
inline namespace record {

struct Column {
  explicit Column(bool holds_text = false) : textual(holds_text) {}

  [[nodiscard]] std::size_t size() const { return present.size(); }

  [[nodiscard]] std::string_view text(std::size_t row) const {
    const std::int64_t begin = row == 0 ? 0 : numbers[row - 1];
    return {characters.data() + begin, static_cast<std::size_t>(numbers[row] - begin)};
  }

  /// Rows past the end have no value.
  [[nodiscard]] Value get(std::size_t row) const {
    if (row >= size() || present[row] == 0) return {};
    if (textual) return std::string(text(row));
    return numbers[row];
  }

  /// Grows the column to reach `row`. A value of the wrong kind is a FormatError.
  void set(std::size_t row, const Value& value) {
    if (has_value(value) && std::holds_alternative<std::string>(value) != textual) {
      throw FormatError("a value does not match its field's type");
    }
    if (row >= size()) grow(row + 1);
    present[row] = has_value(value) ? 1 : 0;
    if (textual) {
      set_text(row, has_value(value) ? std::string_view(std::get<std::string>(value)) : std::string_view(""));
    } else {
      numbers[row] = has_value(value) ? std::get<std::int64_t>(value) : 0;
    }
  }

  /// Adds rows without a value until there are `rows`.
  void grow(std::size_t rows) {
    if (rows <= size()) return;
    present.resize(rows);
    numbers.resize(rows, static_cast<std::int64_t>(characters.size()));
  }

  bool operator==(const Column&) const = default;

  bool textual;                       ///< Text or bytes, as opposed to numbers.
  std::vector<std::uint8_t> present;  ///< 1 where the row has a value.
  std::vector<std::int64_t> numbers;  ///< Each number (0 for none), or where each row ends in `characters`.
  std::string characters;

 private:
  void set_text(std::size_t row, std::string_view replacement) {
    const std::size_t old_size = text(row).size();
    characters.replace(static_cast<std::size_t>(numbers[row]) - old_size, old_size, replacement);
    const auto growth = static_cast<std::int64_t>(replacement.size() - old_size);
    for (std::size_t later = row; growth != 0 && later < size(); ++later) numbers[later] += growth;
  }
};

/// The columns of one group, in the group's order and all of one length.
using ColumnRefs = std::vector<const Column*>;

}  // namespace record
}  // namespace kestrel
