// One seeded run: faults, with every answer checked, and then healing and a demand for progress.
#pragma once

#include "lab/simulate/trader.h"

namespace kestrel::lab::simulate {

inline constexpr const char* kPinsNeedLighterLoad = "runs whose pins finish only under a lighter load";
inline constexpr const char* kPinsOutgrowTheirShare =
    "runs whose pins need a lighter load because changes outgrow the share of old values";

struct RunResult {
  std::optional<std::string> failure;
  Tally tally;
  wire::Digest air_digest{};  ///< Of every datagram sent.

  bool operator==(const RunResult&) const = default;
};

/// The same seed and build always give the same result. `trace` prints the run's settings and events.
RunResult simulate(std::uint64_t seed, bool trace = false);

}  // namespace kestrel::lab::simulate
