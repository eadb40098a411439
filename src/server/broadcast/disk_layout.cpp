#include "server/broadcast/disk_layout.h"

#include <algorithm>

#include "base/record/section.h"

namespace kestrel::broadcast {
namespace {

using Kind = wire::DiskPlan::Kind;

/// A terminal that lacks some bytes at the edge waits as if they had this share of the air to themselves.
constexpr double kFringeShare = 0.03;
constexpr double kShortestFringePeriod = 1.5;
constexpr double kFringeStep = 2.5;

/// The pages below this hold `share` of the group.
PageNumber end_of_share(const PageLedger& ledger, GroupIndex group, double share) {
  if (share >= 1) return ledger.page_count();
  PagePlace place{group, 0};
  for (double left = share * ledger.cached_bytes(group); place.page < ledger.page_count(); ++place.page) {
    left -= ledger.cached_bytes(place);
    if (left < 0) break;
  }
  return place.page;
}

}  // namespace

std::vector<GroupIndex> cache_order(const std::vector<GroupLoad>& groups, std::vector<GroupIndex> previous) {
  while (previous.size() < groups.size()) previous.push_back(static_cast<GroupIndex>(previous.size()));
  // Changing places costs every terminal a reload of whatever does not fit.
  constexpr double kClearly = 2;
  constexpr double kNegligible = 1e-4;
  const auto activity = [&](GroupIndex group) {
    return groups[group].change_rate / std::max(groups[group].bytes, 1.0) + kNegligible;
  };
  for (std::size_t at = kFirstGroup + 1; at + 1 < previous.size(); ++at) {
    if (activity(previous[at]) > kClearly * activity(previous[at + 1]))
      std::swap(previous[at], previous[at + 1]);
  }
  return previous;
}

DiskLayout lay_out_disks(const PageLedger& ledger, const Demand& demand, const Periods& periods) {
  DiskLayout layout;
  const auto add = [&](Kind kind, GroupIndex group, PageNumber first, PageNumber end, double period) {
    if (first < end) layout.disks.push_back({kind, group, first, end, from_seconds(period)});
  };
  double depth = periods.spare_room;  // How short a terminal must be to lack the page.
  double fringe_period = std::max(periods.uncached, kShortestFringePeriod);
  for (auto next = demand.order.rbegin(); next != demand.order.rend(); ++next) {
    const GroupIndex group = *next;
    if (!demand.groups[group].cacheable) continue;
    const double period = periods.cached[group];
    PageNumber end = end_of_share(ledger, group, periods.cached_share[group]);
    add(Kind::kUncachedPages, group, end, ledger.page_count(),
        group <= kFirstGroup ? periods.uncached_first[group] : periods.uncached);
    for (; end > 0 && fringe_period * 1.5 < period; fringe_period *= kFringeStep) {
      PageNumber first = end;
      for (; first > 0 && depth < fringe_period * demand.air * kFringeShare; --first) {
        const double bytes = ledger.bytes(PagePlace{group, first - 1});
        depth += bytes;
        layout.fringe_air += bytes / fringe_period - bytes / period;
      }
      add(Kind::kCachedPages, group, first, end, fringe_period);
      end = first;
      if (end == 0) break;
    }
    add(Kind::kCachedPages, group, 0, end, period);
    if (end > 0) depth += ledger.bytes(group) * end / ledger.page_count();
  }
  return layout;
}

}  // namespace kestrel::broadcast
