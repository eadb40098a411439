// The fixed probabilities of the symbols in one context.
#pragma once

#include <array>
#include <cstring>

#include "base/record/bytes.h"
#include "format/bits/search.h"

namespace kestrel::page_codec {

using Symbol = std::uint16_t;

inline constexpr unsigned kSymbolBits = 10;
inline constexpr std::size_t kAlphabetSize = 1 << kSymbolBits;
inline constexpr Symbol kEscape = kAlphabetSize;  ///< In every table, for the symbols that are not.
inline constexpr unsigned kProbabilityBits = 15;
inline constexpr std::uint32_t kCertainty = 1 << kProbabilityBits;

using SymbolCounts = std::array<std::uint32_t, kAlphabetSize>;

/// A symbol's part of the range from 0 to kCertainty.
struct Share {
  /// Gives symbol 0, and leaves a coder's state as it is.
  static constexpr std::uint64_t kCertainZero = std::uint64_t{kCertainty} << 48U;

  [[nodiscard]] Symbol symbol() const { return static_cast<Symbol>(packed); }
  [[nodiscard]] constexpr std::uint64_t start() const { return packed >> 16U & 0xFFFFU; }
  [[nodiscard]] constexpr std::uint64_t end() const { return packed >> 48U; }
  [[nodiscard]] std::uint64_t size() const { return end() - start(); }
  /// The start in the low half, and the end in the high.
  [[nodiscard]] constexpr std::uint32_t bounds() const { return start() | end() << 16U; }

  std::uint64_t packed;  ///< Two entries of a table, so that one load gets them.
};

class SymbolTable {
 public:
  /// Holds the escape alone.
  SymbolTable() : SymbolTable(ByteView()) {}
  /// The escape gets at least one part in 2 ^ (`escape_bits` + 1), for data that drifts away from the sample.
  SymbolTable(const SymbolCounts& counts, unsigned escape_bits);
  /// Throws FormatError.
  explicit SymbolTable(Reader& in);
  void write(Writer& out) const;

  /// The escape's share if the symbol has none.
  [[nodiscard]] Share share_of(Symbol symbol) const {
    const Entry* found =
        &block_[bits::last_not_above(std::span(block_).first(entries_), symbol, &Entry::symbol)];
    return share(found->symbol == symbol ? found : &block_[entries_ - 2]);
  }

  /// Leaves out the escape.
  template <typename Visit>
  void each_share(const Visit& visit) const {
    for (const Entry& entry : std::span(block_).first(entries_ - 2)) visit(share(&entry));
  }

  /// Has no branch. It is the share that holds the point, or seldom one that ends before it.
  [[nodiscard]] Share guess_share_at(std::uint32_t point) const { return share(guess_entry(point)); }

  [[nodiscard]] Share share_at(std::uint32_t point) const {
    const Entry* found = guess_entry(point);
    while (found[1].start <= point) ++found;
    return share(found);
  }

  [[nodiscard]] std::size_t heap_bytes() const { return block_.capacity() * sizeof(Entry); }

 private:
  struct Entry {
    Symbol symbol;
    std::uint16_t start;
  };

  explicit SymbolTable(ByteView spelled);

  static std::vector<Entry> read_entries(ByteView spelled);

  static Share share(const Entry* entry) {
    Share found{};
    std::memcpy(&found.packed, entry, sizeof found.packed);
    return found;
  }

  [[nodiscard]] const std::uint8_t* guide() const {
    return reinterpret_cast<const std::uint8_t*>(block_.data() + entries_);
  }
  [[nodiscard]] const Entry* guess_entry(std::uint32_t point) const {
    std::uint16_t place = 0;
    std::memcpy(&place, guide() + sizeof place * (point >> guide_shift_), sizeof place);
    const Entry* found = &block_[place];
    return found + (found[1].start <= point ? 1 : 0);
  }

  /// The entries by symbol, the escape and an end marker. Then a guide, which has the entry at which each
  /// equal step of the range begins. Then the table as it is written. One block takes the fewest loads and
  /// bytes.
  std::vector<Entry> block_;
  std::uint16_t entries_ = 0;
  std::uint16_t spelled_bytes_ = 0;
  std::uint8_t guide_shift_ = 0;
};

}  // namespace kestrel::page_codec
