// Decides what a terminal keeps within its memory: which pages, how much of the ring, and which old values.
#pragma once

#include <set>

#include "base/record/valued_fields.h"
#include "terminal/cache/heard_disks.h"
#include "terminal/cache/old_values.h"
#include "terminal/cache/own_market.h"
#include "terminal/cache/recoding_policy.h"
#include "terminal/cache/report_flood.h"
#include "terminal/cache/ring_cutter.h"
#include "terminal/cache/saving.h"
#include "terminal/types/terminal_types.h"

namespace kestrel::core {

/// However large its models and what is arriving, a terminal has this much for its tables, its latest reports
/// and what its reads have gathered. With less, none would end.
inline constexpr std::size_t kLeastRoom = 144'000;

/// A snapshot whose open reads only wait for the air. They follow the reports for their own records, so the
/// earlier ones would serve only a further step.
struct WaitingSnapshot {
  Version version = 0;
  BySection<Version> followed{};  ///< The reads need the reports after this.
};

/// A terminal keeps every page that airs. When memory is short it evicts the pages that will air soonest,
/// since a read waits least for those. `Saving` gives the whole order.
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
        share_(settings.cache_bytes),
        cutters_{RingCutter(rings[kFirstSection], pages), RingCutter(rings[kOtherSection], pages)},
        own_market_(pages, settings.keep),
        prices_recoder_(layout, reader, pages, rings, settings.foreground),
        recoder_(layout, reader, pages, rings, settings.background),
        recoding_(layout, pages, rings, disks, share_),
        cache_bytes_(settings.cache_bytes) {}

  void set_share(std::size_t bytes) { share_ = bytes; }
  [[nodiscard]] std::size_t share() const { return share_; }
  /// What the terminal's other channels lack. They would have a part of whatever this one frees.
  void set_lacking_elsewhere(std::size_t bytes) { recoding_.set_lacking_elsewhere(bytes); }
  /// Snapshots are open at these versions. They need the reports and the old values since, and would like the
  /// pages that they can read to stay as they are.
  /// Each of `waiting` is also among `versions`.
  void hold_for(std::vector<Version> versions, std::vector<WaitingSnapshot> waiting = {}) {
    holds_ = std::move(versions);
    waiting_ = std::move(waiting);
  }

  /// No recoding starts while this is set.
  void set_short_of_time(bool is_short) { short_of_time_ = is_short; }
  /// For how long pages have aired since the last that was heard, if a stall may have lost them.
  void set_unheard(Duration span) { unheard_ = span; }
  /// For how long each stream has been mending lost pages. They will be of use only with every report since.
  void set_mending(const wire::ByBulkStream<Duration>& times) {
    mending_ = {times[wire::kQuickStream], std::max(times[wire::kQuickStream], times[wire::kFlatStream])};
  }
  /// Those of these groups that fit are evicted only just before the first group.
  void keep_for_valuations(const ValuedGroups& groups) { valued_ = groups; }
  /// What they take, if this channel had the whole cache.
  [[nodiscard]] std::size_t valued_bytes() const;
  [[nodiscard]] OwnMarket& own_market() { return own_market_; }
  /// About how much memory it needs for the other section's pages with that claim.
  [[nodiscard]] std::size_t claimed_bytes(OwnMarket::Claim claim) const {
    return claimed_bytes_[static_cast<std::size_t>(claim)];
  }
  /// What the pages ahead of tapes' followers take, with the reports that make the newest of them.
  [[nodiscard]] std::size_t ahead_bytes() const;
  /// Call when a report has opened pages, so that they have room at once.
  void weigh_ahead();
  /// Pages of keys that are not to be evicted.
  void protect(std::set<PageNumber> key_pages) { protected_ = std::move(key_pages); }
  /// Call with the version of each page or row that comes, so that the ring reaches back far enough for the
  /// next.
  void expect(Section section, Version version);
  /// Whether the disks may yet bring pages of these groups that it lacks and has room for.
  [[nodiscard]] bool is_filling(GroupSet groups) const;
  /// Whether an airing is to replace what is cached of it.
  [[nodiscard]] bool admits(const wire::PageFrame& frame) const;

  /// Lets go of what nothing needs, and recodes pages if all would soon take more than `bytes`. Throws
  /// FormatError.
  void tidy(std::size_t bytes, Instant now);
  /// Frees this many bytes, as far as one kind of saving can. Throws FormatError.
  void give_up(Saving saving, std::size_t bytes, Instant now);
  /// Frees this many bytes of the reports that give_up() leaves, as far as it can. Returns whether it freed
  /// any.
  bool cut_least_rings(std::size_t bytes);
  /// Frees all that a section's stream has before its cursor, and drops the pages that need it.
  void empty_ring(Section section);
  [[nodiscard]] std::size_t memory_bytes() const;
  /// Whether the market's pages are smaller than the cache.
  [[nodiscard]] bool has_room_for_all() const { return groups_with_room() == layout_.all_groups(); }
  /// How much of the flat stream's latest pages will be left in a while, when open snapshots hold more
  /// reports and more of the valued groups has come. There is no bound unless those evict pages.
  [[nodiscard]] std::size_t lasting_page_bytes() const;
  /// Whether no saving can bring the terminal within its limit.
  [[nodiscard]] bool models_pass_limit() const { return reader_.memory_bytes() > cache_bytes_; }
  /// Whether Saving::kLongRing would give up a snapshot's reports.
  [[nodiscard]] bool has_snapshot_at_stake() const;
  [[nodiscard]] bool lacks_pages(GroupSet groups) const;
  [[nodiscard]] bool has_lately_evicted(Instant now) const;

 private:
  /// What the reports since the oldest snapshot take.
  [[nodiscard]] std::size_t held_bytes(Section section) const;
  /// What a ring is to keep besides the reports that cached pages need. Each includes those after it.
  enum class Keep : std::uint8_t { kForSnapshotsAndRepair, kForSnapshots, kForPagesInFlight, kNothing };

  [[nodiscard]] bool is_over() const { return memory_bytes() > budget_; }
  /// The first group, and the small ones that a total needs and that air with it.
  [[nodiscard]] GroupSet price_groups() const;
  /// The valued groups that it would keep with this share of the cache.
  [[nodiscard]] GroupSet valued_groups(std::size_t share) const;
  /// The keys, those and the first group and the valued ones, or all groups: the most of these whose pages
  /// could all be cached.
  [[nodiscard]] GroupSet groups_with_room() const;
  /// The oldest snapshot for which a ring keeps its reports, and the oldest for which pages stay as they are.
  [[nodiscard]] Version oldest_hold(Section section, Version from = 0) const;
  [[nodiscard]] Version oldest_page_hold(Section section) const {
    return oldest_hold(section, std::max(old_pages_from_[section], rings_[section].tail()));
  }
  /// Whether a snapshot at this version could do without the older pages.
  [[nodiscard]] bool has_old_values(Section section, Version since) const;
  /// The version up to which the ring's reports are of use to cached pages alone.
  [[nodiscard]] Version spare_through(Section section, Keep keep) const;
  /// Lets go of the reports that nothing needs.
  void trim(Section section);
  /// Keeps no more of a section's reports for snapshots than it would without them.
  void give_up_costly_holds(Section section);
  /// Cuts the older reports if memory will soon be short.
  void cut_reports();
  /// Lets reports go while the ring takes more than `bytes` and memory is over, and drops the pages that need
  /// them.
  void shorten(Section section, Keep keep, std::size_t bytes);
  /// Evicts pages of these groups of one section while memory is over.
  void evict(GroupSet groups, Instant now);
  /// The same, of those with no better claim than this.
  void evict(GroupSet groups, OwnMarket::Claim claim, Instant now);
  /// The same, of those that tapes' followers have yet to read.
  void evict_ahead(Instant now);
  [[nodiscard]] RecodingRoom recoding_room() const;
  void weigh_own_market();
  void keep_cursors(Instant now);
  void drop_spare_old_values();
  void give_up_old_pages(Section section);
  /// Keeps no reports for the oldest snapshots, until those for the rest take at most this share of the
  /// cache.
  void give_up_holds(double share);
  void give_up_waiting_holds(Section section);
  /// Gives up the reports of snapshots, and then most of the other section's.
  void make_way_for_prices();
  void close_holes(Instant now);
  void halve_least_rings(std::size_t excess);

  const Layout& layout_;
  const PageReader& reader_;
  PageCache& pages_;
  BySection<ReportRing>& rings_;
  OldValues& old_values_;
  const HeardDisks& disks_;
  std::size_t share_;  ///< This channel's part of the terminal's memory.
  BySection<RingCutter> cutters_;
  OwnMarket own_market_;
  Recoder prices_recoder_;
  Recoder recoder_;
  RecodingPolicy recoding_;
  ReportFlood flood_;
  std::size_t cache_bytes_;

  std::size_t budget_ = 0;
  std::vector<Version> holds_;
  BySection<Version> holds_from_{};      ///< Earlier ones have been given up for want of memory.
  BySection<Version> old_pages_from_{};  ///< Earlier ones hold the ring, but no pages.
  std::set<PageNumber> protected_;
  ValuedGroups valued_;
  std::vector<WaitingSnapshot> waiting_;
  BySection<double> lag_{};  ///< In versions: how late pages have lately come.
  bool short_of_time_ = false;
  Duration unheard_{};
  BySection<Duration> mending_{};
  std::array<std::size_t, 3> claimed_bytes_{};
  OwnMarket::Ahead ahead_;
  Instant weighed_;
  Instant tidied_;
  Instant compacted_;
  Instant models_swept_;
  std::optional<Instant> evicted_;
};

}  // namespace kestrel::core
