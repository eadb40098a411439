// A smoothed rate.
#pragma once

#include <cmath>

#include "base/record/basics.h"

namespace kestrel::broadcast {

class Meter {
 public:
  explicit Meter(Duration memory) : memory_(seconds(memory)) {}

  void add(std::size_t amount) { pending_ += static_cast<double>(amount); }

  /// Folds in what was added during `elapsed`.
  void settle(Duration elapsed) {
    if (elapsed <= Duration::zero()) return;
    const double weight = -std::expm1(-seconds(elapsed) / memory_);
    rate_ += weight * (pending_ / seconds(elapsed) - rate_);
    pending_ = 0;
  }

  [[nodiscard]] double per_second() const { return rate_; }

 private:
  double memory_;
  double pending_ = 0;
  double rate_ = 0;
};

}  // namespace kestrel::broadcast
