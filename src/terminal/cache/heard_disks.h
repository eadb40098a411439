// What a terminal knows of the disks: the beacon's word on each group, and the page that aired last.
#pragma once

#include "base/record/version_pace.h"
#include "format/wire/frames.h"

namespace kestrel::core {

/// A page reaches a terminal within about this long of its version.
inline constexpr Duration kUsualPageLag = std::chrono::milliseconds(1500);

/// Pages air in the order of their numbers, so the last one heard tells when every other will come.
class HeardDisks {
 public:
  void hear(const wire::BeaconFrame& beacon) {
    slowest_ = std::chrono::milliseconds(1);
    for (const wire::DiskPlan& disk : beacon.disks) {
      slowest_ = std::max(slowest_, disk.period);
      for (GroupSet groups = disk.groups; groups != 0;)
        groups_[take_lowest(groups)].plan = {disk.kind, disk.groups, disk.bytes / std::popcount(disk.groups),
                                             disk.period};
    }
    planned_cache_bytes_ = beacon.cache_bytes;
    page_count_ = std::max<PageNumber>(beacon.page_count, 1);
    open_pages_ = std::max<PageNumber>(beacon.open_pages(), 1);
    pace_.note(beacon.version, beacon.latest, std::max(beacon.report_interval, kLeastVersionGap));
    cycle_ = std::max(beacon.cycle, kMinCycle);
  }

  /// A page that was delayed, or that repair brought late, does not turn the disk back, and gives false.
  bool hear(const wire::PageFrame& frame) {
    Group& group = groups_[frame.group];
    if (frame.version < group.version) return false;
    if (frame.version == group.version && frame.page + 1 != group.next_page &&
        turns_until(frame.group, frame.page) > 0.5)
      return false;
    group.version = frame.version;
    group.next_page = frame.page + 1;
    group.mid_page = frame.end_slot < kSlotsPerPage;
    return true;
  }

  /// Its bytes are the group's equal share, and its period is zero until the group is on air.
  [[nodiscard]] const wire::DiskPlan& plan(GroupIndex group) const { return groups_[group].plan; }
  [[nodiscard]] PageNumber open_pages() const { return open_pages_; }
  /// The cache for which the feed sizes its repair windows.
  [[nodiscard]] std::uint64_t planned_cache_bytes() const { return planned_cache_bytes_; }
  [[nodiscard]] Duration cycle() const { return cycle_; }
  /// No page of the group waits longer than this for its turn, unless it is lost. A plan follows the traffic
  /// of the moment, so this scales it by how much longer the cycle has been.
  [[nodiscard]] Duration longest_turn(GroupIndex group) const {
    return from_seconds(seconds(plan(group).period) * std::max(seconds(cycle_) / seconds(slowest_), 1.0));
  }
  [[nodiscard]] Duration report_interval() const { return pace_.gap(); }
  [[nodiscard]] Version versions_in(Duration span) const { return static_cast<Version>(span / pace_.gap()); }

  /// Whether any of the group's pages has been heard.
  [[nodiscard]] bool is_located(GroupIndex group) const { return groups_[group].version != 0; }
  [[nodiscard]] PageNumber next_page(GroupIndex group) const { return groups_[group].next_page; }
  /// The first page that none of these groups of one disk has just aired. A group whose last frame was lost
  /// seems to be behind the others, and some may air as rows instead, or not have begun. The disk has turned
  /// on for `unheard` since.
  [[nodiscard]] PageNumber next_page_of_any(GroupSet groups, Duration unheard = {}) const {
    std::optional<GroupIndex> furthest;
    while (groups != 0) {
      const GroupIndex group = take_lowest(groups);
      if (is_located(group) && plan(group).kind == wire::DiskPlan::Kind::kPages &&
          (!furthest || turns_until(*furthest, next_page(group) - 1) < 0.5))
        furthest = group;
    }
    if (!furthest) return 0;
    const Duration period = plan(*furthest).period;
    if (unheard <= Duration() || period <= Duration()) return next_page(*furthest);
    const auto passed = static_cast<PageNumber>(page_count_ * seconds(unheard % period) / seconds(period));
    return (next_page(*furthest) + passed) % page_count_;
  }
  /// The share of its disk's period until a page next airs.
  [[nodiscard]] double turns_until(GroupIndex group, PageNumber page) const {
    if (groups_[group].mid_page && page + 1 == next_page(group)) return 0;
    const PageNumber count = std::max({page_count_, page + 1, next_page(group)});
    return static_cast<double>((page + count - next_page(group)) % count + 1) / count;
  }

 private:
  struct Group {
    wire::DiskPlan plan;
    Version version = 0;
    PageNumber next_page = 0;
    bool mid_page = false;  ///< Slices of the page before are still to come.
  };

  std::array<Group, kMaxGroups> groups_;
  PageNumber page_count_ = 1;
  PageNumber open_pages_ = 1;
  std::uint64_t planned_cache_bytes_ = 0;
  VersionPace pace_;
  Duration cycle_ = kMinCycle;
  Duration slowest_ = kMinCycle;  ///< Of the planned periods.
};

}  // namespace kestrel::core
