#include "lab/crowd/wait_model.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace kestrel::lab::crowd {
namespace {

/// No page is solved for later than this after it aired.
constexpr Duration kLongestMending = std::chrono::seconds(15);

Duration outside_gaps(const std::vector<Gap>& gaps, Duration at) {
  for (const Gap& gap : gaps) {
    if (at >= gap.open.start && at < gap.open.end) at = gap.open.end;
  }
  return at;
}

}  // namespace

Needs::Needs(const AirMap& air, const std::vector<std::string>& keys, bool whole)
    : air_(air),
      groups_(whole ? air.schema.groups.size() : kFirstGroup + 1),
      section_(section_of(groups_ - 1)) {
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
  const auto first = std::ranges::partition_point(
      chances, [&](const AirMap::Chance& chance) { return chance.at < since - kLongestMending; });
  for (const AirMap::Chance& chance : std::ranges::subrange(first, chances.end())) {
    const bool serves =
        chance.unchanged_since == AirMap::Chance::kWholePage || (held && chance.unchanged_since <= *held);
    const Duration at = hearing.arrival(chance);
    if (serves && chance.version >= least && at != kNever && at >= since) return at;
  }
  return kNever;
}

Duration Needs::all_in_hand(const Hearing& hearing, Duration asked, Duration by) const {
  Duration last = asked;
  for (GroupIndex group = 0; group < groups_; ++group) {
    for (const PageNumber page : pages_) {
      const auto chances = air_.chances_of(page, group);
      Duration in_hand{};
      std::optional<Version> held;
      for (const Hearing::Skip& skip : hearing.skips[section_of(group)]) {
        if (skip.at > by) break;
        if (in_hand <= skip.at) held = skip.from;
        if (!held && skip.at < asked) continue;
        // Pages are taken during a gap too, but a window clears only what has become suspect.

        in_hand = std::min(first_chance(chances, hearing, Duration{}, skip.to, std::nullopt),
                           first_chance(chances, hearing, skip.at, skip.to, held));
      }
      last = std::max(last, in_hand);
    }
  }
  return last;
}

Duration Needs::wait(const Hearing& hearing, Duration asked) const {
  // Each skip before the answer makes pages suspect again.
  for (Duration by = asked;;) {
    const Duration ready = outside_gaps(hearing.gaps[section_], all_in_hand(hearing, asked, by));
    if (ready == kNever) return kNever;
    const auto intervenes = [&](const Hearing::Skip& skip) { return skip.at > by && skip.at <= ready; };
    if (std::ranges::none_of(hearing.skips | std::views::join, intervenes)) return ready - asked;
    by = ready;
  }
}

void Needs::add_gaps(const Hearing& hearing, Account& account) const {
  for (const Gap& gap : hearing.gaps[section_]) {
    const Duration reload =
        gap.abandoned && gap.open.end != kNever ? wait(hearing, gap.open.end) : Duration{};
    account.add(gap, reload == kNever ? kNever : gap.open.end + reload);
  }
}

}  // namespace kestrel::lab::crowd
