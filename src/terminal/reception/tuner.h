// Follows the air: datagrams in, and a cache of the newest lineage kept in step with its reports.
#pragma once

#include "format/repair/air_receiver.h"
#include "format/wire/silent_list.h"
#include "terminal/cache/local_cache.h"
#include "terminal/reception/followed_lineage.h"
#include "terminal/reception/gap_record.h"
#include "terminal/reception/terminal_clock.h"

namespace kestrel::core {

/// What the reads above need to hear as it happens.
class TunerListener {
 public:
  virtual ~TunerListener() = default;
  /// The cache is about to be destroyed.
  virtual void on_reset() = 0;
  /// The terminal has moved to a later lineage, which may yet inherit the cache.
  virtual void on_new_lineage() = 0;
  /// `after_skip` is true for the first commit of all, and for the first after versions were skipped.
  virtual void on_commit(const Commit& commit, bool after_skip) = 0;
  /// Either section has taken this version. For the first, that follows on_commit().
  virtual void on_applied(Version version) = 0;
};

/// What the open reads mean for the cache.
struct ReadLoad {
  std::size_t bytes = 0;           ///< Besides their tracked records.
  std::size_t unwatched_keys = 0;  ///< Tracked keys that are not counted.
  bool pinned = false;  ///< Repair is then worth waiting for even where reloading would be quicker.
};

/// How long a terminal waits for a section's missing report.
repair::Patience patience_for(Section section, const wire::BeaconFrame& beacon,
                              const repair::ReportReceiver& reports, std::size_t cache_bytes,
                              const ReadLoad& reads);
/// Whether the air has been without news past the deadline.
bool is_silent(const wire::BeaconFrame& beacon, const repair::ReportReceiver& reports, Instant now);

class Tuner {
 public:
  Tuner(const CoreSettings& settings, const Remembered& remembered, TerminalClock& clock,
        TunerListener& listener);

  Tuner(const Tuner&) = delete;
  Tuner& operator=(const Tuner&) = delete;
  ~Tuner() = default;

  /// A report may wait for flush(), so that one signature check does for a whole drain.
  void receive(ByteView datagram, Instant arrival);
  void flush() { receiver_.flush(on_block_); }
  void set_short_of_time(bool is_short);
  /// Flushes, and gives up on reports that will not come.
  void advance(Instant now, const ReadLoad& reads);
  /// Gives things up until all fits the cache, but keeps the frames that are arriving, and the report too
  /// unless it was sized for a larger cache.
  /// Throws FormatError.
  void fit(Instant now, const ReadLoad& reads);
  /// How many bytes must go even if reads then wait: those that pass both the cache and the least room that a
  /// terminal has besides its models and what is arriving.
  [[nodiscard]] std::size_t overflow(const ReadLoad& reads) const;
  /// Drops the frames that wait for their models. Returns whether there were any.
  bool drop_deferred();
  /// Says whether the terminal follows the lineage that `source` is a place in, and moves to it if it is a
  /// later one. Call before taking anything from there.
  bool follow(Lineage origin, const Ancestor& source, Instant now);
  /// Starts an empty cache for the present lineage.
  LocalCache& resume(Schema schema);
  /// Drops everything, for when what is held turns out not to be consistent.
  void start_again(Instant now);

  /// Null until beacons have brought the schema.
  [[nodiscard]] LocalCache* cache() const { return cache_.get(); }
  [[nodiscard]] const wire::BeaconFrame& beacon() const { return beacon_; }
  [[nodiscard]] const wire::SilentListReader& silent_publishers() const { return silent_publishers_; }
  [[nodiscard]] Lineage lineage() const { return lineage_.number(); }
  [[nodiscard]] const FollowedLineage& followed() const { return lineage_; }
  /// Whether a section is at a report that has been applied.
  [[nodiscard]] bool at_report(Section section) const {
    return at_report_[section] && !lineage_.cache_in_doubt();
  }
  [[nodiscard]] Instant next_version_due() const { return last_report_ + beacon_.report_interval; }
  [[nodiscard]] const repair::AirReceiver& receiver() const { return receiver_; }
  [[nodiscard]] const repair::ReportReceiver& reports() const { return reports_; }
  [[nodiscard]] std::size_t memory_bytes(const ReadLoad& reads) const;

  [[nodiscard]] bool silent(Instant now) const;
  [[nodiscard]] Gap gap(Instant now) const;
  /// About how long repair needs: for keys and the first group, or for all groups. Nothing if it cannot.
  [[nodiscard]] std::optional<Duration> repair_time(bool all_groups) const;
  /// Notes the start or the end of a gap.
  void check_gap(Instant now) { gaps_.observe(gap(now), now, cache_ ? cache_->head().version : 0); }
  [[nodiscard]] GapRecord& gaps() { return gaps_; }
  [[nodiscard]] const GapRecord& gaps() const { return gaps_; }

  /// Whether reports or models have lately come in a coding that this release cannot read.
  [[nodiscard]] bool outdated(Instant now) const;
  /// The size of a report that it has had to pass within the last cycle, for want of memory.
  [[nodiscard]] std::optional<std::size_t> passed_report_bytes(Instant now) const;
  [[nodiscard]] std::uint64_t contradictions() const { return contradictions_; }
  [[nodiscard]] std::uint64_t old_lineage_blocks() const { return old_lineage_blocks_; }

 private:
  /// A frame that a read needs, whose model has not come.
  struct Deferred {
    Bytes frame;
    Instant arrival;
  };

  void reset(Instant now);
  /// Forgets the cache and the times of the lineages before.
  void begin_afresh(Instant now);
  /// Keeps a cache that is in doubt, or drops it, by the ancestors that the present lineage names.
  void settle_cache(const wire::BeaconFrame& beacon, Instant now);
  void take_block(const wire::Block& block);
  void take_frame(const wire::Frame& frame, const wire::Block& block);
  /// Says whether the cache now has the schema that this is a part of.
  bool take_schema(const wire::SchemaPart& part);
  void take_beacon(const wire::BeaconFrame& beacon, Instant arrival);
  void take_model(const wire::ModelFrame& model, Instant arrival);
  void take_values(const wire::Frame& frame, Instant arrival);
  void apply_reports(Instant now);
  bool apply_next(Section section, Instant now);
  void give_up(Saving saving, std::size_t bytes, Instant now);
  /// Gives up on a section of the arriving report if that is too large for this cache. Says whether it did.
  bool pass_large_report(Instant now);
  /// Gives up on repair while evicting is not enough.
  void skip_until_it_fits(Instant now, const ReadLoad& reads);
  /// The memory of what has been received and is not yet in the cache.
  [[nodiscard]] std::size_t reception_bytes() const;
  /// Starts again if the action finds that signed data contradicts itself.
  void guarded(Instant now, const std::function<void()>& action);

  CoreSettings settings_;
  TerminalClock& clock_;
  TunerListener& listener_;
  repair::AirReceiver receiver_;
  repair::AirReceiver::OnBlock on_block_;
  Bytes recalled_;
  FollowedLineage lineage_;
  wire::BeaconFrame beacon_;
  wire::SchemaCollector next_schema_;
  wire::SilentListReader silent_publishers_;
  repair::ReportReceiver reports_;
  std::unique_ptr<LocalCache> cache_;
  BySection<bool> at_report_{};
  BySection<bool> begun_{};  ///< Whether it has ever been.
  Instant last_report_;      ///< When the latest version came.
  Instant last_datagram_;
  bool has_new_datagram_ = false;  ///< Since the last advance().
  std::optional<Instant> newer_coding_;
  Instant passed_at_;
  std::size_t passed_bytes_ = 0;
  std::deque<Deferred> deferred_;
  std::size_t deferred_bytes_ = 0;
  GapRecord gaps_;
  std::uint64_t contradictions_ = 0;
  std::uint64_t old_lineage_blocks_ = 0;
};

}  // namespace kestrel::core
