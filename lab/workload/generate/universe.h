// The market as it stands when a run begins.
#pragma once

#include <vector>

#include "lab/workload/generate/instrument.h"
#include "lab/workload/generate/random.h"

namespace kestrel::lab::generate {

struct Universe {
  std::vector<Family> families;
  std::vector<Instrument> instruments;  ///< In key order. A few series of options are not yet listed.
};

/// Lists exactly `records` instruments.
Universe make_universe(Random& random, std::size_t records);

}  // namespace kestrel::lab::generate
