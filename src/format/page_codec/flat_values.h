// Many values in two blocks of memory.
#pragma once

#include "base/record/value.h"

namespace kestrel::page_codec {

/// Texts have passed the room that their caller gave them.
struct TooMuchText : std::exception {};

class FlatValues {
 public:
  /// From now on set() throws TooMuchText past this many characters.
  void limit_text(std::size_t characters) { most_characters_ = characters; }
  /// Adds cells without values, and returns the first of them.
  std::size_t add(std::size_t count) {
    cells_.resize(cells_.size() + count);
    return cells_.size() - count;
  }
  void reserve(std::size_t cells) { cells_.reserve(cells); }
  void set(std::size_t cell, std::int64_t number) { cells_[cell] = {number, 0, Kind::kNumber}; }
  /// A character other than zero follows the text.
  void set(std::size_t cell, std::string_view text, char last = 0) {
    cells_[cell] = {std::ssize(characters_), static_cast<std::uint32_t>(text.size() + (last != 0 ? 1 : 0)),
                    Kind::kText};
    characters_ += text;
    if (last != 0) characters_ += last;
    if (characters_.size() > most_characters_) throw TooMuchText();
  }

  [[nodiscard]] std::size_t size() const { return cells_.size(); }
  [[nodiscard]] bool has_value(std::size_t cell) const { return cells_[cell].kind != Kind::kNone; }
  [[nodiscard]] bool is_text(std::size_t cell) const { return cells_[cell].kind == Kind::kText; }
  /// For a cell that is not a text. Zero if it has no value.
  [[nodiscard]] std::int64_t number(std::size_t cell) const { return cells_[cell].number; }
  /// For a cell that is not a number. Empty if it has no value. It is good until the next change.
  [[nodiscard]] std::string_view text(std::size_t cell) const {
    return {characters_.data() + cells_[cell].number, cells_[cell].size};
  }
  [[nodiscard]] Value get(std::size_t cell) const {
    if (is_text(cell)) return std::string(text(cell));
    return has_value(cell) ? Value(number(cell)) : Value();
  }
  [[nodiscard]] std::vector<Value> get(std::size_t first, std::size_t count) const {
    std::vector<Value> values;
    values.reserve(count);
    for (std::size_t cell = first; cell < first + count; ++cell) values.push_back(get(cell));
    return values;
  }

 private:
  enum class Kind : std::uint8_t { kNone, kNumber, kText };
  struct Cell {
    std::int64_t number = 0;  ///< Or where the text begins.
    std::uint32_t size = 0;
    Kind kind = Kind::kNone;
  };

  std::vector<Cell> cells_;
  std::string characters_;
  std::size_t most_characters_ = SIZE_MAX;
};

}  // namespace kestrel::page_codec
