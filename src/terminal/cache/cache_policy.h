// Decides what a terminal keeps within its memory: which pages, and how much of the ring.
#pragma once

#include <set>

#include "terminal/cache/page_cache.h"

namespace kestrel::core {

/// A report leaves the ring only once every page that it touches has been replaced, logged or dropped.
class CachePolicy {
 public:
  /// All must outlive it.
  CachePolicy(const Layout& layout, const PageReader& reader, PageCache& pages, BySection<ReportRing>& rings,
              std::size_t cache_bytes, ForEach for_each)
      : layout_(layout),
        reader_(reader),
        pages_(pages),
        rings_(rings),
        cache_bytes_(cache_bytes),
        for_each_(std::move(for_each)) {}

  void hear(const wire::BeaconFrame& beacon);
  /// The disk that a page is on, or null.
  [[nodiscard]] const wire::DiskPlan* disk_of(GroupIndex group, PageNumber page) const;

  /// Snapshots at these versions would like the pages that they can read to stay as they are.
  void hold_for(std::vector<Version> versions) { holds_ = std::move(versions); }
  /// Pages of keys that stay whatever their place in the order.
  void protect(std::set<PageNumber> key_pages) { protected_ = std::move(key_pages); }
  /// Call with the version of each page or row that comes, so that the ring reaches back far enough for the
  /// next.
  void expect(Section section, Version version);
  /// Whether the cached disks of these groups may yet bring pages that it lacks.
  [[nodiscard]] bool is_filling(GroupSet groups) const;
  /// Whether an airing is to be kept.
  [[nodiscard]] bool admits(const wire::PageFrame& frame) const;

  /// Frees memory until the pages and the rings take at most `bytes`, giving up what costs least first.
  void fit(std::size_t bytes, Instant now);
  /// Moves all that pages need of a ring to their logs.
  void empty_ring(Section section);
  [[nodiscard]] std::size_t memory_bytes() const;
  /// Whether the schedule counts on every page being cached, in a cache about this large.
  [[nodiscard]] bool holds_all() const { return holds_all_; }
  /// Whether a market that should fit has lately come close to not fitting.
  [[nodiscard]] bool strained(Instant now) const { return now < strained_until_; }

 private:
  /// What may be given up of a ring.
  enum class Keep : std::uint8_t { kAllThatIsOfUse, kWindow, kHalfWindow, kPagesInFlight, kNothing };

  [[nodiscard]] bool must_keep(Section section, Keep keep) const;
  [[nodiscard]] GroupSet late_groups(const ReportRing::Entry& entry) const;
  void pop(Section section);
  /// Lets reports go that no page needs, or that are older than any page should be.
  void trim(Section section);
  /// Moves reports to logs while memory is over `bytes`. With kAllThatIsOfUse it stops when that saves
  /// nothing.
  void spill(std::size_t bytes, Keep keep);
  /// Codes afresh some of the oldest pages, if they have missed their airings.
  void recode_overdue(Instant now);
  /// False if there is none, or it has only just begun.
  bool give_up_oldest_hold();
  /// Evicts from the end of the order while memory is over `bytes`.
  void evict(std::size_t bytes, bool only_unplanned);
  [[nodiscard]] bool planned(GroupIndex group, PageNumber page) const;
  [[nodiscard]] Version versions_in(Duration span) const;

  const Layout& layout_;
  const PageReader& reader_;
  PageCache& pages_;
  BySection<ReportRing>& rings_;
  std::size_t cache_bytes_;
  ForEach for_each_;

  std::vector<GroupIndex> order_;
  std::vector<wire::DiskPlan> disks_;
  PageNumber page_count_ = 0;
  bool holds_all_ = false;
  Duration report_interval_ = std::chrono::milliseconds(25);
  Duration cycle_ = kMinCycle;
  std::vector<Version> holds_;
  Version holds_from_ = 0;  ///< Earlier ones have been given up for want of memory.
  std::set<PageNumber> protected_;
  BySection<double> lag_{};         ///< In versions: how late pages have lately come.
  BySection<double> log_growth_{};  ///< For each byte of report that has lately been moved to logs.
  std::size_t budget_ = 0;
  Instant strained_until_;
  Instant unsettled_until_;
  Instant trimmed_;
  Instant recoded_;
  Instant compacted_;
  Instant models_swept_;
};

}  // namespace kestrel::core
