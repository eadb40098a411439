// A smoothed rate.
#pragma once

#include <cmath>

#include "base/record/basics.h"

namespace kestrel::broadcast {

class Meter {
 public:
  explicit Meter(Duration memory) : memory_(seconds(memory)) {}

  void add(std::size_t amount) { pending_ += static_cast<double>(amount); }

  /// Folds in what was added during `elapsed`. At first the rate is the plain mean, so it need not climb from
  /// zero.
  void settle(Duration elapsed) {
    if (elapsed <= Duration::zero()) return;
    const double span = seconds(std::min(elapsed, kLongestStep));
    metered_ += span;
    const double weight = std::max(-std::expm1(-span / memory_), span / metered_);
    rate_ += weight * (pending_ / seconds(elapsed) - rate_);
    pending_ = 0;
  }
  /// For a rate that is not being measured.
  void assume(double rate) { rate_ = rate; }

  [[nodiscard]] double per_second() const { return rate_; }

 private:
  static constexpr Duration kLongestStep = std::chrono::seconds(1);

  double memory_;
  double metered_ = 0;
  double pending_ = 0;
  double rate_ = 0;
};

}  // namespace kestrel::broadcast
