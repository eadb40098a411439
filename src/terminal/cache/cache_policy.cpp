#include "terminal/cache/cache_policy.h"

#include <cmath>
#include <ranges>

#include "terminal/cache/page_recoding.h"

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTrimInterval = 200ms;
constexpr Duration kRecodeInterval = 200ms;
constexpr Duration kCompactInterval = 2s;
constexpr Duration kModelSweepInterval = 10s;
constexpr Duration kStrainedFor = 10s;
/// For this long after a gap, another is expected.
constexpr Duration kUnsettledFor = 60s;
/// The ring always reaches back this far, for pages that are on their way.
constexpr Duration kUsualLag = 1500ms;
constexpr int kMostFillingTurns = 4;
/// Without any ring no page could be brought up to date, and so no read could end.
constexpr std::size_t kLeastRingBytes = 128'000;
/// Logs that take more than this share of the reports that they replace save too little.
constexpr double kWorthSpilling = 0.85;

}  // namespace

void CachePolicy::hear(const wire::BeaconFrame& beacon) {
  order_.clear();
  GroupSet left = layout_.all_groups();
  for (const GroupIndex group : beacon.cache_order) {
    if ((std::exchange(left, left & ~only(group)) & only(group)) != 0) order_.push_back(group);
  }
  while (left != 0) order_.push_back(take_lowest(left));
  disks_ = beacon.disks;
  page_count_ = beacon.page_count;
  std::erase_if(disks_,
                [](const wire::DiskPlan& disk) { return disk.kind == wire::DiskPlan::Kind::kHotRecords; });
  // Pages that are newer than the beacon belong with the last ones that it knows.
  for (wire::DiskPlan& disk : disks_)
    disk.end_page = disk.end_page >= beacon.page_count ? kMaxPages : disk.end_page;
  holds_all_ = beacon.cache_bytes <= cache_bytes_ + cache_bytes_ / 32 &&
               std::ranges::none_of(disks_, [](const wire::DiskPlan& disk) {
                 return disk.kind == wire::DiskPlan::Kind::kUncachedPages;
               });
  report_interval_ = std::max<Duration>(beacon.report_interval, 1ms);
  cycle_ = std::max(beacon.cycle, kMinCycle);
}

Version CachePolicy::versions_in(Duration span) const {
  return static_cast<Version>(span / report_interval_);
}

const wire::DiskPlan* CachePolicy::disk_of(GroupIndex group, PageNumber page) const {
  const auto found = std::ranges::find_if(disks_, [&](const wire::DiskPlan& disk) {
    return disk.group == group && page >= disk.first_page && page < disk.end_page;
  });
  return found == disks_.end() ? nullptr : &*found;
}

bool CachePolicy::planned(GroupIndex group, PageNumber page) const {
  const wire::DiskPlan* disk = disk_of(group, page);
  return disk == nullptr || disk->kind == wire::DiskPlan::Kind::kCachedPages;
}

bool CachePolicy::is_filling(GroupSet groups) const {
  const auto listened_for = [&](GroupIndex group, Duration span) {
    const ReportRing& ring = rings_[section_of(group)];
    return ring.head() - ring.resumed() >= versions_in(span + kUsualLag);
  };
  if (disks_.empty()) return !listened_for(kKeyGroup, cycle_);  // The sender has just started.
  return std::ranges::any_of(disks_, [&](const wire::DiskPlan& disk) {
    if (disk.kind != wire::DiskPlan::Kind::kCachedPages || (groups & only(disk.group)) == 0) return false;
    // Pages are lost, and a disk may run late. A small cache never has them all.
    const PageTable& table = pages_.table(disk.group);
    const bool lacks_pages = table.pages() < std::min(disk.end_page, page_count_) + table.suspect_pages();
    return !listened_for(disk.group, (lacks_pages ? kMostFillingTurns : 1) * disk.period);
  });
}

void CachePolicy::expect(Section section, Version version) {
  const ReportRing& ring = rings_[section];
  if (version < ring.head() && version >= ring.resumed())
    lag_[section] = std::max(lag_[section], 1.25 * static_cast<double>(ring.head() - version));
}

std::size_t CachePolicy::memory_bytes() const {
  std::size_t bytes = pages_.memory_bytes();
  for (const ReportRing& ring : rings_) bytes += ring.memory_bytes() + ring.stream().memory_bytes();
  return bytes;
}

bool CachePolicy::admits(const wire::PageFrame& frame) const {
  const ReportRing& ring = rings_[section_of(frame.group)];
  const std::span old = pages_.table(frame.group).overlapping(frame.page, frame.first_slot, frame.end_slot);
  for (const CachedPage& cached : old) {
    if (cached.version > frame.version) return false;
    if (cached.suspect) continue;
    const Version version = pages_.version_of(frame.group, cached);
    const auto needs_old = [&](Version hold) {
      return hold >= holds_from_ && version <= hold && hold < frame.version;
    };
    if (frame.version < ring.resumed() || std::ranges::any_of(holds_, needs_old)) return false;
  }
  if (!old.empty()) return true;
  const std::size_t needed = memory_bytes() + wire::cached_bytes_of(frame);
  // A page that the schedule does not count on must not crowd out the ring.
  if (!planned(frame.group, frame.page)) return needed + cache_bytes_ / 32 <= budget_;
  if (needed <= budget_) return true;
  const auto rank = std::ranges::find(order_, frame.group);
  return rank != order_.end() && (pages_.table(frame.group).last_before(kMaxPages) > frame.page ||
                                  std::any_of(rank + 1, order_.end(), [&](GroupIndex group) {
                                    return pages_.table(group).last_before(kMaxPages);
                                  }));
}

bool CachePolicy::must_keep(Section section, Keep keep) const {
  const ReportRing& ring = rings_[section];
  if (ring.entries().empty()) return true;
  const repair::StreamRecord& oldest = ring.entries().front().record;
  const bool in_flight =
      ring.head() - oldest.version < std::max(static_cast<Version>(lag_[section]), versions_in(kUsualLag));
  const repair::Position window_start = std::min(ring.stream().window_start(), ring.stream().cursor());
  const bool in_window =
      oldest.position + oldest.size >
      window_start + (keep == Keep::kHalfWindow ? (ring.stream().cursor() - window_start) / 2 : 0);
  const bool held =
      std::ranges::any_of(holds_, [&](Version hold) { return hold >= holds_from_ && hold == ring.tail(); });
  return (in_flight && keep < Keep::kNothing) || (in_window && keep < Keep::kPagesInFlight) ||
         (held && keep < Keep::kWindow);
}

GroupSet CachePolicy::late_groups(const ReportRing::Entry& entry) const {
  GroupSet late = 0;
  for (GroupSet groups = entry.groups & layout_.all_groups(); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    if (pages_.table(group).oldest() < entry.record.version) late |= only(group);
  }
  return late;
}

void CachePolicy::pop(Section section) {
  ReportRing& ring = rings_[section];
  const ReportRing::Entry entry = ring.entries().front();
  const std::size_t before = pages_.log_bytes();
  log_report(layout_, ring, entry, late_groups(entry) & groups_of(section), pages_);
  const double growth =
      (static_cast<double>(pages_.log_bytes()) - static_cast<double>(before)) / entry.record.size;
  log_growth_[section] += (std::clamp(growth, 0.0, 4.0) - log_growth_[section]) / 16;
  for (const PageNumber page : ring.pop()) {
    for (GroupSet groups = groups_of(section) & layout_.all_groups(); groups != 0;) {
      const GroupIndex group = take_lowest(groups);
      const std::span cached = pages_.table(group).overlapping(page);
      if (!cached.empty() && cached.front().version < entry.record.version) pages_.erase(group, page);
    }
  }
}

void CachePolicy::empty_ring(Section section) {
  while (!rings_[section].entries().empty()) {
    pop(section);
    rings_[section].release_bytes(false);
    if (budget_ > 0) evict(budget_ + cache_bytes_ / 16, false);
  }
}

void CachePolicy::trim(Section section) {
  ReportRing& ring = rings_[section];
  while (!must_keep(section, Keep::kAllThatIsOfUse) &&
         ((late_groups(ring.entries().front()) & groups_of(section)) == 0 ||
          ring.entries().size() > versions_in(2 * cycle_))) {
    pop(section);
  }
  ring.release_bytes(false);
  lag_[section] *= std::exp(-seconds(kTrimInterval) / seconds(cycle_));
  log_growth_[section] *= 0.9;
}

void CachePolicy::spill(std::size_t bytes, Keep keep) {
  for (const Section section : {kOtherSection, kFirstSection}) {
    ReportRing& ring = rings_[section];
    const auto pays = [&] {
      return (keep != Keep::kAllThatIsOfUse && keep != Keep::kHalfWindow) ||
             log_growth_[section] < kWorthSpilling;
    };
    while (memory_bytes() > bytes) {
      ring.release_bytes(keep >= Keep::kHalfWindow);
      if (memory_bytes() <= bytes || must_keep(section, keep) || !pays()) break;
      pop(section);
    }
  }
}

void CachePolicy::recode_overdue(Instant now) {
  if (now - recoded_ < kRecodeInterval) return;
  recoded_ = now;
  for (const GroupIndex group : std::views::reverse(order_)) {
    const ReportRing& ring = rings_[section_of(group)];
    Version target = ring.head();
    for (const Version hold : holds_)
      target = hold >= std::max(holds_from_, ring.tail()) ? std::min(target, hold) : target;
    const wire::DiskPlan* disk = disk_of(group, 0);
    const Version usual_age = versions_in((disk != nullptr ? disk->period : cycle_) + kUsualLag);
    // Only a group that fills much of the ring, or has long logs, is worth it.
    const auto touching = std::ranges::count_if(ring.entries(), [&](const ReportRing::Entry& entry) {
      return (entry.groups & (only(group) | only(kKeyGroup))) == only(group);
    });
    const bool busy =
        touching * 2 >= std::ssize(ring.entries()) || pages_.table(group).log_bytes() > cache_bytes_ / 256;
    if (!busy || ring.head() <= usual_age) continue;
    const Version before = std::min(target, ring.head() - usual_age);
    if (recode_oldest(layout_, reader_, ring, group, before, target, for_each_, pages_) == 0) continue;
    log_growth_[section_of(group)] = 0;
    return;
  }
}

void CachePolicy::evict(std::size_t bytes, bool only_unplanned) {
  for (const GroupIndex group : std::views::reverse(order_)) {
    for (std::optional<PageNumber> page = kMaxPages; memory_bytes() > bytes;) {
      page = pages_.table(group).last_before(*page);
      if (!page || (only_unplanned && planned(group, *page))) break;
      if (group != kKeyGroup || !protected_.contains(*page)) pages_.erase(group, *page);
    }
  }
}

bool CachePolicy::give_up_oldest_hold() {
  const auto oldest =
      std::ranges::min_element(holds_, {}, [&](Version hold) { return hold >= holds_from_ ? hold : kNever; });
  if (oldest == holds_.end() || *oldest < holds_from_ ||
      *oldest + versions_in(kUsualLag) >= rings_[kFirstSection].head())
    return false;
  holds_from_ = *oldest + 1;
  return true;
}

void CachePolicy::fit(std::size_t bytes, Instant now) {
  budget_ = std::min(bytes, PageArena::kMostBytes);
  if (std::ranges::any_of(rings_, [](const ReportRing& ring) { return ring.stream().wants_repair(); }))
    unsettled_until_ = now + kUnsettledFor;
  if (now - trimmed_ >= kTrimInterval) {
    trimmed_ = now;
    for (const Section section : kSections) trim(section);
  }
  if (now - models_swept_ >= kModelSweepInterval) {
    models_swept_ = now;
    pages_.forget_unused_models();
  }
  // While snapshots overlap, one of them always wants each old page, and only recoding moves that on.
  if (!holds_.empty() && memory_bytes() + cache_bytes_ / 16 > budget_) recode_overdue(now);
  // What takes time starts a little early, so that no planned page is evicted meanwhile.
  const std::size_t comfortable = budget_ - std::min(budget_, cache_bytes_ / 256);
  if (memory_bytes() <= comfortable) return;
  evict(comfortable, true);
  spill(comfortable, Keep::kAllThatIsOfUse);
  if (memory_bytes() <= comfortable) return;
  if (pages_.wasted_bytes() > cache_bytes_ / 256 && now - compacted_ >= kCompactInterval) {
    compacted_ = now;
    pages_.compact();
  }
  // A page that missed an airing for a snapshot's sake goes on costing until its next, or until it is
  // recoded. So snapshots give way before memory is out. They can still finish from old versions on air.
  while (give_up_oldest_hold()) continue;
  recode_overdue(now);
  spill(comfortable, Keep::kAllThatIsOfUse);
  if (memory_bytes() <= comfortable) return;
  if (holds_all_) strained_until_ = now + kStrainedFor;

  // An evicted page makes every read wait, and half the window costs only the next gap. That gap has to solve
  // for what is gone, and takes its memory again, so this is for calm weather.
  if (holds_all_ && now >= unsettled_until_) spill(budget_, Keep::kHalfWindow);
  const auto ring_share = [&](std::size_t divisor) { return pages_.memory_bytes() + cache_bytes_ / divisor; };
  spill(std::max(budget_, ring_share(6)), Keep::kWindow);
  spill(std::max(budget_, ring_share(4)), Keep::kPagesInFlight);
  evict(budget_, false);
  spill(budget_, Keep::kPagesInFlight);
  spill(std::max({budget_, cache_bytes_ / 2, kLeastRingBytes}), Keep::kNothing);
}

}  // namespace kestrel::core
