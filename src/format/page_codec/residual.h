// A signed number as a symbol for its sign and size, and plain bits for the rest.
#pragma once

#include "format/page_codec/symbol_stream.h"

namespace kestrel::page_codec {

/// A logarithm with two levels for each power of two.
constexpr unsigned level_of(std::uint64_t magnitude) {
  const unsigned shift = bits::width_of(magnitude | 2U) - 2;
  return 2 * shift + static_cast<unsigned>(magnitude >> shift);
}

/// A size class tells the highest bit of a magnitude and this many more. Plain bits give the rest.
inline constexpr unsigned kSizeClassBits = 2;
/// Magnitudes below this have a class each.
inline constexpr std::size_t kLoneMagnitudes = 2 << kSizeClassBits;
inline constexpr std::size_t kResidualSymbols =
    2 * (kLoneMagnitudes + ((63 - kSizeClassBits) << kSizeClassBits));

constexpr Spelling spell_residual(std::int64_t residual, Symbol first_symbol = 0) {
  const std::uint64_t magnitude = bits::magnitude_of(residual);
  const unsigned bit_count = bits::width_of(magnitude | (kLoneMagnitudes - 1)) - 1 - kSizeClassBits;
  const std::uint64_t size_class = (bit_count << kSizeClassBits) + (magnitude >> bit_count);
  return {static_cast<Symbol>(first_symbol + 2 * size_class + (residual < 0 ? 1 : 0)),
          static_cast<std::uint8_t>(bit_count), bits::low_bits(magnitude, bit_count)};
}

/// How many plain bits follow a symbol below kResidualSymbols.
constexpr Symbol residual_bits(Symbol symbol) {
  return std::max<Symbol>(symbol >> (kSizeClassBits + 1), 1) - 1;
}

constexpr std::int64_t residual_of(Symbol symbol, std::uint64_t plain) {
  const Symbol bit_count = residual_bits(symbol);
  const Symbol leading = symbol / 2 - (bit_count << kSizeClassBits);
  const std::uint64_t magnitude = std::uint64_t{leading} << std::uint64_t{bit_count} | plain;
  const std::uint64_t negative = symbol % 2;
  return static_cast<std::int64_t>((magnitude ^ (0 - negative)) + negative);
}

}  // namespace kestrel::page_codec
