#include "server/broadcast/bulk_plan.h"

#include <cmath>

namespace kestrel::broadcast {
namespace {

/// A burst is mended if it is shorter than about a thirtieth of this.
constexpr Duration kLongestWindow = std::chrono::seconds(12);
/// A page that is lost costs a read one more turn of its disk, so the code bears this much more loss than is
/// usual.
constexpr double kLossMargin = 0.08;
/// The sums exceed the losses in a window by this many standard deviations.
constexpr double kDeviations = 1.2;
/// A sum is of use while its pages have neither aired again nor been evicted. A terminal that is solving for
/// rows, or has reads open, keeps fewer than the plan says.
constexpr double kShareOfKeptPages = 0.6;
constexpr double kMostSumsShare = 0.5;

}  // namespace

wire::ByLane<LanePlan> plan_lanes(const AirSettings& settings, std::span<const wire::DiskPlan> disks,
                                  double room_for_pages) {
  // A terminal has the runs that are on their way besides the window.
  const std::size_t copied = copied_window_bytes(settings.terminal_cache_bytes) * 2 / 3;
  wire::ByLane<LanePlan> plans;
  plans.fill({kLongestWindow, copied, true, settings.design_loss + kLossMargin});
  wire::ByLane<double> bytes{};
  for (const wire::DiskPlan& disk : disks) {
    if (disk.kind == wire::DiskPlan::Kind::kPages)
      bytes[wire::lane_of(static_cast<GroupIndex>(std::countr_zero(disk.groups)))] +=
          static_cast<double>(disk.bytes);
    // A terminal caches no rows, so it has room for a long window of them.
    if (disk.kind == wire::DiskPlan::Kind::kRows)
      plans[wire::kLooseLane].window_bytes = most_loose_window_bytes(settings.terminal_cache_bytes) * 2 / 3;
  }
  for (const wire::Lane lane : {wire::kQuickLane, wire::kFlatLane}) {
    const double kept = std::min(bytes[lane], room_for_pages);
    room_for_pages -= kept;
    plans[lane].window_bytes =
        std::clamp(static_cast<std::size_t>(kept * kShareOfKeptPages), copied, wire::kMostLaneWindowBytes);
    plans[lane].copied = plans[lane].window_bytes == copied;
  }
  return plans;
}

double sums_per_row(double loss, double rows_in_class) {
  const double share = std::min(loss + kDeviations * std::sqrt(loss / rows_in_class), kMostSumsShare);
  return share / (1 - share);
}

}  // namespace kestrel::broadcast
