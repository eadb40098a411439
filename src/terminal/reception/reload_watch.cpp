#include "terminal/reception/reload_watch.h"

#include <algorithm>
#include <utility>

namespace kestrel::core {
namespace {

/// The rest of a longer wait for a block is an outage or a fade, and no part of a turn.
constexpr Duration kLongestLullInAir = std::chrono::seconds(1);
constexpr double kMostLacking = 0.01;
/// Losses are counted up to 200 rows late in each stream, so on a smaller channel they tell of earlier turns.
constexpr std::uint64_t kLeastBytesToGoByLosses = 1'000'000;

/// Whether its pages are ticked off one by one.
bool is_small(const wire::BeaconFrame& beacon) {
  std::uint64_t bytes = 0;
  for (const wire::DiskPlan& disk : beacon.disks) {
    if (disk.kind == wire::DiskPlan::Kind::kPages)
      bytes += disk.bytes;
    else if (disk.kind != wire::DiskPlan::Kind::kHotRecords)
      return false;
  }
  return bytes < kLeastBytesToGoByLosses && beacon.open_pages() > 0 && beacon.record_count > 0;
}

}  // namespace

void ReloadWatch::take(const wire::PageFrame& page, const wire::BeaconFrame& beacon) {
  if (has_made_up_for(turn_.skipped) || page.version < turn_.skipped || page.page >= beacon.page_count ||
      !is_small(beacon))
    return;
  if (page.group >= slots_come_.size()) slots_come_.resize(page.group + 1);
  std::vector<std::uint16_t>& pages = slots_come_[page.group];
  if (page.page >= pages.size()) pages.resize(beacon.page_count);
  if (page.first_slot <= pages[page.page]) pages[page.page] = std::max(pages[page.page], page.end_slot);
}

bool ReloadWatch::has_every_page_come(const wire::BeaconFrame& beacon) const {
  GroupSet lacking = 0;
  for (const wire::DiskPlan& disk : beacon.disks) lacking |= disk.groups;
  if (lacking == 0) return false;  // The sender has not sized its disks yet.
  for (std::size_t group = 0; group < slots_come_.size(); ++group) {
    if (std::cmp_greater_equal(std::ranges::count(slots_come_[group], kSlotsPerPage), beacon.open_pages()))
      lacking &= ~only(static_cast<GroupIndex>(group));
  }
  return lacking == 0;
}

void ReloadWatch::observe(Version skipped, const wire::ReceiverCounters& counters,
                          const wire::BeaconFrame& beacon, Instant now) {
  if (has_made_up_for(skipped)) return;
  Turn next{skipped, counters.bulk_bytes, counters.bulk_bytes_lost};
  // A page that has come and then closed must not stand in for another.
  if (std::exchange(closed_pages_, beacon.closed_pages) != beacon.closed_pages || skipped != turn_.skipped)
    slots_come_.clear();
  if (skipped != turn_.skipped) {
    turn_ = next;
    last_block_ = now;
  }
  if (std::exchange(blocks_, counters.blocks) == counters.blocks) return;
  turn_.heard_for += std::min(now - std::exchange(last_block_, now), kLongestLullInAir);
  const auto has_turned = [&](const wire::DiskPlan& disk) { return disk.period < turn_.heard_for; };
  if (!std::ranges::all_of(beacon.disks, has_turned)) return;
  if (is_small(beacon)) {
    if (has_every_page_come(beacon)) made_up_for_ = skipped;
    return;
  }
  const std::int64_t bytes = next.bytes_before - turn_.bytes_before;
  if (bytes == 0 && beacon.record_count > 0) return;
  const double lost = static_cast<double>(next.lost_before - turn_.lost_before) /
                      static_cast<double>(std::max<std::int64_t>(bytes, 1));
  // Whatever takes most of them, as a filter does, may take the same ones in every turn.
  next.lacking = turn_.lacking * (lost < 0.5 ? lost : 1);
  if (next.lacking <= kMostLacking) made_up_for_ = skipped;
  turn_ = next;
}

}  // namespace kestrel::core
