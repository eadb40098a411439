// One terminal's repair and gap logic, as shipped, run on packets without their contents.
#pragma once

#include "lab/crowd/air_map.h"
#include "lab/workload/weather.h"

namespace kestrel::lab::crowd {

inline constexpr Duration kNever = Duration::max();
/// How often a terminal runs its timers.
inline constexpr Duration kTick = std::chrono::milliseconds(20);

/// All that comes after the warm-up.
struct Hearing {
  struct Gap {
    Duration start{};
    Duration end = kNever;
  };
  struct Skip {
    Duration at{};
    Version from = 0;
    Version to = 0;
  };

  std::vector<Duration> completed;  ///< By block.
  std::vector<Gap> gaps;
  std::vector<Skip> skips;
  /// Times that it was willing to answer, though it had passed over a version or fallen behind the air.
  std::uint64_t unnoticed = 0;
};

/// Nothing is lost during the warm-up.
Hearing listen(const AirMap& air, Weather weather, Duration warm_up);

}  // namespace kestrel::lab::crowd
