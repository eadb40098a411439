// The options with which the bench and the grid declare another link than the one that they play.
#pragma once

#include "lab/command.h"
#include "lab/workload/link_profile.h"

namespace kestrel::lab {

inline void add_air_options(CLI::App& command, workload::AirOverrides& air) {
  command.add_option("--design-loss", air.design_loss, "Declares this loss, whatever the weather")
      ->check(CLI::Range(0.0, 0.3));
  command.add_option("--design-burst-ms", air.design_burst_ms, "Declares these bursts, whatever the weather")
      ->check(CLI::Range(0, 500));
  command.add_option("--price-period", air.price_period_s, "The seconds in which keys and prices air")
      ->check(CLI::Range(1, 600));
}

}  // namespace kestrel::lab
