// Which rows of one bulk stream a receiver has, by the sender's own numbers.
#pragma once

#include <vector>

#include "format/wire/manifest.h"

namespace kestrel::repair {

/// The rows from `first` up to `end`.
struct RowSpan {
  std::uint64_t first = 0;
  std::uint64_t end = 0;

  bool operator==(const RowSpan&) const = default;
};

/// A receiver that has more holes than this speaks only of the rows around the newest.
inline constexpr std::size_t kMostNamedHoles = 256;

struct HeardRows {
  /// Terminals begin afresh whenever any of this changes.
  struct Streams {
    Lineage lineage = 0;
    Epoch epoch = 0;
    std::uint32_t serial = 0;
    std::uint8_t channel = 0;

    bool operator==(const Streams&) const = default;
  };

  Streams of;
  wire::BulkStream stream = wire::kQuickStream;
  RowSpan span;                ///< It says nothing of other rows. The last of these has come.
  std::vector<RowSpan> holes;  ///< In order. The span's other rows have come, or have been solved for.

  bool operator==(const HeardRows&) const = default;
};

}  // namespace kestrel::repair
