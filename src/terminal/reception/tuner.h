// Follows one channel: datagrams in, and a cache of the newest lineage kept in step with its reports.
#pragma once

#include "format/repair/air_receiver.h"
#include "format/wire/silent_list.h"
#include "terminal/cache/local_cache.h"
#include "terminal/reception/followed_feed.h"
#include "terminal/reception/waiting_frames.h"

namespace kestrel::core {

/// What the reads above need to hear as it happens.
class TunerListener {
 public:
  virtual ~TunerListener() = default;
  virtual void on_commit(const Commit& commit) = 0;
  /// Either section has taken this version. For the first, that follows on_commit().
  virtual void on_applied(Version version) = 0;
  /// A page has come that can be decoded, whether or not the cache keeps it.
  virtual void on_page(const wire::PageFrame& page) = 0;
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
  /// Refuses signing keys below `least_key_serial`.
  Tuner(ChannelIndex channel, FollowedFeed& feed, std::uint32_t least_key_serial, TunerListener& listener);

  Tuner(const Tuner&) = delete;
  Tuner& operator=(const Tuner&) = delete;
  ~Tuner() = default;

  /// A report may wait for flush(), so that one signature check does for a whole drain.
  void receive(ByteView datagram, Instant arrival);
  /// Says whether it has no use for an enciphered datagram, which then need not be deciphered or received.
  bool passes_over(ByteView enciphered, Instant arrival) {
    return receiver_.passes_over(enciphered, may_hold(arrival));
  }
  void flush() { receiver_.flush(on_block_, on_row_); }
  void set_short_of_time(bool is_short);
  void set_skimming(bool skims);
  /// Applies the reports up to this version, and from now on holds back later ones, with their pages.
  void set_ceiling(Version ceiling, Instant now);
  /// Gives the cache the pages that were put off, as far as their reports have now been applied.
  /// Throws FormatError.
  void take_early_pages(Instant now);
  /// Its part of the terminal's memory. That is all of it until this is called.
  void set_share(std::size_t bytes);
  void retire_keys_below(std::uint32_t serial) { receiver_.retire_keys_below(serial); }
  /// Gives up on reports that will not come. Call after flush().
  void advance(Instant now, const ReadLoad& reads);
  /// Gives things up until all fits its share, but keeps the frames that are arriving, and the report too
  /// unless it was sized for a larger cache.
  /// Throws FormatError.
  void fit(Instant now, const ReadLoad& reads);
  /// How many bytes must go even if reads then wait: those that pass both its share and the least room that a
  /// terminal has besides its models and what is arriving.
  [[nodiscard]] std::size_t overflow(const ReadLoad& reads) const;
  /// Drops the frames that wait for their models. Returns whether there were any.
  bool drop_deferred();
  /// Drops what waits behind holes, or gives those up, until it is within its share. Says whether that freed
  /// any.
  bool skip_until_it_fits(Instant now, const ReadLoad& reads);
  /// Starts an empty cache under the feed's schema.
  LocalCache& resume();
  /// Drops the cache, and all that has been heard for it.
  void reset();

  [[nodiscard]] ChannelIndex channel() const { return channel_; }
  [[nodiscard]] std::size_t share() const { return share_; }
  /// Null until beacons have brought the schema.
  [[nodiscard]] LocalCache* cache() const { return cache_.get(); }
  [[nodiscard]] const wire::BeaconFrame& beacon() const { return beacon_; }
  [[nodiscard]] const wire::SilentListReader& silent_publishers() const { return silent_publishers_; }
  /// That of its keys and first group.
  [[nodiscard]] Version version() const { return cache_ ? cache_->ring(kFirstSection).head() : 0; }
  /// The highest version that is known to have been sent whole.
  [[nodiscard]] Version latest_sent() const { return reports_.latest_sent(); }
  /// How long its last beacon took, less a constant that all channels share. Beacons pass queued reports.
  [[nodiscard]] Duration transit() const { return transit_; }
  /// By how much the commits that its last beacon knew of are later than its own version.
  [[nodiscard]] Duration backlog() const {
    return cache_ ? beacon_.latest - cache_->head().reading() : Duration();
  }
  /// Whether its next beacon is overdue, so that those two may no longer hold.
  [[nodiscard]] bool lacks_beacon(Instant now) const { return now > beacon_overdue_; }
  /// The version of the next whole report, if only the ceiling holds it back.
  [[nodiscard]] std::optional<Version> held() const { return held_; }
  /// The version that it would be at if it had lost nothing.
  [[nodiscard]] Version due() const { return held_ == version() + 1 ? version() : latest_sent(); }
  /// Whether a section is at a report that has been applied.
  [[nodiscard]] bool at_report(Section section) const {
    return at_report_[section] && !feed_.lineage().cache_in_doubt();
  }
  [[nodiscard]] Instant next_version_due() const;
  [[nodiscard]] const repair::AirReceiver& receiver() const { return receiver_; }
  [[nodiscard]] const repair::ReportReceiver& reports() const { return reports_; }
  [[nodiscard]] std::size_t memory_bytes(const ReadLoad& reads) const;
  /// Of that, the reports that the ceiling holds back.
  [[nodiscard]] std::size_t held_bytes() const;

  [[nodiscard]] bool silent(Instant now) const;
  /// A version that it has missed counts even while that lies past the ceiling.
  [[nodiscard]] Gap gap(Instant now) const;
  /// Whether its keys and first group are at a report, and have missed none that the ceiling would let in.
  [[nodiscard]] bool is_unbroken(Instant now) const {
    return at_report(kFirstSection) && !silent(now) && !is_behind(kFirstSection);
  }
  /// About how long repair needs: for keys and the first group, or for all groups. Nothing if it cannot.
  [[nodiscard]] std::optional<Duration> repair_time(bool all_groups) const;
  /// Notes the start or the end of a gap.
  void check_gap(Instant now) { feed_.gaps().observe(gap(now), place(now)); }

  /// Whether reports or models have lately come in a coding that this release cannot read.
  [[nodiscard]] bool outdated(Instant now) const;
  /// The size of a report that it has had to pass within the last cycle, for want of memory.
  [[nodiscard]] std::optional<std::size_t> passed_report_bytes(Instant now) const;
  [[nodiscard]] std::uint64_t old_lineage_blocks() const { return old_lineage_blocks_; }

 private:
  [[nodiscard]] GapRecord::Place place(Instant now) const {
    return {channel_, now, cache_ ? cache_->head().version : 0};
  }
  [[nodiscard]] bool is_behind(Section section) const;
  [[nodiscard]] bool may_hold(Instant arrival) const;
  void take_block(const wire::Block& block);
  void take_row(const wire::RowPacket& packet, Instant arrival);
  void take_frame(const wire::Frame& frame, const wire::Block& block);
  /// Says whether the cache now has the schema that this is a part of.
  bool take_schema(const wire::SchemaPart& part);
  /// Of a beacon, and of the one before it.
  void note_timing(FeedTime sent, FeedTime sent_before, Instant arrival);
  void take_beacon(const wire::BeaconFrame& beacon, Instant arrival);
  void take_model(const wire::ModelFrame& model, Instant arrival);
  void take_deferred();
  /// Whether it would replace a cached page while its reports still queue at the sender.
  [[nodiscard]] bool overtakes_queue(const wire::Frame& frame) const;
  /// Says whether it has put a page or rows aside, since the cache would lose what it can still read by them.
  bool puts_off(const wire::Frame& frame, Instant arrival);
  void take_values(const wire::Frame& frame, Instant arrival);
  void apply_reports(Instant now);
  bool apply_next(Section section, Instant now);
  void give_up(Saving saving, std::size_t bytes, Instant now);
  /// Gives up on a section of the arriving report if that is too large for this cache. Says whether it did.
  bool pass_large_report(Instant now);
  /// The memory of what has been received and is not yet in the cache.
  [[nodiscard]] std::size_t reception_bytes() const;
  /// Starts again if the action finds that signed data contradicts itself.
  void guarded(Instant now, const std::function<void()>& action);

  ChannelIndex channel_;
  FollowedFeed& feed_;
  const CoreSettings& settings_ = feed_.settings();
  TerminalClock& clock_ = feed_.clock();
  std::size_t share_ = settings_.cache_bytes;
  TunerListener& listener_;
  std::shared_ptr<repair::ChunkPool> chunks_ = std::make_shared<repair::ChunkPool>(settings_.cache_bytes);
  repair::AirReceiver receiver_;
  repair::AirReceiver::OnBlock on_block_;
  repair::AirReceiver::OnRow on_row_;

  wire::BeaconFrame beacon_;
  Duration transit_{};
  Duration beacon_interval_{};
  Instant beacon_overdue_;
  wire::SchemaCollector next_schema_;
  std::map<FieldIndex, wire::PartCollector> words_parts_;
  wire::SilentListReader silent_publishers_;
  repair::ReportReceiver reports_;
  std::unique_ptr<LocalCache> cache_;
  BySection<bool> at_report_{};
  BySection<bool> begun_{};  ///< Whether it has ever been.
  Instant last_report_;      ///< When the latest version came.
  Instant last_datagram_;
  Instant last_page_;
  std::optional<Instant> advanced_;
  std::pair<Instant, Instant> stall_;  ///< When the latest began and ended.
  bool has_new_datagram_ = false;      ///< Since the last advance().
  bool is_whole_ = false;              ///< It then had every page, and neither a gap nor a snapshot.
  std::optional<Instant> newer_coding_;
  Instant passed_at_;
  std::size_t passed_bytes_ = 0;
  WaitingFrames deferred_;  ///< Those that a read needs, whose model has not come.
  Version ceiling_ = kNever;
  std::optional<Version> held_;
  WaitingFrames early_;  ///< Those of versions past the ceiling, or past the reports.
  std::uint64_t old_lineage_blocks_ = 0;
};

}  // namespace kestrel::core
