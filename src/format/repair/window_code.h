// Sums over a stream of reports, whose last row may still be growing.
#pragma once

#include <functional>

#include "format/repair/stream_buffer.h"
#include "format/repair/sum_code.h"
#include "format/wire/frames.h"
#include "format/wire/packet.h"

namespace kestrel::repair {

/// Which sum one repair packet holds.
struct RowSum {
  wire::RepairWindow window;
  std::uint8_t row_class = 0;
  wire::PacketId packet;  ///< It seeds the coefficients.

  [[nodiscard]] Sum terms(std::size_t row_bytes) const;
  bool operator==(const RowSum&) const = default;
};

/// Given a row and how many of its bytes are in the window, says how many at its start are to be left out.
using LeftOut = std::function<std::size_t(std::uint64_t row, std::size_t bytes)>;

/// The sum, as long as one row. The buffer must hold all that is not left out.
Bytes sum_rows(const StreamBuffer& buffer, const RowSum& sum, const LeftOut& left_out = nullptr);

}  // namespace kestrel::repair
