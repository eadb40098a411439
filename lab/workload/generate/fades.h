// When, where and for how long terminals lose the signal.
#pragma once

#include <vector>

#include "lab/workload/generate/scenario.h"

namespace kestrel::lab::generate {

/// It adds `loss` in one of `regions` equal shares of the terminals.
struct Fade {
  std::int64_t start_ms = 0;
  std::int64_t length_ms = 0;
  std::size_t region = 0;
  std::size_t regions = 1;
  double loss = 1;
};

std::vector<Fade> fades_of(const Scenario& scenario);

}  // namespace kestrel::lab::generate
