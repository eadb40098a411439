// A Huffman code for a few symbols, which travels with the data that it codes.
#pragma once

#include <array>

#include "format/bits/bit_stream.h"
#include "format/bits/code_lengths.h"

namespace kestrel::report_codec {

using bits::each_code;
using bits::find_code_lengths;

class PrefixCode {
 public:
  static constexpr std::size_t kMaxSymbols = 64;

  /// One count for each symbol, none of them zero, and at least one symbol.
  explicit PrefixCode(std::span<const std::size_t> counts);
  /// Throws FormatError.
  PrefixCode(bits::BitReader& in, std::size_t symbols);
  void write_lengths(bits::BitWriter& out) const;

  [[nodiscard]] unsigned code_of(std::size_t symbol) const { return codes_[symbol]; }

  /// The symbol whose code starts the bits of each index. There are a power of two.
  [[nodiscard]] ByteView symbols_by_bits() const {
    return {symbols_by_bits_.data(), std::size_t{1} << longest_};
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
