// The sliding-window erasure code: a repair packet is a random sum of the rows of one class in a window.
#pragma once

#include <functional>

#include "format/repair/stream_buffer.h"
#include "format/wire/frames.h"
#include "format/wire/packet.h"

namespace kestrel::repair {

/// Which sum one repair packet holds.
struct RowSum {
  wire::RepairWindow window;
  std::uint8_t row_class = 0;
  wire::BlockId packet = 0;  ///< It seeds the coefficients.

  bool operator==(const RowSum&) const = default;
};

/// The first row from `from` on that is of a class.
constexpr std::uint64_t first_of_class(std::uint64_t from, std::uint8_t row_class, std::uint8_t classes) {
  return from + (row_class + classes - from % classes) % classes;
}

/// Bits that look random, and that both ends can work out.
constexpr std::uint32_t scramble(std::uint64_t seed, std::uint64_t number) {
  std::uint64_t mixed = (seed ^ (seed >> 32U)) * 0x9E37'79B9'7F4A'7C15U + number;
  for (int round = 0; round < 2; ++round) mixed = (mixed ^ (mixed >> 32U)) * 0xD6E8'FEB8'6659'FD93U;
  return mixed >> 32U;
}

/// Never zero.
constexpr std::uint8_t coefficient(std::uint64_t seed, std::uint64_t row) {
  return scramble(seed, row) % 255 + 1;
}

/// Given a row and how many of its bytes are in the window, says how many at its start are to be left out.
using LeftOut = std::function<std::size_t(std::uint64_t row, std::size_t bytes)>;

/// The sum, as long as one row. The buffer must hold all that is not left out.
Bytes sum_rows(const StreamBuffer& buffer, const RowSum& sum, const LeftOut& left_out = nullptr);

}  // namespace kestrel::repair
