#include "terminal/core/expected_wait.h"

#include <fmt/format.h>

#include <cmath>

namespace kestrel::core {
namespace {

/// Loss is named as a cause if it makes a wait this many times as long.
constexpr double kNotableSlowing = 1.25;
constexpr double kNotableLoss = 0.01;
constexpr double kWorstLoss = 0.99;
/// The other disks lose about this share of their pages by the time that the quick one loses any.
constexpr double kLossBesideSoundPrices = 0.7;
/// A read that would take more turns of a disk than this, and longer than that, is as good as endless.
constexpr double kMostTurns = 10;
constexpr Duration kLongestWait = std::chrono::minutes(5);
constexpr const char* kTooWeak = "the signal is too weak for reads to end";
constexpr const char* kLossRemedy = " (a higher design_loss on the servers would help)";
constexpr const char* kBurstRemedy =
    " (if they are brief, a higher design_burst_ms on the servers would help)";
constexpr const char* kChangingSearch =
    ", and may not end while the searched fields keep changing (raise cache_bytes, or search a steady field "
    "and "
    "filter the answer)";
constexpr const char* kLiveCode =
    "the servers air these fields in the live code, which only releases up to 0.6.0 can read: upgrade the "
    "servers";

/// A few items stand for all.
GroupSet missing_groups(const Shortfall& shortfall, GroupSet groups) {
  if (!shortfall.keys_unknown) groups = 0;
  for (const ItemPlace& place : shortfall.sample) groups |= only(place.group);
  return groups;
}

/// What is still missing may be anywhere on its disk.
Duration longest_period(GroupSet groups, const wire::BeaconFrame& beacon) {
  Duration longest{};
  for (const wire::DiskPlan& disk : beacon.disks) {
    if ((disk.groups & groups) != 0) longest = std::max(longest, disk.period);
  }
  return longest;
}

/// Loss is measured over all the disks. But the quick one has stronger sums, so the others bear nearly all of
/// it.
PageLoss loss_of(GroupSet groups, PageLoss loss, const wire::BeaconFrame& beacon) {
  const Duration slowest = longest_period(~GroupSet{0}, beacon);
  double quick = 0;
  double rest = 0;
  GroupSet rest_groups = 0;
  for (const wire::DiskPlan& disk : beacon.disks) {
    if (disk.period <= Duration::zero()) continue;
    const bool is_quick = disk.kind == wire::DiskPlan::Kind::kPages &&
                          ((disk.groups & groups_of(kFirstSection)) != 0 || disk.period < slowest);
    (is_quick ? quick : rest) += static_cast<double>(disk.bytes) / seconds(disk.period);
    rest_groups |= is_quick ? 0 : disk.groups;
  }
  if (quick <= 0 || rest <= 0) return loss;
  const double spoilt = loss.scattered * (quick + rest);
  const double of_rest = std::min(spoilt / rest, std::max(kLossBesideSoundPrices, loss.scattered));
  const double own = (groups & rest_groups) != 0 ? of_rest : std::max(spoilt - of_rest * rest, 0.0) / quick;
  return {own, 1 - (1 - own) * (1 - loss.total) / (1 - std::min(loss.scattered, kWorstLoss))};
}

/// The median of the turns until all have come, if each airing is lost with that chance.
double turns_until_all_come(const std::set<double>& next_airings, double loss) {
  loss = std::min(loss, kWorstLoss);
  const auto count = static_cast<double>(next_airings.size());
  // In each turn, those that have aired again are likelier to have come than the rest.
  for (double turn = 0;; ++turn) {
    double again = 0;
    for (const double airing : next_airings) {
      ++again;
      const double chance =
          std::pow(1 - std::pow(loss, turn + 1), again) * std::pow(1 - std::pow(loss, turn), count - again);
      if (chance >= 0.5) return turn + airing;
    }
  }
}

/// When each missing page of the slowest disk next airs, as a share of its period. Empty if that is not
/// known.
std::set<double> next_airings(const Shortfall& shortfall, const HeardDisks& disks, Duration period) {
  std::set<double> airings;
  if (shortfall.keys_unknown) return airings;
  for (const auto [group, id] : shortfall.sample) {
    if (disks.plan(group).kind != wire::DiskPlan::Kind::kPages || !disks.is_located(group)) return {};
    if (disks.plan(group).period == period) airings.insert(disks.turns_until(group, page_of(id)));
  }
  return airings;
}

bool is_scattered(PageLoss loss) { return loss.scattered > loss.total / 2; }

std::string blame(PageLoss loss) {
  return fmt::format(", because {} spoiling {:.0f}% of the pages",
                     is_scattered(loss) ? "packet loss is" : "fades are", std::ceil(100 * loss.total));
}

const char* remedy(PageLoss loss) { return is_scattered(loss) ? kLossRemedy : kBurstRemedy; }

}  // namespace

Pending describe_wait(const Read& read, const LocalCache& cache, const wire::BeaconFrame& beacon,
                      PageLoss loss, std::optional<Duration> between_skips) {
  const Shortfall shortfall = read.shortfall();
  Pending pending{.reason = shortfall.needs_history ? "collecting old versions from the air"
                                                    : "collecting records from the air",
                  .records_held = shortfall.records_held,
                  .records_wanted = shortfall.records_wanted,
                  .expected_wait = beacon.cycle / 2};
  const GroupSet groups = read.choice() ? read.choice()->groups : ~GroupSet{0};
  if ((groups & beacon.live_groups()) != 0)
    return {Condition::kUnknownFormat, kLiveCode, shortfall.records_held, shortfall.records_wanted};
  if (read.query().is_search() && shortfall.records_held == shortfall.records_wanted &&
      !shortfall.keys_unknown && !cache.policy().lacks_pages(groups & cache.layout().all_groups()))
    return {pending.condition, "searching the cache", shortfall.records_held, shortfall.records_wanted};
  if (shortfall.keeps_growing && !cache.policy().has_room_for_all()) pending.reason += kChangingSearch;
  const GroupSet missing = missing_groups(shortfall, groups);
  Duration period = longest_period(missing, beacon);
  loss = loss_of(missing, loss, beacon);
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
  if (turns > kNotableSlowing * pace.turns_left(0)) pending.reason += ", slowly" + blame(loss) + remedy(loss);
  const std::set<double> airings =
      all_hot ? std::set<double>() : next_airings(shortfall, cache.disks(), period);
  double expected = turns;
  if (!airings.empty() && shortfall.sample.size() < Shortfall::kSampled) {
    expected = turns_until_all_come(airings, loss.scattered);
  } else if (!airings.empty()) {
    expected = *airings.rbegin() + pace.turns_left(loss.scattered) - pace.turns_left(0);
  }
  pending.expected_wait = from_seconds(seconds(period) * expected);
  if (between_skips && *between_skips < period) {
    pending.condition = Condition::kWeakSignal;
    pending.reason = fmt::format(
        "{}: fades or packet loss outlast repair about every {:.0f} s, and this read needs {:.0f} s without "
        "that",
        kTooWeak, seconds(*between_skips), seconds(period));
    pending.expected_wait = {};
  } else if (expected > kMostTurns && pending.expected_wait > kLongestWait) {
    pending.condition = Condition::kWeakSignal;
    pending.reason = kTooWeak + blame(loss) + remedy(loss);
  }
  return pending;
}

Pending describe_losing() {
  return {Condition::kWeakSignal,
          fmt::format("{}: packet loss takes updates faster than repair brings them back{}", kTooWeak,
                      kLossRemedy)};
}

Pending describe_gap(std::optional<Duration> repair_time, const wire::BeaconFrame& beacon, PageLoss loss) {
  const std::string cause = loss.total >= kNotableLoss ? blame(loss) : "";
  const char* cure = repair_time ? "repairing it from the air" : "waiting for it, or else reloading";
  return {.condition = Condition::kGap,
          .reason = fmt::format("a version was missed{}: {}", cause, cure),
          .expected_wait = std::max(repair_time.value_or(beacon.cycle), beacon.report_interval)};
}

}  // namespace kestrel::core
