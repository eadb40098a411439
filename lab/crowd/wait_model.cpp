#include "lab/crowd/wait_model.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "format/wire/shard_collector.h"

namespace kestrel::lab::crowd {
namespace {

/// Terminals keep the pages of a group that are below this.
PageNumber kept_end(const std::vector<wire::DiskPlan>& disks, GroupIndex group) {
  const auto disk = std::ranges::find_if(disks, [&](const wire::DiskPlan& plan) {
    return plan.kind == wire::DiskPlan::Kind::kKeptPages && plan.group == group;
  });
  return disk == disks.end() ? 0 : disk->end_page;
}

/// For each end of the kept pages that the beacons reach from `asked` on, when they first do. The schedule
/// moves a page to a kept disk only once terminals have had time to take it.
std::map<PageNumber, Duration> kept_ends(const AirMap& air, GroupIndex group, Duration asked,
                                         PageNumber last) {
  std::map<PageNumber, Duration> ends{{kept_end(air.disks_at(asked), group), Duration{}}};
  for (auto beacon = air.disks.upper_bound(asked); beacon != air.disks.end() && ends.rbegin()->first <= last;
       ++beacon) {
    const PageNumber end = kept_end(beacon->second, group);
    if (end > ends.rbegin()->first) ends.emplace(end, beacon->first);
  }
  return ends;
}

/// A page that is ahead of a terminal in a gap must wait, and there is room for only a moment's worth.
bool is_crowded_out(const Hearing& hearing, const AirMap::Chance& chance) {
  constexpr Duration kRoom = std::chrono::seconds(1);  // With the blocks that were already on their way.
  const Duration at = hearing.completed[chance.block];
  const auto gap =
      std::ranges::upper_bound(hearing.gaps, at, {}, [](const Gap& each) { return each.open.end; });
  return gap != hearing.gaps.end() && at - gap->open.start > kRoom && chance.version > gap->stuck_at;
}

Duration outside_gaps(const Hearing& hearing, Duration at) {
  for (const Gap& gap : hearing.gaps) {
    if (at >= gap.open.start && at < gap.open.end) at = gap.open.end;
  }
  return at;
}

}  // namespace

Needs::Needs(const AirMap& air, const std::vector<std::string>& keys, bool whole)
    : air_(air), groups_(whole ? air.beacon.schema.groups.size() : kFirstGroup + 1) {
  std::set<PageNumber> pages;
  for (const std::string& key : keys)
    pages.insert(std::prev(air.pages_by_lower_key.upper_bound(key))->second);
  pages_.assign(pages.begin(), pages.end());
  for (GroupIndex group = 0; group < groups_; ++group) {
    if (std::ranges::any_of(pages_, [&](PageNumber page) { return air.chances_of(page, group).empty(); }))
      throw InputError("the wait model needs every group to air as pages");
  }
}

// The first chance from `since` on that is no older than `least`. A window serves only a copy that was
// current at the version `held`.
Duration Needs::first_chance(std::span<const AirMap::Chance> chances, const Hearing& hearing, Duration since,
                             Version least, std::optional<Version> held) const {
  const auto first = std::ranges::partition_point(chances, [&](const AirMap::Chance& chance) {
    return air_.blocks[chance.block].whole_at < since - wire::ShardCollector::kPatience;
  });
  for (const AirMap::Chance& chance : std::ranges::subrange(first, chances.end())) {
    const bool serves = chance.unchanged_since == AirMap::Chance::kWholePage
                            ? !is_crowded_out(hearing, chance)
                            : (held && chance.unchanged_since <= *held);
    const Duration at = hearing.completed[chance.block];
    if (serves && chance.version >= least && at != kNever && at >= since) return at;
  }
  return kNever;
}

Duration Needs::all_in_hand(const Hearing& hearing, Duration asked,
                            std::span<const Hearing::Skip> skips) const {
  Duration last = asked;
  for (GroupIndex group = 0; group < groups_; ++group) {
    const auto ends = kept_ends(air_, group, asked, pages_.empty() ? 0 : pages_.back());
    for (const PageNumber page : pages_) {
      const auto chances = air_.chances_of(page, group);
      const auto kept = ends.upper_bound(page);
      Duration in_hand = kept == ends.end() ? kNever : kept->second;
      if (in_hand > asked)
        in_hand = std::min(in_hand, first_chance(chances, hearing, asked, 0, std::nullopt));
      std::optional<Version> held;
      for (const Hearing::Skip& skip : skips) {
        if (in_hand <= skip.at) held = skip.from;
        if (held || skip.at >= asked) in_hand = first_chance(chances, hearing, skip.at, skip.to, held);
      }
      last = std::max(last, in_hand);
    }
  }
  return last;
}

Duration Needs::wait(const Hearing& hearing, Duration asked) const {
  // Each skip before the answer makes every page suspect again.
  const auto later = std::ranges::upper_bound(hearing.skips, asked, {}, &Hearing::Skip::at);
  for (std::size_t skips = later - hearing.skips.begin();; ++skips) {
    const Duration ready =
        outside_gaps(hearing, all_in_hand(hearing, asked, std::span(hearing.skips).first(skips)));
    if (skips == hearing.skips.size() || hearing.skips[skips].at > ready)
      return ready == kNever ? kNever : ready - asked;
  }
}

Duration Needs::outage_end(const Hearing& hearing, const Gap& gap) const {
  if (!gap.abandoned) return gap.open.end;
  const Duration reload = wait(hearing, gap.open.end);
  return reload == kNever ? kNever : gap.open.end + reload;
}

}  // namespace kestrel::lab::crowd
