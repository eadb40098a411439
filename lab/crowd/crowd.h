// Hundreds of thousands of terminals on one recorded air. docs/lab.md says what is real in it.
#pragma once

#include <nlohmann/json.hpp>

#include "lab/crowd/full_terminal.h"
#include "lab/crowd/tally.h"

namespace kestrel::lab::crowd {

struct CrowdSettings {
  workload::LinkProfile link;  ///< Its losses and fades, its count of terminals and their cache.
  std::vector<std::vector<std::string>> portfolios;
  Duration warm_up = std::chrono::seconds(60);
  Duration asking = std::chrono::seconds(35);  ///< Each terminal asks once, within this time of the warm-up.
  std::size_t sample = 100;                    ///< How many also run as full terminals.
  std::size_t decoding = 1000;  ///< How many run the shipped repair. The rest count its equations.
  std::size_t threads = 1;
};

struct Outcome {
  Figures figures;
  Figures curves;  ///< Under a name for each line of a plot.
};

Outcome run_crowd(const RecordedAir& air, CrowdSettings settings);

}  // namespace kestrel::lab::crowd
