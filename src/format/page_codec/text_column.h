// The text that has been coded so far in one column of a page.
#pragma once

#include <algorithm>
#include <array>

#include "base/record/limits.h"
#include "base/record/value.h"

namespace kestrel::page_codec {

class TextColumn {
 public:
  /// A row's text, less any check digit. A row without a value repeats the row before it.
  struct Cell {
    std::uint32_t begin = kSlack;
    std::uint32_t size = 0;
    std::uint8_t label = 0;  ///< Which of the model's whole values it is, counting from 1, or else 0.
    char check = 0;          ///< The check digit that follows it, if any.
  };

  /// The first row has two empty ones before it.
  [[nodiscard]] const Cell& cell(int row) const { return cells_[row + 2]; }
  [[nodiscard]] std::string_view text(int row) const {
    return {&characters_[cell(row).begin], cell(row).size};
  }
  /// The text of all finished rows. One that repeats an earlier row may not be in it twice.
  [[nodiscard]] std::string_view past() const { return {&characters_[kSlack], begin_ - kSlack}; }
  /// The row being built.
  [[nodiscard]] std::span<char> draft() { return {&characters_[begin_], end_ - begin_}; }

  /// The last eight characters of a row, the very last in the top byte, and zeros for any that it lacks.
  [[nodiscard]] std::uint64_t ending(int row) const {
    std::uint64_t word = 0;
    std::memcpy(&word, &characters_[cell(row).begin + cell(row).size - sizeof word], sizeof word);
    const std::size_t missing = sizeof word - std::min<std::size_t>(cell(row).size, sizeof word);
    return missing == sizeof word ? 0 : word >> 8 * missing << 8 * missing;
  }

  [[nodiscard]] bool equals(int row, std::string_view whole) const {
    if (cell(row).check == 0) return text(row) == whole;
    return whole.ends_with(cell(row).check) && text(row) == whole.substr(0, whole.size() - 1);
  }
  [[nodiscard]] bool sorts_after(int row, std::string_view whole) const {
    const std::string_view body = text(row);
    if (cell(row).check == 0 || !whole.starts_with(body)) return body > whole;
    return std::string_view(&cell(row).check, 1) > whole.substr(body.size());
  }
  /// The length of all values so far, repeated ones too.
  [[nodiscard]] std::size_t given_bytes() const { return given_bytes_; }

  void clear() {
    begin_ = end_ = kSlack;
    given_bytes_ = 0;
  }

  /// Lengthens the draft. Views of this column may not outlive the call. Throws FormatError.
  std::span<char> extend(std::size_t count) {
    if (count > kMaxRecordBytes - (end_ - begin_)) throw FormatError("a text is too long");
    if (end_ + count + kSlack > characters_.size()) characters_.resize(2 * (end_ + count + kSlack));
    end_ += count;
    return {&characters_[end_ - count], count};
  }

  /// `text` lies outside this column.
  void append(std::string_view text) { std::ranges::copy(text, extend(text.size()).begin()); }

  /// The same, if kSlack more bytes can be read after it. It may put a space first.
  void append_padded(std::string_view text, bool spaced = false) {
    char* const to = extend(text.size() + (spaced ? 1 : 0)).data();
    *to = ' ';
    copy_loosely(text.data(), text.size(), to + (spaced ? 1 : 0));
  }

  /// Appends part of a finished row. `from` is on the scale of Cell::begin.
  void repeat(std::size_t from, std::size_t count) {
    char* const to = extend(count).data();
    copy_loosely(&characters_[from], count, to);
  }
  void repeat_past(std::size_t from, std::size_t count) { repeat(kSlack + from, count); }

  /// Returns the length of the row's whole value. `to` has room for kSlack more.
  std::size_t copy_with_check(int row, char* to) const {
    const Cell source = cell(row);
    copy_loosely(&characters_[source.begin], source.size, to);
    to[source.size] = source.check;
    return source.size + (source.check != 0 ? 1 : 0);
  }

  /// Makes the draft this row's text.
  void finish(int row, std::uint8_t label) {
    cells_[row + 2] = {static_cast<std::uint32_t>(begin_), static_cast<std::uint32_t>(end_ - begin_), label};
    begin_ = end_;
  }
  void finish_as(int row, int earlier_row) { cells_[row + 2] = cell(earlier_row); }
  void count_given(int row) { given_bytes_ += cell(row).size; }
  void set_check(int row, char check) { cells_[row + 2].check = check; }

  /// Room around the text, which lets short copies move a fixed number of bytes.
  static constexpr std::size_t kSlack = 32;

 private:
  static void copy_loosely(const char* from, std::size_t count, char* to) {
    for (std::size_t at = 0; at < count; at += kSlack) {
      std::array<char, kSlack> chunk;
      std::memcpy(chunk.data(), from + at, kSlack);
      std::memcpy(to + at, chunk.data(), kSlack);
    }
  }

  std::vector<char> characters_ = std::vector<char>(2 * kSlack);
  std::size_t begin_ = kSlack;
  std::size_t end_ = kSlack;
  std::size_t given_bytes_ = 0;
  std::array<Cell, kSlotsPerPage + 2> cells_;
};

}  // namespace kestrel::page_codec
