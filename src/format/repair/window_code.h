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
  std::uint64_t packet =
      0;  ///< It seeds the coefficients: a repair packet's id, or a sum's number in its lane.

  bool operator==(const RowSum&) const = default;
};

/// A lane's sum with this number, over the rows from `first` up to `end`.
constexpr RowSum lane_sum(std::uint64_t number, std::uint8_t classes, std::uint64_t first, std::uint64_t end,
                          std::size_t row_bytes) {
  return {{first, end * row_bytes, classes}, static_cast<std::uint8_t>(number % classes), number};
}

/// The first row from `from` on that is of a class.
constexpr std::uint64_t first_of_class(std::uint64_t from, std::uint8_t row_class, std::uint8_t classes) {
  return from + (row_class + classes - from % classes) % classes;
}

/// Never zero.
std::uint8_t coefficient(wire::BlockId packet, std::uint64_t row);

/// Given a row and how many of its bytes are in the window, says how many at its start are to be left out.
using LeftOut = std::function<std::size_t(std::uint64_t row, std::size_t bytes)>;

/// The sum, as long as one row. The buffer must hold all that is not left out.
Bytes sum_rows(const StreamBuffer& buffer, const RowSum& sum, const LeftOut& left_out = nullptr);

}  // namespace kestrel::repair
