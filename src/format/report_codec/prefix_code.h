// A Huffman code for a few symbols, which travels with the data that it codes.
#pragma once

#include <array>

#include "format/bits/bit_stream.h"

namespace kestrel::report_codec {

class PrefixCode {
 public:
  static constexpr std::size_t kMaxSymbols = 64;

  /// One count for each symbol, and at least one symbol.
  explicit PrefixCode(std::span<const std::size_t> counts);
  /// Throws FormatError.
  PrefixCode(bits::BitReader& in, std::size_t symbols);
  void write_lengths(bits::BitWriter& out) const;

  void put(bits::BitWriter& out, std::size_t symbol) const { out.bits(codes_[symbol], lengths_[symbol]); }

  /// The symbol whose code starts these bits.
  [[nodiscard]] std::size_t symbol_in(std::uint64_t bits) const {
    return symbols_by_bits_[bits::low_bits(bits, longest_)];
  }
  [[nodiscard]] unsigned length_of(std::size_t symbol) const { return lengths_[symbol]; }

  static constexpr unsigned kLongestCode = 8;

 private:
  void assign_codes();

  std::size_t symbols_;
  unsigned longest_ = 0;
  std::array<std::uint8_t, kMaxSymbols> lengths_{};
  std::array<std::uint8_t, kMaxSymbols> codes_{};
  std::array<std::uint8_t, 1U << kLongestCode> symbols_by_bits_{};
};

}  // namespace kestrel::report_codec
