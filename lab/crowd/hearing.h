// What one terminal loses of the air, and what it makes of the rest.
#pragma once

#include "lab/crowd/account.h"
#include "lab/crowd/air_map.h"
#include "lab/workload/weather.h"
#include "terminal/reception/gap_record.h"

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

  void observe(core::Gap gap, Duration now);
  void skipped(Section section, const Skip& skip);
  /// Works out when the bulk streams' lost rows are solved for. Only a
  /// terminal that has skipped versions waits for pages, so it does nothing for the rest.
  void mend_rows(const AirMap& air, const LostPackets& lost);
  /// When that frame came, or kNever.
  [[nodiscard]] Duration arrival(const AirMap::Chance& chance) const;

  std::vector<std::map<std::uint64_t, Duration>>
      lost_rows;  ///< By stream: when each was solved for, or kNever.
  /// While each section is not served. The other section waits for the first too.
  BySection<std::vector<Gap>> gaps;
  BySection<std::vector<Skip>> skips;
  core::GapRecord record;  ///< Counts them as a terminal's status does.
  /// Times that it was willing to answer, though it had passed over a version or fallen behind the air.
  std::uint64_t unnoticed = 0;
};

core::Gap gap_of(bool silent, const BySection<Version>& taken, Version latest_sent);

}  // namespace kestrel::lab::crowd
