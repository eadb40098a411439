#include "terminal/core/expected_wait.h"

#include <fmt/format.h>

#include <cmath>

namespace kestrel::core {
namespace {

/// Less than this lengthens few waits.
constexpr double kNotableLoss = 0.005;
constexpr double kWorstLoss = 0.99;

/// What is still missing may be anywhere on its disk, and a few items stand for all.
Duration longest_period(const Shortfall& shortfall, GroupSet groups, const wire::BeaconFrame& beacon) {
  Duration longest{};
  for (const wire::DiskPlan& disk : beacon.disks) {
    const bool needed = std::ranges::any_of(shortfall.sample, [&](const ItemPlace& place) {
      return place.group == disk.group && page_of(place.id) >= disk.first_page &&
             page_of(place.id) < disk.end_page;
    });
    const bool may_be_needed = shortfall.keys_unknown && (groups & only(disk.group)) != 0;
    if (disk.kind != wire::DiskPlan::Kind::kHotRecords && (needed || may_be_needed))
      longest = std::max(longest, disk.period);
  }
  return longest;
}

}  // namespace

Pending describe_wait(const Read& read, const wire::BeaconFrame& beacon, double page_loss) {
  const Shortfall shortfall = read.shortfall();
  Pending pending{.reason = shortfall.needs_history ? "collecting old versions from the air"
                                                    : "collecting records from the air",
                  .records_held = shortfall.records_held,
                  .records_wanted = shortfall.records_wanted,
                  .expected_wait = beacon.cycle / 2};
  const Duration period =
      longest_period(shortfall, read.choice() ? read.choice()->groups : ~GroupSet{0}, beacon);
  if (period == Duration::zero()) return pending;
  // Of n records spread over a turn, the last comes after about the share of them that is still missing.
  const auto missing =
      static_cast<double>(std::max<std::size_t>(shortfall.records_wanted - shortfall.records_held, 1));
  double turns = missing / static_cast<double>(shortfall.records_wanted + 1);
  if (page_loss >= kNotableLoss) {
    // Each turn leaves that share of them missing, and one that has been missed may be a whole turn away.
    turns = 0.5 + std::log(missing + 1) / -std::log(std::min(page_loss, kWorstLoss));
    pending.reason += fmt::format(", slowly, because packet loss is spoiling {:.0f}% of the pages",
                                  std::ceil(100 * page_loss));
  }
  pending.expected_wait = from_seconds(seconds(period) * turns);
  return pending;
}

}  // namespace kestrel::core
