// Follows the air: verified blocks in, and a local cache of the newest lineage kept in step with its reports.
#pragma once

#include <deque>

#include "terminal/core/feed_clock.h"
#include "terminal/core/local_cache.h"
#include "terminal/core/report_sequence.h"

namespace kestrel::core {

/// What the reads above need to hear as it happens.
class TunerListener {
 public:
  virtual ~TunerListener() = default;
  /// The local cache is about to be destroyed.
  virtual void on_reset() = 0;
  virtual void on_beacon(const wire::BeaconFrame& beacon) = 0;
  /// `after_skip` is true for the first commit of all, and for the first after versions were skipped.
  virtual void on_commit(const Commit& commit, bool after_skip) = 0;
  virtual void on_history(const wire::HistoryFrame& frame) = 0;
};

class Tuner {
 public:
  Tuner(const CoreSettings& settings, const Remembered& remembered, FeedClock& clock,
        TunerListener& listener);

  void receive(ByteView datagram, Instant arrival);
  /// `other_bytes` is what the reads take of the cache.
  void advance(Instant now, std::size_t other_bytes);
  /// Evicts until all fits the cache. advance() does this too. Throws FormatError.
  void fit(Instant now, std::size_t other_bytes);
  /// Carries on from a saved local cache. Its lineage must not be below lineage().
  void resume(Lineage lineage, std::unique_ptr<LocalCache> cache);
  /// Drops everything, for when what is held turns out not to be consistent.
  void start_again(Instant now);

  /// Null until a beacon has been heard.
  [[nodiscard]] LocalCache* cache() const { return cache_.get(); }
  [[nodiscard]] const wire::BeaconFrame& beacon() const { return beacon_; }
  [[nodiscard]] Lineage lineage() const { return lineage_; }
  /// Whether the local cache is at a commit that has been applied, rather than skipped to or restored.
  [[nodiscard]] bool at_commit() const { return at_commit_; }
  [[nodiscard]] Instant next_version_due() const { return last_report_ + beacon_.report_interval; }
  [[nodiscard]] const ReportSequence& sequence() const { return sequence_; }
  [[nodiscard]] const wire::BlockReceiver& receiver() const { return receiver_; }
  [[nodiscard]] std::size_t memory_bytes() const;

  /// Notes the start or the end of a gap, and returns whether there is one.
  bool check_gap(Instant now);
  std::vector<CoreEvent> take_events();
  [[nodiscard]] std::uint64_t gaps() const { return gaps_; }
  [[nodiscard]] std::uint64_t gaps_abandoned() const { return gaps_abandoned_; }
  [[nodiscard]] std::uint64_t contradictions() const { return contradictions_; }
  [[nodiscard]] std::uint64_t old_lineage_blocks() const { return old_lineage_blocks_; }

 private:
  struct Deferred {
    Bytes frame;
    Version version = 0;
    Instant arrival;
  };

  void reset(Instant now);
  void take_block(const wire::Block& block);
  void take_frame(const wire::Frame& frame, Instant arrival);
  void take_beacon(const wire::BeaconFrame& beacon, Instant arrival);
  void defer(const wire::Frame& frame, Version version, Instant arrival);
  void retry_deferred(Instant now, bool new_model);
  void apply_reports(Instant now);
  void note(CoreEvent::Kind kind, Instant now);
  [[nodiscard]] std::size_t buffer_bytes() const;

  std::size_t cache_bytes_;
  ForEach for_each_;
  FeedClock& clock_;
  TunerListener& listener_;
  wire::BlockReceiver receiver_;
  Lineage lineage_;
  wire::BeaconFrame beacon_;
  ReportSequence sequence_;
  std::unique_ptr<LocalCache> cache_;
  Instant last_report_;  ///< When the latest version came.
  bool at_commit_ = false;
  bool in_gap_ = false;
  std::deque<Deferred> deferred_;
  std::size_t deferred_bytes_ = 0;
  std::deque<CoreEvent> events_;
  Instant last_event_;
  std::uint64_t gaps_ = 0;
  std::uint64_t gaps_abandoned_ = 0;
  std::uint64_t contradictions_ = 0;
  std::uint64_t old_lineage_blocks_ = 0;
};

}  // namespace kestrel::core
