// One terminal's repair and gap logic, as shipped, run on packets without their contents.
#pragma once

#include "lab/crowd/account.h"
#include "lab/crowd/air_map.h"
#include "lab/workload/weather.h"

namespace kestrel::lab::crowd {

/// How often a terminal runs its timers.
inline constexpr Duration kTick = std::chrono::milliseconds(10);

/// Places in AirMap::packets, ascending.
using LostPackets = std::vector<std::uint32_t>;

/// Nothing is lost before `from`. The weather's own clock reads zero at `zero`.
LostPackets draw_losses(const AirMap& air, workload::Weather weather, Duration from, Duration zero = {});

/// All that happens in the time watched.
struct Hearing {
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

/// Starts with a few seconds without loss before `from`, and plays to the end of the air.
Hearing listen(const AirMap& air, const LostPackets& lost, Duration from);

}  // namespace kestrel::lab::crowd
