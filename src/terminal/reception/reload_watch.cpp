#include "terminal/reception/reload_watch.h"

#include <algorithm>
#include <utility>

namespace kestrel::core {
namespace {

/// The rest of a longer wait for a block is an outage or a fade, and no part of a turn.
constexpr Duration kLongestLullInAir = std::chrono::seconds(1);
constexpr double kMostLacking = 0.01;

}  // namespace

void ReloadWatch::observe(Version skipped, const wire::ReceiverCounters& counters,
                          const wire::BeaconFrame& beacon, Instant now) {
  if (has_made_up_for(skipped)) return;
  Turn next{skipped, counters.bulk_bytes, counters.bulk_bytes_lost};
  if (skipped != turn_.skipped) {
    turn_ = next;
    last_block_ = now;
  }
  if (std::exchange(blocks_, counters.blocks) == counters.blocks) return;
  turn_.heard_for += std::min(now - std::exchange(last_block_, now), kLongestLullInAir);
  const auto has_turned = [&](const wire::DiskPlan& disk) { return disk.period < turn_.heard_for; };
  const std::int64_t bytes = next.bytes_before - turn_.bytes_before;
  if ((bytes == 0 && beacon.record_count > 0) || !std::ranges::all_of(beacon.disks, has_turned)) return;
  const double lost = static_cast<double>(next.lost_before - turn_.lost_before) /
                      static_cast<double>(std::max<std::int64_t>(bytes, 1));
  // Whatever takes most of them, as a filter does, may take the same ones in every turn.
  next.lacking = turn_.lacking * (lost < 0.5 ? lost : 1);
  if (next.lacking <= kMostLacking) made_up_for_ = skipped;
  turn_ = next;
}

}  // namespace kestrel::core
