// One terminal's repair and gap logic, as shipped. Only reports and their repair have contents.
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

  /// What was had of a block that stopped short.
  struct Salvage {
    Duration at{};
    wire::ShardFlags shards;
  };

  /// When that frame came, or kNever.
  [[nodiscard]] Duration arrival(const AirMap::Chance& chance) const;

  std::vector<Duration> completed;  ///< By block.
  std::map<std::uint32_t, Salvage> salvaged;
  /// While each section is not served. The other section waits for the first too.
  BySection<std::vector<Gap>> gaps;
  BySection<std::vector<Skip>> skips;
  std::uint64_t gaps_counted = 0;  ///< These two as a terminal's status counts them.
  std::uint64_t gaps_abandoned = 0;
  /// Times that it was willing to answer, though it had passed over a version or fallen behind the air.
  std::uint64_t unnoticed = 0;
};

/// Starts with a stretch without loss before `from`, and plays to the end of the air.
Hearing listen(const AirMap& air, const LostPackets& lost, Duration from);

}  // namespace kestrel::lab::crowd
