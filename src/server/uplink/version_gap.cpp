#include "server/uplink/version_gap.h"

#include "base/record/version_pace.h"

namespace kestrel::uplink {
namespace {

constexpr Duration kGapReviewInterval = std::chrono::milliseconds(250);
/// Room that has been lost must not come and go with the short versions themselves.
constexpr Duration kRestAfterCrowding = std::chrono::seconds(30);
/// A channel's seal, its spares and its sums take about this for each version, and may take this much of the
/// link.
constexpr double kAirForVersion = 1000;
constexpr double kShareForVersions = 0.1;
/// What a terminal must have to spare for each version in a second. They take about half of it.
constexpr double kHeadroomForVersion = 24'000;

bool is_cached_whole(const broadcast::AirStatus& channel) {
  const auto has = [&](wire::DiskPlan::Kind kind) {
    return std::ranges::count(channel.disks, kind, &wire::DiskPlan::kind) > 0;
  };
  return has(wire::DiskPlan::Kind::kPages) && !has(wire::DiskPlan::Kind::kRows) &&
         channel.outlook.headroom >= 0;
}

}  // namespace

void VersionGap::review(std::span<const broadcast::AirStatus> channels, double link_rate, Instant now) {
  const Duration gap = std::max(
      from_seconds(static_cast<double>(channels.size()) * kAirForVersion / (link_rate * kShareForVersions)),
      kLeastVersionGap);
  double headroom = 0;
  for (const broadcast::AirStatus& channel : channels) headroom += channel.outlook.headroom;
  const double wanted = kHeadroomForVersion / seconds(gap) / (least_ ? 3 : 1);
  const bool has_room = headroom >= wanted && std::ranges::all_of(channels, is_cached_whole);
  next_review_ = now + (least_ && !has_room ? kRestAfterCrowding : kGapReviewInterval);
  least_ = has_room ? std::optional(gap) : std::nullopt;
}

}  // namespace kestrel::uplink
