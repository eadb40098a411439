// Decides what a terminal keeps within its memory: which pages, how much of the ring, and which old values.
#pragma once

#include <set>

#include "terminal/cache/heard_disks.h"
#include "terminal/cache/old_values.h"
#include "terminal/cache/recoder.h"
#include "terminal/types/terminal_types.h"

namespace kestrel::core {

/// A terminal keeps every page that airs. When memory is short it evicts the pages that will air soonest,
/// since a read waits least for those: first of the other groups, then of the first group, and last of the
/// keys.
///
/// A report leaves the ring only once every page that it touches has been replaced, recoded or dropped.
class CachePolicy {
 public:
  /// The references must outlive it.
  CachePolicy(const Layout& layout, PageReader& reader, PageCache& pages, BySection<ReportRing>& rings,
              OldValues& old_values, const HeardDisks& disks, const CoreSettings& settings)
      : layout_(layout),
        reader_(reader),
        pages_(pages),
        rings_(rings),
        old_values_(old_values),
        disks_(disks),
        recoder_(layout, reader, pages, rings, settings.background),
        cache_bytes_(settings.cache_bytes) {}

  /// Snapshots are open at these versions. They need the old values since, and would like the pages that they
  /// can read to stay as they are.
  void hold_for(std::vector<Version> versions) { holds_ = std::move(versions); }
  /// Pages of keys that are not to be evicted.
  void protect(std::set<PageNumber> key_pages) { protected_ = std::move(key_pages); }
  /// Call with the version of each page or row that comes, so that the ring reaches back far enough for the
  /// next.
  void expect(Section section, Version version);
  /// Whether the disks may yet bring pages of these groups that it lacks and has room for.
  [[nodiscard]] bool is_filling(GroupSet groups) const;
  /// Whether an airing is to replace what is cached of it.
  [[nodiscard]] bool admits(const wire::PageFrame& frame) const;

  /// Frees memory until all takes at most `bytes`, giving up what costs least first. Throws FormatError.
  void fit(std::size_t bytes, Instant now);
  /// Frees this many bytes of the share that fit() leaves them, if nothing else can go.
  void give_up_old_values(std::size_t bytes);
  [[nodiscard]] std::size_t memory_bytes() const;
  /// Whether the market's pages are smaller than the cache.
  [[nodiscard]] bool has_room_for_all() const { return groups_with_room() == layout_.all_groups(); }
  [[nodiscard]] bool lacks_pages(GroupSet groups) const;
  [[nodiscard]] bool has_lately_evicted(Instant now) const;

 private:
  /// What a ring is to keep besides the reports that cached pages need. Each includes those after it.
  enum class Keep : std::uint8_t { kForSnapshotsAndRepair, kForPagesInFlight, kNothing };

  /// The pages of a section whose recoding would shorten its ring.
  struct Recodable {
    Section section;
    GroupSet groups = 0;
    Version before = 0;
    Version missed_before = 0;  ///< Those older than this have missed their airing.
    double bytes = 0;           ///< What the ring has before them.
    double gain = 0;            ///< What it would have if nothing were recoded.
  };

  [[nodiscard]] bool is_over() const { return memory_bytes() > budget_; }
  /// The keys, those and the first group, or all groups: the most of these whose pages could all be cached.
  [[nodiscard]] GroupSet groups_with_room() const;
  [[nodiscard]] Version oldest_hold(Section section) const;
  /// Whether a snapshot at this version could do without the ring and the older pages.
  [[nodiscard]] bool has_old_values(Section section, Version since) const;
  /// The version up to which the ring's reports are of use to cached pages alone.
  [[nodiscard]] Version spare_through(Section section, Keep keep) const;
  /// Lets go of the reports that nothing needs.
  void trim(Section section);
  /// Lets reports go while the ring takes more than `bytes` and memory is over, and drops the pages that need
  /// them.
  void cut(Section section, Keep keep, std::size_t bytes);
  /// Evicts pages of these groups of one section while memory is over.
  void evict(GroupSet groups, Instant now);
  /// The bytes that the cache will soon lack, if it is to hold every page of these groups and no others.
  [[nodiscard]] double shortfall(GroupSet groups) const;
  /// The bytes a second of the ring's last reports.
  [[nodiscard]] double report_rate(const ReportRing& ring, Duration span) const;
  [[nodiscard]] Recodable recodable(Section section) const;
  void recode();
  void drop_spare_old_values();
  void tidy(Instant now);

  const Layout& layout_;
  const PageReader& reader_;
  PageCache& pages_;
  BySection<ReportRing>& rings_;
  OldValues& old_values_;
  const HeardDisks& disks_;
  Recoder recoder_;
  std::size_t cache_bytes_;

  std::size_t budget_ = SIZE_MAX;
  std::vector<Version> holds_;
  BySection<Version> holds_from_{};  ///< Earlier ones have been given up for want of memory.
  std::set<PageNumber> protected_;
  BySection<double> lag_{};  ///< In versions: how late pages have lately come.
  Instant tidied_;
  Instant models_swept_;
  std::optional<Instant> evicted_;
};

}  // namespace kestrel::core
