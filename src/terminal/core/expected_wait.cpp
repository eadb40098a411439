#include "terminal/core/expected_wait.h"

#include <fmt/format.h>

#include <cmath>

namespace kestrel::core {
namespace {

/// Loss is named as a cause if it makes a wait this many times as long.
constexpr double kNotableSlowing = 1.25;
constexpr double kNotableLoss = 0.01;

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

/// The turns left for a read that lacks just a few slices of one disk, whose places in the turn are known.
std::optional<double> turns_for_last_few(const Shortfall& shortfall, const LocalCache& cache, Duration period,
                                         double loss) {
  if (shortfall.keys_unknown || shortfall.needs_history || shortfall.sample.empty() ||
      shortfall.records_held + shortfall.sample.size() < shortfall.records_wanted)
    return std::nullopt;
  const GroupIndex group = shortfall.sample.front().group;
  std::vector<RecordId> ids;
  for (const ItemPlace& place : shortfall.sample) {
    if (place.group != group) return std::nullopt;
    ids.push_back(place.id);
  }
  const auto airings = cache.next_airings(group, ids, period);
  return airings ? std::optional(turns_until_all_come(*airings, loss)) : std::nullopt;
}

std::string blame(PageLoss loss) {
  return fmt::format(", because {} spoiling {:.0f}% of the pages",
                     loss.scattered > loss.total / 2 ? "packet loss is" : "fades are",
                     std::ceil(100 * loss.total));
}

}  // namespace

Pending describe_wait(const Read& read, const LocalCache& cache, const wire::BeaconFrame& beacon,
                      PageLoss loss) {
  const Shortfall shortfall = read.shortfall();
  Pending pending{.reason = shortfall.needs_history ? "collecting old versions from the air"
                                                    : "collecting records from the air",
                  .records_held = shortfall.records_held,
                  .records_wanted = shortfall.records_wanted,
                  .expected_wait = beacon.cycle / 2};
  Duration period = longest_period(shortfall, read.choice() ? read.choice()->groups : ~GroupSet{0}, beacon);
  CollectionPace& pace = read.pace();
  pace.note(std::max<std::size_t>(shortfall.records_wanted - shortfall.records_held, 1), beacon.latest);
  if (period == Duration::zero()) return pending;
  // Only their pace can tell that the missing records are on the hot disk.
  const auto hot = std::ranges::find(beacon.disks, wire::DiskPlan::Kind::kHotRecords, &wire::DiskPlan::kind);
  const bool all_hot = hot != beacon.disks.end() && pace.keeps_up_with(hot->period, loss.scattered);
  if (all_hot) period = std::min(period, hot->period);
  // What a fade took lies together, anywhere on the disk.
  const bool faded = loss.total - loss.scattered >= kNotableLoss;
  const double turns = std::max(pace.turns_left(loss.scattered), faded ? 0.5 : 0);
  if (turns > kNotableSlowing * pace.turns_left(0)) pending.reason += ", slowly" + blame(loss);
  const std::optional<double> known =
      all_hot ? std::nullopt : turns_for_last_few(shortfall, cache, period, loss.scattered);
  pending.expected_wait = from_seconds(seconds(period) * known.value_or(turns));
  return pending;
}

Pending describe_gap(std::optional<Duration> repair_time, const wire::BeaconFrame& beacon, PageLoss loss) {
  const std::string cause = loss.scattered >= kNotableLoss ? blame(loss) : "";
  const char* cure = repair_time ? "repairing it from the air" : "waiting for it, or else reloading";
  return {.condition = Condition::kGap,
          .reason = fmt::format("a version was missed{}: {}", cause, cure),
          .expected_wait = std::max(repair_time.value_or(beacon.cycle), beacon.report_interval)};
}

}  // namespace kestrel::core
