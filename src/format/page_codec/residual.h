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

/// All in 64 bits, so that a loop of it needs vectors of only one kind.
struct WideSpelling {
  constexpr WideSpelling(std::int64_t residual, Symbol first_symbol) {
    const auto negative = static_cast<std::uint64_t>(residual >> 63U);
    const std::uint64_t magnitude = (static_cast<std::uint64_t>(residual) ^ negative) - negative;
    bit_count =
        63 - kSizeClassBits - static_cast<std::uint64_t>(std::countl_zero(magnitude | (kLoneMagnitudes - 1)));
    const std::uint64_t leading = magnitude >> bit_count;
    symbol = first_symbol + 2 * ((bit_count << kSizeClassBits) + leading) - negative;
    bits = magnitude - (leading << bit_count);
  }

  std::uint64_t symbol;
  std::uint64_t bit_count;
  std::uint64_t bits;
};

constexpr Spelling spell_residual(std::int64_t residual, Symbol first_symbol = 0) {
  const WideSpelling wide(residual, first_symbol);
  return {static_cast<Symbol>(wide.symbol), static_cast<std::uint8_t>(wide.bit_count), wide.bits};
}

template <std::size_t Width>
void spell_residuals(const Lanes<std::int64_t, Width>& residuals, Symbol first_symbol,
                     Lanes<Symbol, Width>& symbols, Lanes<std::uint8_t, Width>& bit_counts,
                     Lanes<std::uint64_t, Width>& plain) {
  each_lane<Width>([&](std::size_t lane) {
    const WideSpelling wide(residuals[lane], first_symbol);
    symbols[lane] = static_cast<Symbol>(wide.symbol);
    bit_counts[lane] = static_cast<std::uint8_t>(wide.bit_count);
    plain[lane] = wide.bits;
  });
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
