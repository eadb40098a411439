// The text that has been coded so far in one column, for a segment in each lane.
#pragma once

#include "base/record/lexicon.h"
#include "base/record/limits.h"
#include "base/record/prefetch.h"
#include "base/record/value.h"
#include "format/page_codec/lanes.h"

namespace kestrel::page_codec {

/// Room around a text, which lets short copies move a fixed number of bytes.
inline constexpr std::size_t kTextSlack = Lexicon::kSlack;

/// May read and write up to kTextSlack bytes too many.
inline void copy_loosely(const char* from, std::size_t count, char* to) {
  std::size_t at = 0;
  do {
    std::array<char, kTextSlack> chunk;
    std::memcpy(chunk.data(), from + at, kTextSlack);
    std::memcpy(to + at, chunk.data(), kTextSlack);
  } while ((at += kTextSlack) < count);
}

template <std::size_t Width>
class TextColumn {
 public:
  using Sizes = Lanes<std::uint32_t, Width>;

  /// A row's texts, less any check digits. A cell without a value repeats the one above it.
  struct Cells {
    Sizes begins;  ///< From the start of the lane's characters.
    Sizes sizes;
    Lanes<std::uint8_t, Width>
        labels;  ///< Which of the model's whole values it is, counting from 1, or else 0.
  };

  /// Starts afresh, keeping the storage.
  void clear(int rows) {
    cells_.make_room(rows + 2);
    cells(-2) = cells(-1) = {};
    fill(begins, 0);
    fill(ends, 0);
  }

  /// The first row has two empty ones before it.
  [[nodiscard]] const Cells& cells(int row) const { return cells_.data()[row + 2]; }
  [[nodiscard]] Cells& cells(int row) { return cells_.data()[row + 2]; }
  [[nodiscard]] const char* characters(std::size_t lane) const {
    return characters_.data() + lane * stride_ + kTextSlack;
  }
  [[nodiscard]] char* characters(std::size_t lane) {
    return characters_.data() + lane * stride_ + kTextSlack;
  }
  [[nodiscard]] std::string_view text(int row, std::size_t lane = 0) const {
    return {characters(lane) + cells(row).begins[lane], cells(row).sizes[lane]};
  }
  /// The text of all finished rows. One that repeats an earlier row may not be in it twice.
  [[nodiscard]] std::string_view past(std::size_t lane = 0) const { return {characters(lane), begins[lane]}; }
  /// The row being built.
  [[nodiscard]] std::span<char> draft(std::size_t lane) {
    return {characters(lane) + begins[lane], ends[lane] - begins[lane]};
  }

  /// The last eight characters of a row, the very last in the top byte, and zeros for any that it lacks.
  [[nodiscard]] std::uint64_t ending(int row, std::size_t lane) const {
    const std::string_view whole = text(row, lane);
    std::uint64_t word = 0;
    std::memcpy(&word, whole.data() + whole.size() - sizeof word, sizeof word);
    const std::size_t half_missing = 4 * (sizeof word - std::min(whole.size(), sizeof word));
    return word & UINT64_MAX << half_missing << half_missing;
  }

  /// Makes room to lengthen a draft. Views of this column may not outlive the call. Throws FormatError.
  void reserve(std::size_t count, std::size_t lane) {
    if (ends[lane] + count + 2 * kTextSlack > stride_) [[unlikely]]
      grow(count, lane);
  }

  /// Lengthens a draft, as reserve() does, and returns where the new characters go.
  char* extend(std::size_t count, std::size_t lane) {
    reserve(count, lane);
    return characters(lane) + std::exchange(ends[lane], ends[lane] + static_cast<std::uint32_t>(count));
  }

  /// `text` lies outside this column.
  void append(std::string_view text, std::size_t lane = 0) {
    std::ranges::copy(text, extend(text.size(), lane));
  }

  /// The same, if kTextSlack more bytes can be read after it. It may put a space first.
  void append_padded(std::string_view text, std::size_t lane, bool spaced = false) {
    char* const to = extend(text.size() + (spaced ? 1 : 0), lane);
    *to = ' ';
    copy_loosely(text.data(), text.size(), to + (spaced ? 1 : 0));
  }

  /// Appends part of the past.
  void repeat(std::size_t from, std::size_t count, std::size_t lane) {
    char* const to = extend(count, lane);
    copy_loosely(characters(lane) + from, count, to);
  }

  [[nodiscard]] std::size_t heap_bytes() const { return characters_.bytes() + cells_.bytes(); }

  // Where each draft lies among its lane's characters.
  Sizes begins{};
  Sizes ends{};

 private:
  /// Strides are odd numbers of lines, so that lanes do not compete for the same places in a processor's
  /// cache.
  [[gnu::noinline]] void grow(std::size_t count, std::size_t lane) {
    if (ends[lane] - begins[lane] + count > kMaxRecordBytes) throw FormatError("a text is too long");
    const std::size_t stride = (2 * (ends[lane] + count + 2 * kTextSlack) / kLineBytes | 1U) * kLineBytes;
    Scratch<char> larger(Width * stride);
    for (std::size_t each = 0; each < Width; ++each)
      std::copy_n(characters(each), ends[each], larger.data() + each * stride + kTextSlack);
    characters_ = std::move(larger);
    stride_ = stride;
  }

  std::size_t stride_ = 5 * kLineBytes;
  Scratch<char> characters_{Width * stride_};
  Scratch<Cells> cells_;
};

}  // namespace kestrel::page_codec
