// Turns reads.jsonl into one plan for each terminal that is played.
#pragma once

#include "lab/bench/recording/event_log.h"

namespace kestrel::lab::recording {

struct PlanSettings {
  std::size_t terminals = 0;          ///< Spread evenly over the workload's. Zero means all.
  Duration asking = Duration::max();  ///< Reads are asked for this long.
  double late_share = 0.1;            ///< Of the terminals, those that start late.
  std::size_t pin_one_in = 20;        ///< Of this many first reads, one is also run as a pinned snapshot.
  double pin_pause = 0;               ///< The longest pause between its steps, as a share of the cycle.
};

/// Gives the time for which reads are asked. Throws InputError.
Duration write_plans(const std::filesystem::path& workload, const RunFolder& run,
                     const PlanSettings& settings);

}  // namespace kestrel::lab::recording
