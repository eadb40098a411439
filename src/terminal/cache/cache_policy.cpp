#include "terminal/cache/cache_policy.h"

#include <cmath>

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTidyInterval = 200ms;
constexpr Duration kModelSweepInterval = 10s;
constexpr Duration kLately = 10s;
/// The ring always reaches back this far, for pages that are on their way.
constexpr Duration kUsualLag = 1500ms;
/// A cache that still lacks pages after this many turns is taken to be as full as it will get.
constexpr int kMostFillingTurns = 4;
/// Without any ring no page could be brought up to date, and so no read could end.
constexpr std::size_t kLeastRingBytes = 128'000;
/// Evicted pages free reports too, so the ring is trimmed after each run of this many.
constexpr int kPagesBetweenTrims = 8;

// When memory is short, these are the shares of the cache that each may take ahead of pages.

/// Holes between pages.
constexpr double kWasteShare = 1.0 / 512;
/// The reports since a snapshot, in each section. Past this, the snapshot relies on old values.
constexpr double kHoldShare = 1.0 / 16;
constexpr double kOldValuesShare = 1.0 / 4;
/// Each section's repair window, which is larger only if the feed expects a larger cache than this one.
constexpr double kWindowShare = 1.0 / 6;

/// Recoding a page costs many times as much as taking it from the air, and every busy page is recoded once a
/// turn however little that frees. So it has to make up this share of what the cache would still lack.
constexpr double kLeastGainFromRecoding = 0.25;
/// Recoding takes time, so it starts while there is still this share of the cache for a read's sudden needs,
/// and room for the reports that come before the first pages are done.
constexpr double kRecodingHeadStart = 1.0 / 128;
constexpr Duration kRecodingDelay = 500ms;
/// When reports come faster than the oldest in the ring did, recoding frees less than arrives until it has
/// been through every page. It starts early enough to have this long for that.
constexpr Duration kRecodingLead = 4s;

std::size_t share_of(std::size_t bytes, double share) {
  return static_cast<std::size_t>(static_cast<double>(bytes) * share);
}

}  // namespace

GroupSet CachePolicy::groups_with_room() const {
  GroupSet with_room = 0;
  std::uint64_t bytes = 0;
  for (GroupSet left = layout_.all_groups(); left != 0;) {
    const GroupIndex group = take_lowest(left);
    const wire::DiskPlan& plan = disks_.plan(group);
    bytes += plan.bytes;
    if (bytes >= cache_bytes_ || plan.kind != wire::DiskPlan::Kind::kPages) return with_room;
    if (group <= kFirstGroup) with_room |= only(group);
  }
  return layout_.all_groups();
}

bool CachePolicy::has_lately_evicted(Instant now) const { return evicted_ && now - *evicted_ < kLately; }

bool CachePolicy::lacks_pages(GroupSet groups) const {
  while (groups != 0) {
    const PageTable& table = pages_.table(take_lowest(groups));
    if (table.pages() < disks_.page_count() + table.suspect_pages()) return true;
  }
  return false;
}

bool CachePolicy::is_filling(GroupSet groups) const {
  for (groups &= groups_with_room(); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    const ReportRing& ring = rings_[section_of(group)];
    const Duration period = disks_.plan(group).period > 0s ? disks_.plan(group).period : disks_.cycle();
    // Pages are lost, and a disk may run late.
    const int turns = lacks_pages(only(group)) ? kMostFillingTurns : 1;
    if (ring.head() - ring.resumed() < disks_.versions_in(turns * period + kUsualLag)) return true;
  }
  return false;
}

void CachePolicy::expect(Section section, Version version) {
  const ReportRing& ring = rings_[section];
  if (version < ring.head() && version >= ring.resumed())
    lag_[section] = std::max(lag_[section], 1.25 * static_cast<double>(ring.head() - version));
}

std::size_t CachePolicy::memory_bytes() const {
  return pages_.memory_bytes() + old_values_.memory_bytes() + rings_[kFirstSection].memory_bytes() +
         rings_[kOtherSection].memory_bytes();
}

bool CachePolicy::admits(const wire::PageFrame& frame) const {
  const Section section = section_of(frame.group);
  const std::span old = pages_.table(frame.group).overlapping(frame.page, frame.first_slot, frame.end_slot);
  return std::ranges::none_of(old, [&](const CachedPage& cached) {
    const auto needs_old = [&](Version hold) {
      return hold >= holds_from_[section] && pages_.version_of(frame.group, cached) <= hold &&
             hold < frame.version;
    };
    return cached.version > frame.version || (!cached.suspect && (frame.version < rings_[section].resumed() ||
                                                                  std::ranges::any_of(holds_, needs_old)));
  });
}

Version CachePolicy::oldest_hold(Section section) const {
  Version oldest = kNever;
  for (const Version hold : holds_) {
    if (hold >= std::max(holds_from_[section], rings_[section].tail())) oldest = std::min(oldest, hold);
  }
  return oldest;
}

Version CachePolicy::spare_through(Section section, Keep keep) const {
  const ReportRing& ring = rings_[section];
  if (keep == Keep::kNothing) return ring.head();
  const Version lag = std::max(static_cast<Version>(lag_[section]), disks_.versions_in(kUsualLag));
  const Version through = ring.head() - std::min(ring.head(), lag);
  if (keep == Keep::kForPagesInFlight) return through;
  return std::min({through, oldest_hold(section), ring.last_before_window()});
}

bool CachePolicy::has_old_values(Section section, Version since) const {
  const ReportRing& ring = rings_[section];
  const Version aired = ring.head() - std::min(ring.head(), disks_.versions_in(kUsualLag));
  for (GroupSet groups = groups_of(section) & layout_.all_groups(); groups != 0;) {
    if (since >= aired || old_values_.coverage(take_lowest(groups)).reach(since) < aired) return false;
  }
  return since < aired;
}

void CachePolicy::trim(Section section) {
  ReportRing& ring = rings_[section];
  const bool cramped = is_over() && ring.memory_bytes() > share_of(cache_bytes_, kWindowShare);
  const Version through =
      spare_through(section, cramped ? Keep::kForPagesInFlight : Keep::kForSnapshotsAndRepair);
  std::array<Version, kMaxGroups> oldest{};
  const GroupSet groups = groups_of(section) & layout_.all_groups();
  for (GroupSet left = groups; left != 0;) {
    const GroupIndex group = take_lowest(left);
    oldest[group] = pages_.table(group).oldest();
  }
  const auto is_needed = [&](const ReportRing::Entry& entry) {
    for (GroupSet touched = entry.groups & groups; touched != 0;) {
      if (oldest[take_lowest(touched)] < entry.record.version) return true;
    }
    return false;
  };
  while (ring.tail() < through && !is_needed(ring.entries().front())) ring.pop();
  ring.release_bytes(cramped);
}

void CachePolicy::cut(Section section, Keep keep, std::size_t bytes) {
  ReportRing& ring = rings_[section];
  while (is_over() && ring.memory_bytes() > bytes && ring.tail() < spare_through(section, keep)) {
    pages_.drop_touched_by(section, ring.entries().front());
    ring.pop();
    ring.release_bytes(keep != Keep::kForSnapshotsAndRepair);
  }
}

void CachePolicy::evict(GroupSet groups, Instant now) {
  groups &= layout_.all_groups();
  if (groups == 0 || !is_over()) return;
  const auto lowest = static_cast<GroupIndex>(std::countr_zero(groups));
  const auto first_from = [&](PageNumber page) {
    PageNumber first = kMaxPages;
    for (GroupSet left = groups; left != 0;)
      first = pages_.table(take_lowest(left)).first_between(page, first);
    return first;
  };
  const PageNumber next = disks_.next_page_of_any(groups);
  int evicted = 0;
  for (const auto& [start, end] : {std::pair(next, PageNumber{kMaxPages}), std::pair(PageNumber{0}, next)}) {
    for (PageNumber page = first_from(start); page < end && is_over(); page = first_from(page + 1)) {
      if (lowest == kKeyGroup && protected_.contains(page)) continue;
      for (GroupSet left = groups; left != 0;) pages_.erase(take_lowest(left), page);
      evicted_ = now;
      if (++evicted % kPagesBetweenTrims == 0) trim(section_of(lowest));
    }
  }
  if (is_over()) trim(section_of(lowest));
}

double CachePolicy::shortfall(GroupSet groups) const {
  double bytes = static_cast<double>(memory_bytes() - pages_.wasted_bytes() +
                                     share_of(cache_bytes_, kRecodingHeadStart)) -
                 static_cast<double>(budget_);
  for (GroupSet left = layout_.all_groups(); left != 0;) {
    const GroupIndex group = take_lowest(left);
    const bool wanted = (groups & only(group)) != 0;
    if (wanted && !lacks_pages(groups)) continue;
    bytes -= static_cast<double>(pages_.table(group).page_bytes());
    if (wanted) bytes += static_cast<double>(disks_.plan(group).bytes);
  }
  for (const ReportRing& ring : rings_) {
    const double rate = report_rate(ring, 1s);
    bytes += rate * seconds(kRecodingDelay) +
             std::max(rate - report_rate(ring, disks_.cycle()), 0.0) * seconds(kRecodingLead);
  }
  return bytes;
}

double CachePolicy::report_rate(const ReportRing& ring, Duration span) const {
  const Version versions = std::min<Version>(disks_.versions_in(span), ring.entries().size());
  if (versions == 0) return 0;
  return static_cast<double>(ring.bytes_between(ring.head() - versions, ring.head())) /
         seconds(disks_.report_interval() * versions);
}

CachePolicy::Recodable CachePolicy::recodable(Section section) const {
  const ReportRing& ring = rings_[section];
  Recodable found{section, groups_with_room() & groups_of(section), ring.tail()};
  if (found.groups == 0) return found;
  found.before = spare_through(section, Keep::kForSnapshotsAndRepair);
  // The other groups are evicted in their turn, and hold the ring back until then.
  for (GroupSet others = groups_of(section) & layout_.all_groups() & ~found.groups; others != 0;)
    found.before = std::min(found.before, pages_.table(take_lowest(others)).oldest());
  found.bytes = static_cast<double>(ring.bytes_between(ring.tail(), found.before));

  const auto lowest = static_cast<GroupIndex>(std::countr_zero(found.groups));
  const Version turn = disks_.versions_in(disks_.longest_turn(lowest) + kUsualLag);
  found.missed_before = std::min(found.before, ring.head() - std::min(ring.head(), turn));
  const double unrecoded = report_rate(ring, disks_.cycle()) * seconds(disks_.plan(lowest).period);
  found.gain =
      std::max(found.bytes, unrecoded - static_cast<double>(ring.bytes_between(found.before, ring.head())));
  return found;
}

void CachePolicy::recode() {
  if (!recoder_.has_room()) return;
  if (shortfall(layout_.all_groups()) > 0) drop_spare_old_values();
  const bool is_short = shortfall(layout_.all_groups()) > 0;
  const auto start = [&](const Recodable& pages, Version before) {
    const ReportRing& ring = rings_[pages.section];
    const Version target = std::min(ring.head(), oldest_hold(pages.section));
    while (before > ring.tail() && recoder_.has_room() && recoder_.start(pages.groups, before, target))
      continue;
  };
  std::array sections{recodable(kFirstSection), recodable(kOtherSection)};
  if (sections[0].bytes < sections[1].bytes) std::swap(sections[0], sections[1]);
  // Pages that have missed their airing would hold the ring back for another turn, and every read scans it.
  for (const Recodable& pages : sections) {
    if (is_short || rings_[pages.section].entries().size() > disks_.versions_in(2 * disks_.cycle()))
      start(pages, pages.missed_before);
  }
  const double lacking = shortfall(groups_with_room());
  const double lacking_after = lacking - sections[0].bytes - sections[1].bytes;
  if (lacking <= 0 || sections[0].gain + sections[1].gain < lacking_after * kLeastGainFromRecoding) return;
  start(sections[0], sections[0].before);
  if (lacking > sections[0].bytes) start(sections[1], sections[1].before);
}

void CachePolicy::drop_spare_old_values() {
  old_values_.drop_through(holds_.empty() ? rings_[kFirstSection].head() : std::ranges::min(holds_));
}

void CachePolicy::tidy(Instant now) {
  const bool recoded = recoder_.collect();
  if (!recoded && now - tidied_ < kTidyInterval) return;
  const double fading = std::exp(-seconds(now - std::exchange(tidied_, now)) / seconds(disks_.cycle()));
  for (const Section section : kSections) {
    trim(section);
    lag_[section] *= fading;
  }
  // A snapshot can still be opened at any version that the ring has.
  old_values_.drop_through(
      std::min(rings_[kFirstSection].tail(), holds_.empty() ? kNever : std::ranges::min(holds_)));
  recode();
  if (now - models_swept_ < kModelSweepInterval) return;
  models_swept_ = now;
  pages_.forget_unused_models();
}

void CachePolicy::give_up_old_values(std::size_t bytes) {
  old_values_.shrink_to(old_values_.memory_bytes() - std::min(bytes, old_values_.memory_bytes()));
}

void CachePolicy::fit(std::size_t bytes, Instant now) {
  budget_ = std::min(bytes, PageArena::kMostBytes);
  tidy(now);
  if (!is_over()) return;

  drop_spare_old_values();
  old_values_.shrink_to(share_of(cache_bytes_, kOldValuesShare));
  for (const Section section : kSections) {
    const ReportRing& ring = rings_[section];
    const auto costs_too_much = [&](Version hold) {
      return hold < ring.head() && ring.bytes_between(hold, ring.head()) > share_of(cache_bytes_, kHoldShare);
    };
    while (costs_too_much(oldest_hold(section)) ||
           (is_over() && has_old_values(section, oldest_hold(section))))
      holds_from_[section] = oldest_hold(section) + 1;
    if (is_over()) trim(section);
  }
  if (is_over() && pages_.wasted_bytes() > share_of(cache_bytes_, kWasteShare)) pages_.compact();

  evict(groups_of(kOtherSection), now);
  evict(only(kFirstGroup), now);
  // Few reports touch the keys, so most of their pages survive this.
  cut(kFirstSection, Keep::kForPagesInFlight, share_of(cache_bytes_, kWindowShare));
  evict(only(kKeyGroup), now);
  for (const Section section : {kOtherSection, kFirstSection}) {
    if (is_over()) rings_[section].release_bytes(true);
    cut(section, Keep::kForPagesInFlight, 0);
  }
  // Where the models alone pass the bound, a shorter ring would only starve the reads.
  if (reader_.memory_bytes() > cache_bytes_) return;
  for (const Section section : {kOtherSection, kFirstSection})
    cut(section, Keep::kNothing, std::max(cache_bytes_ / 2, kLeastRingBytes) / kSections.size());
}

}  // namespace kestrel::core
