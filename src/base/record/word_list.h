// The words of one field's texts, which both its pages and its reports are coded with.
#pragma once

#include <array>
#include <bit>

#include "base/record/lexicon.h"

namespace kestrel {
inline namespace record {

/// A prefix code whose bits are read lowest first.
class FixedCode {
 public:
  static constexpr unsigned kLongest = 12;

  FixedCode() = default;
  /// Takes each symbol's bits, with a further 1 above them. Throws FormatError unless the code is complete.
  explicit FixedCode(std::vector<std::uint16_t> marked_codes);

  [[nodiscard]] const std::vector<std::uint16_t>& marked_codes() const { return marked_codes_; }
  [[nodiscard]] unsigned length_of(std::size_t symbol) const {
    return static_cast<unsigned>(std::bit_width(marked_codes_[symbol])) - 1;
  }
  [[nodiscard]] unsigned bits_of(std::size_t symbol) const {
    return marked_codes_[symbol] - (1U << length_of(symbol));
  }
  /// The symbol whose code these bits begin with.
  [[nodiscard]] std::uint8_t symbol_at(std::uint64_t bits) const {
    return symbols_[bits & (symbols_.size() - 1)];
  }
  [[nodiscard]] std::size_t heap_bytes() const { return symbols_.size() + 2 * marked_codes_.size(); }

 private:
  std::vector<std::uint16_t> marked_codes_;
  Bytes symbols_;
};

/// A report gives a text as steps. Each adds a listed word, spells a run of letters, or ends the text.
struct WordList {
  static constexpr std::size_t kMostWords = 16'384;
  /// The commonest words have a step each. Each doubling of the list after them has two.
  static constexpr unsigned kLoneWords = 16;
  static constexpr unsigned kLongestRun = 16;

  static constexpr unsigned kEnd = 0;
  static constexpr unsigned kFirstWord = 1;
  static constexpr unsigned kFirstClass = kFirstWord + kLoneWords;
  static constexpr unsigned kFirstRun = kFirstClass + 2 * std::countr_zero(kMostWords / kLoneWords);
  static constexpr unsigned kSteps = kFirstRun + kLongestRun;

  /// Which code a step has. All rare words count alike, and so do all runs. A text starts as after kEnd.
  static constexpr unsigned context_after(unsigned step) {
    return step < kFirstRun ? std::min(step, kFirstClass) : kFirstClass + 1;
  }
  static constexpr unsigned kContexts = kFirstClass + 2;

  void write_codes(Writer& out) const;
  /// Throws FormatError.
  void read_codes(Reader& in);
  [[nodiscard]] std::size_t memory_bytes() const;

  Lexicon words;  ///< The commonest first.
  std::array<FixedCode, kContexts> steps;
  FixedCode letters;
};

}  // namespace record
}  // namespace kestrel
