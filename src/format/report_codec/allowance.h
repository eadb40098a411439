// A bound on how far a report may expand.
#pragma once

#include <algorithm>

#include "base/record/basics.h"

namespace kestrel::report_codec {

/// What a report may still expand to, in cells. Well-predicted cells take no bits, so the bytes alone set no
/// limit.
class Allowance {
 public:
  static constexpr std::size_t kTextBytesPerCell = 32;

  explicit Allowance(std::size_t report_bytes) : cells_(kFreeCells + kCellsPerByte * report_bytes) {}
  /// How long a report must be for a reader to accept this many cells.
  static std::size_t bytes_for(std::size_t cells) {
    return (cells - std::min(cells, kFreeCells)) / kCellsPerByte + 1;
  }

  /// Returns `cells`, or throws FormatError.
  std::size_t spend(std::size_t cells) {
    if (cells > cells_) throw FormatError("the changes expand too far");
    cells_ -= cells;
    return cells;
  }

 private:
  static constexpr std::size_t kFreeCells = 1 << 16;
  static constexpr std::size_t kCellsPerByte = 8;

  std::size_t cells_;
};

}  // namespace kestrel::report_codec
