// Listens to one channel as a terminal would, and keeps count of the reports that have been heard.
// It owns no socket, thread or clock.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <set>

#include "format/repair/air_receiver.h"
#include "format/repair/report_receiver.h"
#include "server/sequencer/delivery_watermark.h"
#include "server/settings/server_config.h"
#include "server/uplink/highest_air.h"

namespace kestrel::uplink {

/// Safe to call from any thread.
class Monitor {
 public:
  /// Called from receive() and advance().
  struct Listeners {
    std::function<void()> on_heard;  ///< It has itself heard something new.
    /// Each block of this lineage from a later epoch than its own. The frames of the bulk streams' rows come
    /// together, once a manifest has followed them: a sender's last rows have had no sums, and are no airing.
    std::function<void(const wire::Block&)> on_block;
  };

  /// It raises `highest`, which must outlive it, with every block of the feed that it hears.
  Monitor(const settings::ServerConfig& config, HighestAir& highest, Listeners listeners,
          ChannelIndex channel = kRestChannel);

  /// These two are for one thread alone. Call the second after the datagrams that had come by `now`, and
  /// several times a second in any case.
  void receive(ByteView datagram, Instant arrival);
  void advance(Instant now);

  /// It counts no report until this is set.
  void vouch(bool allowed) { vouching_ = allowed; }

  /// Forgets what it knew, unless it was of this lineage.
  void listen_for(Lineage lineage);
  /// Call before sending in `epoch`. Hearing itself proves nothing, except to a server that has no other.
  void sending_in(Epoch epoch);
  /// This server's log holds that version with that stamp. Whoever airs it with another is of another
  /// history, and nothing more of that epoch counts.
  void logged(Version version, FeedTime stamp);
  void merge(Lineage lineage, const sequencer::DeliveryWatermark& watermark);

  struct View {
    Lineage lineage = 0;
    sequencer::DeliveryWatermark watermark;
    Version newest = 0;
    bool has_listened = false;  ///< For long enough to have heard another site, if one was sending.
    wire::ReceiverCounters counters;
  };
  [[nodiscard]] View view() const;
  /// Appends what it had of the sender's bulk streams at the last advance().
  void add_heard_rows(std::vector<repair::HeardRows>& all) const;

 private:
  /// A sender has nothing to learn from its own rows.
  [[nodiscard]] bool is_own_row(ByteView datagram) const;
  void take(const wire::Block& block);
  void pass_on(const wire::Block& block);
  [[nodiscard]] bool is_own(const wire::BlockLabel& label) const;
  [[nodiscard]] bool counts(const wire::BlockLabel& label) const;
  /// Says whether the first section of a version is another history's. Nothing more of its epoch then counts.
  bool contradicts_log(Version version, ByteView body, Epoch epoch);
  /// Starts the streams again if this begins the replay of an unheard report that they have passed.
  void return_for(const wire::ReportFrame& report, Epoch epoch);
  /// Says whether more is now heard.
  bool count(const wire::Block& block);
  bool count(const wire::RowPacket& packet, Instant arrival);
  /// Counts the reports that have become whole in order, and lets go of those that repair no longer needs.
  void count_repaired(Instant now);
  /// Drops what terminals cannot hold behind a hole, so that it too is heard only when the replay brings it.
  void drop_as_terminals_do(Instant now);
  /// Says whether it is of this history.
  bool count(Section section, const repair::StreamRecord& record);

  bool alone_;
  std::size_t most_waiting_bytes_;
  HighestAir& highest_;
  std::atomic<bool> vouching_ = false;
  Listeners listeners_;
  std::optional<Instant> started_;
  repair::AirReceiver blocks_;
  std::optional<std::uint8_t> own_sender_;
  wire::BlockLabel rows_label_;
  Bytes from_rows_;  ///< The frames since the last manifest.

  mutable std::mutex mutex_;
  Lineage lineage_ = 0;
  Epoch own_epoch_ = 0;
  Epoch heard_epoch_ = 0;  ///< The latest whose reports the streams have taken.
  Epoch returned_for_ = 0;
  std::map<Version, FeedTime> stamps_;
  std::set<Epoch> forked_;
  repair::ReportReceiver reports_;
  sequencer::ReportTally tally_;
  bool has_listened_ = false;
  wire::ReceiverCounters counters_;
  std::vector<repair::HeardRows> heard_rows_;
};

}  // namespace kestrel::uplink
