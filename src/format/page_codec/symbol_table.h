// The fixed probabilities of the symbols in one context.
#pragma once

#include <array>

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
  Symbol symbol;
  std::uint16_t start;
  std::uint16_t size;
};

class SymbolTable {
 public:
  /// Holds the escape alone.
  SymbolTable() { finish(0); }
  /// The escape gets at least one part in 2 ^ (`escape_bits` + 1), for data that drifts away from the sample.
  SymbolTable(const SymbolCounts& counts, unsigned escape_bits);
  /// Throws FormatError.
  explicit SymbolTable(Reader& in);
  void write(Writer& out) const;

  /// The escape's share if the symbol has none.
  [[nodiscard]] Share share_of(Symbol symbol) const {
    const Entry* found = &entries_[bits::last_not_above(std::span(entries_), symbol, &Entry::symbol)];
    return share(found->symbol == symbol ? found : &entries_[entries_.size() - 2]);
  }

  [[nodiscard]] Share share_at(std::uint32_t point) const {
    const Entry* found = &entries_[guide_[point >> guide_shift_]];
    found += found[1].start <= point ? 1 : 0;
    while (found[1].start <= point) ++found;
    return share(found);
  }

  [[nodiscard]] std::size_t heap_bytes() const {
    return entries_.capacity() * sizeof(Entry) + guide_.size() * sizeof(std::uint16_t) + spelled_.size();
  }

 private:
  struct Entry {
    Symbol symbol;
    std::uint16_t start;
  };

  explicit SymbolTable(ByteView spelled);

  static Share share(const Entry* entry) {
    return {entry->symbol, entry->start, static_cast<std::uint16_t>(entry[1].start - entry->start)};
  }
  /// Gives the escape all that lies above `used`.
  void finish(std::uint32_t used);

  std::vector<Entry> entries_;        ///< By symbol, then the escape, then an end marker.
  std::vector<std::uint16_t> guide_;  ///< The entry at which each equal step of the range begins.
  unsigned guide_shift_ = 0;
  Bytes spelled_;
};

}  // namespace kestrel::page_codec
