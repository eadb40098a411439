#include "terminal/cache/cache_policy.h"

#include <cmath>

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTidyInterval = 200ms;
constexpr Duration kCompactionInterval = 2s;
constexpr Duration kModelSweepInterval = 10s;
constexpr Duration kOwnMarketInterval = 1s;
constexpr Duration kLately = 10s;
/// A cache that still lacks pages after this many turns is taken to be as full as it will get.
constexpr int kMostFillingTurns = 4;
/// With no ring a page is of use only at its second airing, so this much goes only for what reads hold.
constexpr std::size_t kLeastRingBytes = 128'000;
/// Evicted pages free reports too, so the ring is trimmed after each run of this many.
constexpr int kPagesBetweenTrims = 8;
/// Cuts take time, and end the chance to pin an earlier version. None is made while this share is free.
constexpr double kAmpleShare = 1.0 / 64;

/// Sums over pages must be kept running from before those are evicted. This is longer than any of them runs,
constexpr Duration kForesight = 24s;
/// and they then take this share of the cache from the pages too.
constexpr double kRunningSumsShare = 1.0 / 16;

// When memory is short, these are the shares of the cache that each may take ahead of pages.

/// Holes between pages. Closing them takes a pass over every page, so more may gather between two passes
/// in a cache that lacks pages anyway.
constexpr double kWasteShare = 1.0 / 512;
constexpr double kPassingWasteShare = 1.0 / 128;
/// The reports since a snapshot, in each section. Past this its pages move on, and it undoes those reports.
constexpr double kOldPagesShare = 1.0 / 16;
/// The same in both sections together. They may take any share ahead of other pages, but only the first ahead
/// of prices that would all fit, and the second ahead of keys.
constexpr double kHoldShareOverPrices = 1.0 / 2;
constexpr double kHoldShareOverKeys = 1.0 / 3;
/// In each section, ahead even of arriving packets. Letting so few go would end snapshots and free little.
constexpr double kHoldShareOverPackets = 1.0 / 16;
/// In each section, ahead of any page, for a snapshot that is waiting. A whole wait's reports would evict
/// half of the pages, and so lengthen every other wait. See journal/waiting-snapshots.md.
constexpr double kWaitingHoldShare = 1.0 / 16;
/// The pages that tapes' followers have yet to read, of their channel's share. That grows with them if it
/// can.
constexpr double kAheadShare = 3.0 / 4;
/// The pages just after the cursors of programs that page through records.
constexpr double kCursorsShare = 1.0 / 4;
constexpr double kOldValuesShare = 1.0 / 4;
/// Each section's repair window, in a cache that is less than the second share of what the feed expects.
constexpr double kWindowShare = 1.0 / 6;
constexpr double kLeastOfPlannedCache = 3.0 / 4;

std::size_t share_of(std::size_t bytes, double share) {
  return static_cast<std::size_t>(static_cast<double>(bytes) * share);
}

}  // namespace

GroupSet CachePolicy::price_groups() const {
  const wire::DiskPlan& first = disks_.plan(kFirstGroup);
  GroupSet groups = only(kFirstGroup);
  for (GroupSet left = valued_.needed(); left != 0;) {
    const GroupIndex group = take_lowest(left);
    const wire::DiskPlan& plan = disks_.plan(group);
    if (plan.period == first.period && plan.bytes <= first.bytes) groups |= only(group);
  }
  return groups;
}

GroupSet CachePolicy::valued_groups(std::size_t share) const {
  if (valued_.all() == 0) return 0;
  std::array<double, kMaxGroups> bytes{};
  for (std::size_t group = 0; group < layout_.group_count(); ++group) {
    const wire::DiskPlan& plan = disks_.plan(static_cast<GroupIndex>(group));
    bytes[group] = plan.kind == wire::DiskPlan::Kind::kPages ? static_cast<double>(plan.bytes) : INFINITY;
  }
  return valued_.within(
      static_cast<double>(std::min(share, share_of(cache_bytes_, ValuedGroups::kMostOfCache))), bytes);
}

std::size_t CachePolicy::valued_bytes() const {
  std::size_t bytes = 0;
  for (GroupSet groups = valued_groups(cache_bytes_); groups != 0;)
    bytes += disks_.plan(take_lowest(groups)).bytes;
  return bytes;
}

GroupSet CachePolicy::groups_with_room() const {
  GroupSet with_room = 0;
  std::uint64_t bytes = 0;
  for (GroupSet left = layout_.all_groups(); left != 0;) {
    const GroupIndex group = take_lowest(left);
    const wire::DiskPlan& plan = disks_.plan(group);
    bytes += plan.bytes;
    if (bytes >= share_ || plan.kind != wire::DiskPlan::Kind::kPages) return with_room;
    if (group <= kFirstGroup) with_room |= only(group);
    if (group == kFirstGroup) with_room |= valued_groups(share_);
  }
  return layout_.all_groups();
}

bool CachePolicy::has_lately_evicted(Instant now) const { return evicted_ && now - *evicted_ < kLately; }

std::size_t CachePolicy::lasting_page_bytes() const {
  const GroupSet valued = valued_groups(share_);
  if ((holds_.empty() && valued == 0) || !has_lately_evicted(tidied_)) return SIZE_MAX;
  std::size_t kept = 0;
  std::size_t taken = share_of(share_, kRunningSumsShare);
  double evictable = 1;
  double aired = 1;
  for (GroupSet groups = groups_of(kOtherSection) & layout_.all_groups(); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    const wire::DiskPlan& plan = disks_.plan(group);
    if (plan.kind != wire::DiskPlan::Kind::kPages) continue;
    const std::size_t held = pages_.table(group).page_bytes();
    if ((valued & only(group)) != 0) {
      taken += std::max<std::size_t>(plan.bytes, held) - held;
      if (plan.period == disks_.plan(kFirstGroup).period) continue;
    } else {
      kept += held;
      evictable += static_cast<double>(plan.bytes);
    }
    aired += static_cast<double>(plan.bytes);
  }
  for (const ReportRing& ring : rings_) {
    const Version lately = std::min(ring.head() - ring.tail(), disks_.versions_in(kUsualPageLag));
    if (!holds_.empty())
      taken += ring.bytes_between(ring.head() - lately, ring.head()) * (kForesight / kUsualPageLag);
  }
  // Valued pages lie among the others, and a sum needs both.
  return share_of(kept - std::min(kept, taken), aired / evictable);
}

bool CachePolicy::lacks_pages(GroupSet groups) const {
  while (groups != 0) {
    if (pages_.table(take_lowest(groups)).pages() < disks_.open_pages()) return true;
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
    if (ring.head() - ring.resumed() < disks_.versions_in(turns * period + kUsualPageLag)) return true;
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
  // A full cache keeps no page for a snapshot that began when the page was overdue. Snapshots that overlap
  // would keep it, and all its reports, for ever.
  const Version turn = has_lately_evicted(tidied_)
                           ? disks_.versions_in(disks_.longest_turn(frame.group) + kUsualPageLag)
                           : CachedPage::kMostVersion;
  // One that came after a snapshot's version needs fewer old values than any later airing.
  const bool has_room = !holds_.empty() && !has_lately_evicted(tidied_) && has_room_for_all();
  return std::ranges::none_of(old, [&](const CachedPage& cached) {
    const auto needs_old = [&](Version hold) {
      return hold >= std::max(holds_from_[section], old_pages_from_[section]) &&
             (has_room || pages_.version_of(frame.group, cached) <= hold) && hold < frame.version &&
             hold < cached.version + turn;
    };
    if (cached.version > frame.version || (!cached.suspect && frame.version < rings_[section].resumed()))
      return true;
    // One whose model was never heard serves no snapshot, and overlapping ones would keep it for ever.
    return std::ranges::any_of(holds_, needs_old) &&
           pages_.usable(frame.group, record_id(frame.page, cached.first_slot)) != nullptr;
  });
}

Version CachePolicy::oldest_hold(Section section, Version from) const {
  // A snapshot from before a gap has a use for the later reports if old values will bridge that gap.
  from = std::max({from, holds_from_[section], old_values_.can_bridge() ? 0 : rings_[section].tail()});
  Version oldest = kNever;
  for (const Version hold : holds_) {
    if (hold >= from) oldest = std::min(oldest, hold);
  }
  return oldest;
}

Version CachePolicy::spare_through(Section section, Keep keep) const {
  const ReportRing& ring = rings_[section];
  if (keep == Keep::kNothing) return ring.head();
  const Version lag = std::max(static_cast<Version>(lag_[section]), disks_.versions_in(kUsualPageLag));
  Version through = ring.head() - std::min(ring.head(), lag);
  if (keep == Keep::kForPagesInFlight) return through;
  for (const WaitingSnapshot& snapshot : waiting_) {
    if (snapshot.followed[section] >= ring.tail()) through = std::min(through, snapshot.followed[section]);
  }
  if (keep == Keep::kForSnapshots) return std::min(through, oldest_hold(section));
  if (lacks_pages(groups_of(section) & layout_.all_groups())) {
    const Version mended = disks_.versions_in(mending_[section] + kUsualPageLag);
    through = std::min(through, ring.head() - std::min(ring.head(), mended));
  }
  return std::min({through, oldest_hold(section), ring.last_before_window()});
}

bool CachePolicy::has_old_values(Section section, Version since) const {
  const ReportRing& ring = rings_[section];
  const Version aired = ring.head() - std::min(ring.head(), disks_.versions_in(kUsualPageLag));
  for (GroupSet groups = groups_of(section) & layout_.all_groups(); groups != 0;) {
    if (since >= aired || old_values_.coverage(take_lowest(groups)).reach(since) < aired) return false;
  }
  return since < aired;
}

void CachePolicy::trim(Section section) {
  ReportRing& ring = rings_[section];
  // A window that is not whole mends little, so only one that was sized for a much larger cache is let go.
  const bool cramped = is_over() &&
                       cache_bytes_ < share_of(disks_.planned_cache_bytes(), kLeastOfPlannedCache) &&
                       ring.memory_bytes() > share_of(cache_bytes_, kWindowShare);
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
  while (ring.start() < std::max(through, ring.tail()) && !is_needed(ring.at(ring.start() + 1))) ring.pop();
  ring.release_bytes(cramped);
}

void CachePolicy::give_up_costly_holds(Section section) {
  const Version kept_anyway =
      std::min(spare_through(section, Keep::kForPagesInFlight), rings_[section].last_before_window());
  holds_from_[section] = std::max(holds_from_[section], kept_anyway);
  old_pages_from_[section] =
      std::max(old_pages_from_[section], spare_through(section, Keep::kForPagesInFlight));
}

void CachePolicy::cut_reports() {
  const bool is_ample = -recoding_.shortfall(recoding_room(), layout_.all_groups()) >
                        kAmpleShare * static_cast<double>(budget_);
  for (const Section section : kSections) {
    // In a flood, a snapshot's reports evict the pages that the next one then waits for, while it holds its
    // own.
    if (!is_ample && flood_.is_on() && has_room_for_all()) give_up_costly_holds(section);
    // Where no group stays cached, eviction frees a report before further cuts would have gained much.
    const bool is_passing = (groups_with_room() & groups_of(section)) == 0;
    is_ample ? cutters_[section].rest()
             : cutters_[section].cut_some(spare_through(section, Keep::kForSnapshotsAndRepair), is_passing);
    trim(section);
  }
}

void CachePolicy::shorten(Section section, Keep keep, std::size_t bytes) {
  ReportRing& ring = rings_[section];
  while (is_over() && ring.memory_bytes() > bytes &&
         ring.start() < std::max(spare_through(section, keep), ring.tail())) {
    pages_.drop_touched_by(section, ring.at(ring.start() + 1));
    ring.pop();
    ring.release_bytes(keep != Keep::kForSnapshotsAndRepair);
  }
}

void CachePolicy::empty_ring(Section section) {
  budget_ = 0;
  shorten(section, Keep::kNothing, 0);
  rings_[section].release_bytes(true);
}

void CachePolicy::evict(GroupSet groups, Instant now) {
  using enum OwnMarket::Claim;
  for (const OwnMarket::Claim claim : {kNone, kRead, kKept}) evict(groups, claim, now);
}

void CachePolicy::evict(GroupSet groups, OwnMarket::Claim claim, Instant now) {
  groups &= layout_.all_groups();
  if (groups == 0 || !is_over()) return;
  const auto lowest = static_cast<GroupIndex>(std::countr_zero(groups));
  const auto first_from = [&](PageNumber page) {
    PageNumber first = kMaxPages;
    for (GroupSet left = groups; left != 0;)
      first = pages_.table(take_lowest(left)).first_between(page, first);
    return first;
  };
  const PageNumber next = disks_.next_page_of_any(groups, unheard_);
  int evicted = 0;
  // Pages share their chunks with those that aired beside them, which may be staying.
  const std::size_t most_waste = pages_.wasted_bytes() + share_of(cache_bytes_, kWasteShare);
  for (const auto& [start, end] : {std::pair(next, PageNumber{kMaxPages}), std::pair(PageNumber{0}, next)}) {
    for (PageNumber page = first_from(start); page < end && is_over(); page = first_from(page + 1)) {
      if ((lowest == kKeyGroup && protected_.contains(page)) || own_market_.claim_of(page) > claim) continue;
      for (GroupSet left = groups; left != 0;) pages_.erase(take_lowest(left), page);
      pages_.compact(groups_of(section_of(lowest)) & ~groups, page);
      evicted_ = now;
      if (++evicted % kPagesBetweenTrims == 0) trim(section_of(lowest));
      if (pages_.wasted_bytes() > most_waste) pages_.compact();
    }
  }
  if (is_over()) trim(section_of(lowest));
}

void CachePolicy::evict_ahead(Instant now) {
  if (!own_market_.reads_ahead()) return;
  for (const GroupSet groups : {groups_of(kOtherSection), only(kFirstGroup), only(kKeyGroup)})
    evict(groups, OwnMarket::Claim::kAhead, now);
}

RecodingRoom CachePolicy::recoding_room() const {
  RecodingRoom room{
      static_cast<double>(budget_ + pages_.wasted_bytes()) - static_cast<double>(memory_bytes()),
      groups_with_room()};
  for (GroupSet left = layout_.all_groups(); left != 0;) {
    const GroupSet group = only(take_lowest(left));
    if (lacks_pages(group)) room.lacking |= group;
  }
  for (const Section section : kSections) {
    room.uncuttable[section] = cutters_[section].is_futile();
    room.before[section] = spare_through(section, Keep::kForSnapshotsAndRepair);
    room.target[section] = std::min(rings_[section].head(), oldest_page_hold(section));
  }
  return room;
}

void CachePolicy::drop_spare_old_values() {
  old_values_.drop_through(holds_.empty() ? rings_[kFirstSection].head() : std::ranges::min(holds_));
}

void CachePolicy::weigh_own_market() {
  GroupSet groups = 0;
  std::size_t bytes = 0;
  for (GroupSet left = groups_of(kOtherSection) & layout_.all_groups(); left != 0;) {
    const GroupIndex group = take_lowest(left);
    if (disks_.plan(group).kind == wire::DiskPlan::Kind::kRows) continue;
    groups |= only(group);
    bytes += disks_.plan(group).bytes;
  }
  constexpr double kMargin = 1.125;  // Pages grow between two weighings.
  for (const OwnMarket::Claim claim : {OwnMarket::Claim::kKept, OwnMarket::Claim::kRead}) {
    claimed_bytes_[static_cast<std::size_t>(claim)] =
        share_of(own_market_.bytes_with(claim, groups, bytes / disks_.open_pages()), kMargin);
  }
}

void CachePolicy::keep_cursors(Instant now) {
  double market = 1;
  for (GroupSet left = groups_of(kOtherSection) & layout_.all_groups(); left != 0;)
    market += static_cast<double>(disks_.plan(take_lowest(left)).bytes);
  // A program may wait a turn for another prefix, and longer if a page is lost.
  own_market_.keep_cursors(now - 2 * disks_.cycle(), kCursorsShare * static_cast<double>(share_) / market);
}

void CachePolicy::weigh_ahead() {
  ahead_ = own_market_.limit_ahead(layout_.all_groups(),
                                   std::min(share_of(share_, kAheadShare), cache_bytes_ / 4));
}

std::size_t CachePolicy::ahead_bytes() const {
  std::size_t bytes = ahead_.bytes;
  for (const ReportRing& ring : rings_) bytes += ring.bytes_between(ahead_.unaired_since, ring.head());
  return bytes;
}

void CachePolicy::tidy(std::size_t bytes, Instant now) {
  budget_ = bytes;
  bool recoded = recoder_.collect();
  recoded |= prices_recoder_.collect();
  if (!recoded && now - tidied_ < kTidyInterval) return;
  const double cycles = seconds(now - std::exchange(tidied_, now)) / seconds(disks_.cycle());
  for (double& lag : lag_) lag *= std::exp(-cycles);
  flood_.observe(rings_[kFirstSection].received_bytes() + rings_[kOtherSection].received_bytes(), cycles,
                 share_);
  weigh_ahead();
  keep_cursors(now);
  recoding_.keep_prices(prices_recoder_, recoding_room());
  cut_reports();
  // A snapshot can still be opened at any version that the ring has.
  old_values_.drop_through(
      std::min(rings_[kFirstSection].tail(), holds_.empty() ? kNever : std::ranges::min(holds_)));
  if (recoding_.shortfall(recoding_room(), layout_.all_groups()) > 0) drop_spare_old_values();
  // Beyond the cache, what recoding frees would shorten no wait.
  if (recoder_.has_room() && !short_of_time_ && has_room_for_all())
    recoding_.start(recoder_, recoding_room());
  if (share_ < cache_bytes_ && now - weighed_ >= kOwnMarketInterval) {
    weighed_ = now;
    weigh_own_market();
  }
  if (now - models_swept_ < kModelSweepInterval) return;
  models_swept_ = now;
  pages_.forget_unused_models();
}

void CachePolicy::give_up_old_pages(Section section) {
  const ReportRing& ring = rings_[section];
  const auto is_spare = [&](Version hold) {
    return hold < ring.head() && (ring.bytes_between(hold, ring.head()) > share_of(share_, kOldPagesShare) ||
                                  has_old_values(section, hold));
  };
  while (is_spare(oldest_page_hold(section))) old_pages_from_[section] = oldest_page_hold(section) + 1;
  trim(section);
}

std::size_t CachePolicy::held_bytes(Section section) const {
  return rings_[section].bytes_between(oldest_hold(section), rings_[section].head());
}

bool CachePolicy::has_snapshot_at_stake() const {
  return held_bytes(kFirstSection) + held_bytes(kOtherSection) > share_of(share_, kHoldShareOverKeys);
}

void CachePolicy::give_up_holds(double share) {
  while (is_over() && held_bytes(kFirstSection) + held_bytes(kOtherSection) > share_of(share_, share)) {
    // A snapshot that reads only prices can finish without the other section.
    const bool is_first =
        held_bytes(kOtherSection) == 0 || oldest_hold(kFirstSection) < oldest_hold(kOtherSection);
    const Section section = is_first ? kFirstSection : kOtherSection;
    holds_from_[section] = oldest_hold(section) + 1;
    trim(section);
  }
}

void CachePolicy::give_up_waiting_holds(Section section) {
  while (is_over() && held_bytes(section) > share_of(share_, kWaitingHoldShare)) {
    const Version hold = oldest_hold(section);
    // Another snapshot at the same version may have paused.
    if (std::ranges::count(waiting_, hold, &WaitingSnapshot::version) < std::ranges::count(holds_, hold))
      return;
    holds_from_[section] = hold + 1;
    trim(section);
  }
}

void CachePolicy::make_way_for_prices() {
  give_up_holds(kHoldShareOverPrices);
  // Beside other channels its share was made to hold its prices, so reports are what has outgrown it.
  const std::size_t prices = disks_.plan(kKeyGroup).bytes + disks_.plan(kFirstGroup).bytes;
  if (share_ < cache_bytes_ && 2 * prices < cache_bytes_ && prices + kLeastRingBytes < budget_)
    return shorten(kOtherSection, Keep::kNothing, kLeastRingBytes);
  // The rest costs snapshots and whole records dearly, so it is done only where prices would then fit well.
  const std::size_t needed = prices + disks_.plan(kFirstGroup).bytes;
  const std::size_t least_other = std::max(share_of(share_, kWindowShare), kLeastRingBytes);
  if (needed + least_other < budget_) shorten(kOtherSection, Keep::kNothing, least_other);
}

void CachePolicy::close_holes(Instant now) {
  const bool may_wait = now - compacted_ < kCompactionInterval && lacks_pages(layout_.all_groups());
  const double share = may_wait ? kPassingWasteShare : kWasteShare;
  if (pages_.wasted_bytes() <= share_of(share_, share)) return;
  compacted_ = now;
  pages_.compact();
}

void CachePolicy::halve_least_rings(std::size_t excess) {
  constexpr std::size_t kHalf = kLeastRingBytes / kSections.size() / 2;
  std::size_t spare = 0;
  for (const ReportRing& ring : rings_) spare += ring.memory_bytes() - std::min(ring.memory_bytes(), kHalf);
  if (spare < excess) return;
  for (const Section section : {kOtherSection, kFirstSection}) shorten(section, Keep::kNothing, kHalf);
}

bool CachePolicy::cut_least_rings(std::size_t bytes) {
  const std::size_t before = memory_bytes();
  budget_ = before - std::min(bytes, before);
  for (const Section section : {kOtherSection, kFirstSection}) shorten(section, Keep::kNothing, 0);
  return memory_bytes() < before;
}

void CachePolicy::give_up(Saving saving, std::size_t bytes, Instant now) {
  budget_ = memory_bytes() - std::min(bytes, memory_bytes());
  switch (saving) {
    case Saving::kSpareOldValues:
      drop_spare_old_values();
      return old_values_.shrink_to(share_of(share_, kOldValuesShare));
    case Saving::kSpareReports:
      for (const Section section : kSections) give_up_old_pages(section);
      return;
    case Saving::kHoles:
      return close_holes(now);
    case Saving::kWaitingSnapshots:
      for (const Section section : kSections) give_up_waiting_holds(section);
      return;
    case Saving::kOtherPages:
      return evict(groups_of(kOtherSection) & ~valued_groups(share_) & ~price_groups(), now);
    case Saving::kValuedPages:
      evict(valued_.all() & ~valued_.needed(), now);
      if ((valued_groups(share_) & valued_.needed()) != 0) give_up_holds(kHoldShareOverPrices);
      return evict(valued_.needed() & ~price_groups(), now);
    case Saving::kFirstGroupPages:
      if ((groups_with_room() & only(kFirstGroup)) != 0) make_way_for_prices();
      evict(price_groups(), now);
      // A shorter ring would drop the newest of the pages that followers have yet to read.
      if (own_market_.reads_ahead()) evict(only(kKeyGroup), now);
      return;
    case Saving::kLongRing:
      shorten(kFirstSection, Keep::kForSnapshots, share_of(share_, kWindowShare));
      give_up_holds(kHoldShareOverKeys);
      return shorten(kFirstSection, Keep::kForSnapshots, share_of(share_, kWindowShare));
    case Saving::kKeyPages:
      return evict(only(kKeyGroup), now);
    case Saving::kRings:
      for (const Section section : {kOtherSection, kFirstSection}) {
        if (is_over()) rings_[section].release_bytes(true);
        shorten(section, Keep::kForSnapshots, 0);
      }
      for (const Section section : {kOtherSection, kFirstSection}) {
        if (held_bytes(section) > share_of(share_, kHoldShareOverPackets))
          shorten(section, Keep::kForPagesInFlight, 0);
      }
      return evict_ahead(now);
    case Saving::kLatestReports:
      // Where the models alone pass the bound, a shorter ring would only starve the reads.
      if (models_pass_limit()) return;
      // The first ring gets what the other leaves, since a repair window that is not whole mends little.
      shorten(kOtherSection, Keep::kNothing, kLeastRingBytes / 2);
      shorten(kFirstSection, Keep::kNothing,
              kLeastRingBytes - std::min(rings_[kOtherSection].memory_bytes(), kLeastRingBytes / 2));
      return;
    case Saving::kOldValues:
      return old_values_.shrink_to(old_values_.memory_bytes() - std::min(bytes, old_values_.memory_bytes()));
    case Saving::kLeastRings:
      return halve_least_rings(bytes);
    default:
      return;
  }
}

}  // namespace kestrel::core
