#include "lab/crowd/wait_model.h"

#include <algorithm>
#include <set>

namespace kestrel::lab::crowd {
namespace {

bool is_kept(const BeaconFrame& beacon, PageNumber page, GroupIndex group) {
  return std::ranges::any_of(beacon.disks, [&](const DiskPlan& disk) {
    return disk.kind == DiskPlan::Kind::kKeptPages && disk.group == group && page >= disk.first_page &&
           page < disk.end_page;
  });
}

/// The first chance from `since` on that is no older than `least`. A window serves only a copy that was
/// current at the version `held`.
Duration first_chance(std::span<const AirMap::Chance> chances, const Hearing& hearing, Duration since,
                      Version least, std::optional<Version> held) {
  for (const AirMap::Chance& chance : chances) {
    if (chance.version < least || (chance.unchanged_since && (!held || *chance.unchanged_since > *held)))
      continue;
    const Duration at = hearing.completed[chance.block];
    if (at != kNever && at >= since) return at;
  }
  return kNever;
}

Duration outside_gaps(const Hearing& hearing, Duration at) {
  for (const Hearing::Gap& gap : hearing.gaps) {
    if (at >= gap.start && at < gap.end) at = gap.end;
  }
  return at;
}

}  // namespace

Needs::Needs(const AirMap& air, const std::vector<std::string>& keys, GroupIndex last_group) {
  std::set<PageNumber> pages;
  for (const std::string& key : keys)
    pages.insert(std::prev(air.pages_by_lower_key.upper_bound(key))->second);
  for (const PageNumber page : pages) {
    for (GroupIndex group = 0; group <= last_group; ++group) {
      const auto found = air.chances.find({page, group});
      if (found == air.chances.end()) throw InputError("the wait model needs every group to air as pages");
      needs_.push_back({found->second, is_kept(air.beacon, page, group)});
    }
  }
}

Duration Needs::all_in_hand(const Hearing& hearing, Duration asked,
                            std::span<const Hearing::Skip> skips) const {
  Duration last = asked;
  for (const Need& need : needs_) {
    Duration in_hand = need.kept ? Duration{} : first_chance(need.chances, hearing, asked, 0, std::nullopt);
    std::optional<Version> held;
    for (const Hearing::Skip& skip : skips) {
      if (in_hand <= skip.at) held = skip.from;
      if (held || skip.at >= asked) in_hand = first_chance(need.chances, hearing, skip.at, skip.to, held);
    }
    last = std::max(last, in_hand);
  }
  return last;
}

Duration Needs::wait(const Hearing& hearing, Duration asked) const {
  // Each skip before the answer makes every page suspect again.
  for (std::size_t skips = 0;; ++skips) {
    const Duration ready =
        outside_gaps(hearing, all_in_hand(hearing, asked, std::span(hearing.skips).first(skips)));
    if (skips == hearing.skips.size() || hearing.skips[skips].at > ready)
      return ready == kNever ? kNever : ready - asked;
  }
}

}  // namespace kestrel::lab::crowd
