// The market as it stands when a run begins.
#pragma once

#include <vector>

#include "lab/workload/generate/instrument.h"
#include "lab/workload/generate/random.h"

namespace kestrel::lab::generate {

struct Universe {
  std::vector<Family> families;
  std::vector<Instrument> instruments;  ///< In key order. A few series of options are not yet listed.
  std::size_t first_serial = 0;  ///< Keeps its ISINs apart from those of other universes in the same market.
};

/// Lists exactly `records` instruments.
Universe make_universe(Random& random, std::size_t records);

/// Draws how much readers want an instrument.
double draw_interest(Random& random, const Family& family, const Instrument& instrument);

}  // namespace kestrel::lab::generate
