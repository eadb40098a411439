// What the reports that were given up had changed reaches terminals with its pages, in one cycle.
#pragma once

#include <algorithm>

#include "base/record/basics.h"

namespace kestrel::failover {

class Reairing {
 public:
  /// The air has been heard for `span` more. `cycle` is the one that is planned now.
  void pass(Version given_up, Duration span, Duration cycle) {
    if (std::exchange(given_up_, given_up) != given_up) heard_for_ = cycle_ = span = {};
    heard_for_ += span;
    cycle_ = std::max(cycle_, cycle);
    // A real cycle can be longer than the plan.
    if (heard_for_ > cycle_ * 5 / 4) reaired_ = given_up_;
  }

  /// Every page has aired since the reports up to this one were given up.
  [[nodiscard]] Version reaired() const { return reaired_; }

 private:
  Version given_up_ = 0;
  Version reaired_ = 0;
  Duration heard_for_{};
  Duration cycle_{};
};

}  // namespace kestrel::failover
