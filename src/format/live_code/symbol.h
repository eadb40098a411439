// One packet of the live code: a row of packed records, or a sum of a stripe's rows, at one version.
#pragma once

#include <bitset>
#include <vector>

#include "base/record/basics.h"
#include "base/record/bytes.h"

namespace kestrel::live_code {

/// A hash of a table's layout.
using TableName = std::uint32_t;
TableName name_of_table(ByteView layout);

/// A stripe's rows count from zero, and its parity follows them.
using SymbolIndex = std::uint8_t;
inline constexpr std::size_t kMostSymbols = 256;
using SymbolSet = std::bitset<kMostSymbols>;

inline constexpr std::uint32_t kMostStripes = (1U << 16U) - 1;

/// Any `rows` of a stripe's symbols give all of its rows.
struct StripeShape {
  std::uint32_t rows = 0;
  std::uint32_t parity = 0;

  [[nodiscard]] std::uint32_t symbols() const { return rows + parity; }
  /// How many times a symbol takes a row.
  [[nodiscard]] std::uint8_t coefficient(SymbolIndex symbol, SymbolIndex row) const;
};

struct Symbol {
  TableName table = 0;
  Version version = 0;
  std::uint16_t stripe = 0;
  SymbolIndex index = 0;
  ByteView bytes;
};

/// The most that a symbol's frame takes besides the row.
inline constexpr std::size_t kSymbolHeadingBytes = 20;

/// Gives a whole frame.
Bytes write_symbol(const Symbol& symbol);
/// Reads a frame's body, which must outlive the result. Throws FormatError.
Symbol read_symbol(ByteView body);

/// Makes `count` symbols of parity from `first` on, out of all of a stripe's rows, end to end.
std::vector<Bytes> make_parity(StripeShape shape, ByteView rows, SymbolIndex first, std::size_t count);

}  // namespace kestrel::live_code
