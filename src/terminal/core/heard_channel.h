// One channel that a terminal hears: its tuner, its cache, and its parts of the open reads.
#pragma once

#include "terminal/core/memory_shares.h"
#include "terminal/reads/open_reads.h"
#include "terminal/reception/loss_meter.h"
#include "terminal/reception/reload_watch.h"
#include "terminal/reception/repair_watch.h"
#include "terminal/reception/signal_watch.h"
#include "terminal/reception/tuner.h"

namespace kestrel::core {

/// Calls that decode throw FormatError if what is held makes no sense.
class HeardChannel final : TunerListener {
 public:
  /// `feed` and `shared` are the whole terminal's, and must outlive it.
  HeardChannel(ChannelIndex index, FollowedFeed& feed, SharedByReads& shared, std::uint32_t least_key_serial);

  [[nodiscard]] ChannelIndex index() const { return tuner_.channel(); }
  [[nodiscard]] Tuner& tuner() { return tuner_; }
  [[nodiscard]] const Tuner& tuner() const { return tuner_; }
  [[nodiscard]] OpenReads& reads() { return reads_; }
  [[nodiscard]] const OpenReads& reads() const { return reads_; }
  /// Null until a beacon has been heard, because a saved cache may lack fields that the feed has gained.
  [[nodiscard]] LocalCache* heard_cache() const { return feed_.clock().heard() ? tuner_.cache() : nullptr; }

  /// Drops the cache.
  void reset();
  /// Runs the timers of reception.
  void advance(Instant now);
  /// Does a little for each of its reads.
  void maintain(Instant now);
  /// Has the cache keep old pages for the pins.
  void hold_for_pins();
  /// Whether it lacks old values since that version which left the air too long ago to be still coming.
  [[nodiscard]] bool has_lost_history(GroupSet groups, Version since) const;

  [[nodiscard]] std::size_t memory_bytes() const { return tuner_.memory_bytes(read_load()); }
  [[nodiscard]] MemoryNeed memory_need() const;
  /// Comes within its share of the memory. Reads are the last to give way.
  void fit(Instant now);

  /// Whether it is at this version with no gap: in keys and the first group, or in all groups.
  [[nodiscard]] bool is_at(Version version, bool all_groups, Instant now) const;
  /// As in ChannelStatus.
  [[nodiscard]] Version whole_version() const;
  /// Why it is not at the terminal's version.
  [[nodiscard]] Pending reception_trouble(bool all_groups, Instant now) const;
  /// What one of its reads waits for. `hindered` is why the terminal could not answer it anyway.
  [[nodiscard]] Pending progress(const Read& read, const std::optional<Pending>& hindered, bool in_hand,
                                 Instant now) const;
  [[nodiscard]] PageLoss loss() const { return losses_.loss(); }

 private:
  void on_commit(const Commit& commit) override;
  void on_applied(Version version) override { reads_.reached(version, *tuner_.cache()); }
  void on_page(const wire::PageFrame& page) override { reloads_.take(page, tuner_.beacon()); }

  [[nodiscard]] ReadLoad read_load() const {
    return {reads_.memory_bytes(), reads_.unwatched_keys(), !pins_.empty()};
  }
  /// Whether the other section is at the first one's version.
  [[nodiscard]] bool sections_level() const;
  /// The newest version of which either section has gone on without the report.
  [[nodiscard]] Version last_skipped() const;
  /// The end of a reason, where reports and repair were sized for a larger cache than this one.
  [[nodiscard]] std::string cache_advice() const;

  FollowedFeed& feed_;
  Pins& pins_;
  Tuner tuner_;
  OpenReads reads_;
  FeedTime last_stamp_;  ///< Of the last commit that was applied since the cache was dropped or restored.
  SignalWatch signal_;
  LossMeter losses_;
  ReloadWatch reloads_;
  BySection<RepairWatch> repairs_;
};

}  // namespace kestrel::core
