// An answer's records by columns, in two flat blocks of memory.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace kestrel {
inline namespace v1 {

enum class KeyStatus : std::uint8_t {
  kAbsent,  ///< The key is certainly not listed at this version.
  kPresent,
  kNotHeard,     ///< It belongs to a channel that this terminal does not hear, so nothing is known of it.
  kNotEntitled,  ///< It belongs to a channel that this reader may not read.
};

/// What a cell holds. A number is an int, a decimal's digits or a timestamp's nanoseconds. Bytes are text.
enum class CellKind : std::uint8_t { kNone, kNumber, kText };

/// One row for each key and one column for each field. Rows may be filled in any order, and different
/// threads may set different numbers and statuses at once. Views last until the table is next changed.
class RecordTable {
 public:
  RecordTable() = default;
  /// Every key is empty and absent, and no cell has a value.
  RecordTable(std::size_t rows, std::size_t columns)
      : rows_(rows), columns_(columns), words_(words_for(rows, columns)) {}

  [[nodiscard]] std::size_t rows() const { return rows_; }
  [[nodiscard]] std::size_t columns() const { return columns_; }

  [[nodiscard]] std::string_view key(std::size_t row) const { return text_at(words_[row]); }
  [[nodiscard]] KeyStatus status(std::size_t row) const { return KeyStatus{marks()[row]}; }
  [[nodiscard]] bool present(std::size_t row) const { return status(row) == KeyStatus::kPresent; }
  [[nodiscard]] CellKind kind(std::size_t row, std::size_t column) const {
    return CellKind{marks()[cell(row, column)]};
  }
  [[nodiscard]] std::int64_t number(std::size_t row, std::size_t column) const {
    return words_[cell(row, column)];
  }
  /// Empty unless the cell holds text.
  [[nodiscard]] std::string_view text(std::size_t row, std::size_t column) const {
    return kind(row, column) == CellKind::kText ? text_at(number(row, column)) : std::string_view("");
  }

  /// A whole column of a numeric field, with 0 where there is no value.
  [[nodiscard]] std::span<const std::int64_t> numbers(std::size_t column) const {
    return {words_.data() + cell(0, column), rows_};
  }
  /// A column's CellKind for each row, and each row's KeyStatus.
  [[nodiscard]] std::span<const std::uint8_t> kinds(std::size_t column) const {
    return {marks() + cell(0, column), rows_};
  }
  [[nodiscard]] std::span<const std::uint8_t> statuses() const { return {marks(), rows_}; }

  void set_key(std::size_t row, std::string_view key) { words_[row] = append(key); }
  void set_status(std::size_t row, KeyStatus status) { marks()[row] = static_cast<std::uint8_t>(status); }
  void set_number(std::size_t row, std::size_t column, std::int64_t number) {
    set(cell(row, column), CellKind::kNumber, number);
  }
  void set_text(std::size_t row, std::size_t column, std::string_view text) {
    set(cell(row, column), CellKind::kText, append(text));
  }
  /// Fills a row from another table, which has at least as many columns.
  void copy_row(std::size_t row, const RecordTable& from, std::size_t from_row);
  /// Whether a row has the same key, status and cells as that of a table with as many columns.
  [[nodiscard]] bool same_row(std::size_t row, const RecordTable& other, std::size_t other_row) const;
  /// Drops the rows and columns past these.
  void keep_first(std::size_t rows, std::size_t columns);

  bool operator==(const RecordTable& other) const;

  /// The two blocks, which are all that another process needs besides the shape.
  [[nodiscard]] std::span<const std::int64_t> words() const { return words_; }
  [[nodiscard]] std::span<std::int64_t> words() { return words_; }
  [[nodiscard]] std::string_view characters() const { return characters_; }
  [[nodiscard]] static constexpr std::size_t words_for(std::size_t rows, std::size_t columns) {
    return rows * (columns + 1) + (rows * (columns + 1) + 7) / 8;
  }
  /// Takes another table's blocks. If they are damaged, reading a text may throw std::out_of_range.
  void assign(std::size_t rows, std::size_t columns, const void* words, std::string_view characters);

 private:
  [[nodiscard]] std::size_t cell(std::size_t row, std::size_t column) const {
    return (column + 1) * rows_ + row;
  }
  [[nodiscard]] const std::uint8_t* marks() const {
    return reinterpret_cast<const std::uint8_t*>(words_.data() + cell(0, columns_));
  }
  std::uint8_t* marks() { return reinterpret_cast<std::uint8_t*>(words_.data() + cell(0, columns_)); }
  void set(std::size_t place, CellKind kind, std::int64_t word) {
    words_[place] = word;
    marks()[place] = static_cast<std::uint8_t>(kind);
  }
  std::int64_t append(std::string_view text) {
    const auto word = static_cast<std::int64_t>(characters_.size() << 24U | text.size());
    characters_ += text;
    return word;
  }
  [[nodiscard]] std::string_view text_at(std::int64_t word) const {
    const auto bits = static_cast<std::uint64_t>(word);
    return std::string_view(characters_).substr(bits >> 24U, bits & 0xFF'FFFFU);
  }

  std::size_t rows_ = 0;
  std::size_t columns_ = 0;
  /// A word for each key and cell, column by column, and then a byte for each in the same order. A text's
  /// word has its place in `characters_` above 24 bits of length.
  std::vector<std::int64_t> words_;
  std::string characters_;
};

}  // namespace v1
}  // namespace kestrel
