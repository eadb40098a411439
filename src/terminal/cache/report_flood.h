// Tells a lasting flood of reports from a burst.
#pragma once

#include <algorithm>
#include <utility>

#include "base/record/basics.h"

namespace kestrel::core {

/// A bucket that reports fill, and that leaks at the highest rate at which snapshots cannot lengthen each
/// other's waits without end. A burst that a snapshot could be held through leaves less than half a cache in
/// it.
class ReportFlood {
 public:
  /// `received` counts the bytes of all reports so far. `cycles` have passed since the last call.
  void observe(std::uint64_t received, double cycles, std::size_t cache_bytes) {
    const auto arrived = static_cast<double>(received - std::exchange(received_, received));
    level_ =
        std::clamp(level_ + arrived / static_cast<double>(cache_bytes + 1) - kLeak * cycles, 0.0, kHighest);
  }
  [[nodiscard]] bool is_on() const { return level_ > kFlooded; }

 private:
  /// Caches in each cycle. Below this, either pages air faster than reports evict them, or the market leaves
  /// room for the two cycles of reports that a snapshot can live through.
  static constexpr double kLeak = 1.0 / 3;
  static constexpr double kFlooded = 0.5;
  /// A lull does not end a flood, and its real end is soon noticed.
  static constexpr double kHighest = 0.6;

  std::uint64_t received_ = 0;
  double level_ = 0;  ///< In caches.
};

}  // namespace kestrel::core
