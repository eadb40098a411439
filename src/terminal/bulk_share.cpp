#include "terminal/bulk_share.h"

namespace kestrel {

bool BulkShare::holds_everything(const Replica& replica, const BeaconFrame& beacon, Instant now) {
  const std::pair progress(replica.pages_loaded(), replica.pages().pages_suspect());
  if (std::exchange(progress_, progress) != progress || progress.first == 0) progressed_ = now;
  const auto unkept = [](const DiskPlan& disk) {
    return disk.kind == DiskPlan::Kind::kUnkeptPages && disk.first_page < disk.end_page;
  };
  if (std::ranges::any_of(beacon.disks, unkept)) return false;
  // Pages that have closed leave holes in the count. Then it is enough that nothing new has come for long.
  return replica.pages().pages_current() >= beacon.page_count * replica.layout().group_count() ||
         now - progressed_ > 2 * beacon.cycle;
}

double BulkShare::needed(const Replica& replica, const BeaconFrame& beacon, std::size_t spare_bytes,
                         std::size_t cache_bytes, Instant now) {
  constexpr double kLeastShare = 0.125;
  if (!holds_everything(replica, beacon, now)) return 1;
  // Logs grow as the share falls. They may take about half of the room that nothing else needs.
  const auto logs = static_cast<double>(replica.pages().logs().shelved_bytes());
  const auto cache = static_cast<double>(cache_bytes);
  const double room = std::min(logs + static_cast<double>(spare_bytes) - cache / 25, cache / 10);
  return room > logs ? std::max(kLeastShare, logs / room) : 1;
}

}  // namespace kestrel
