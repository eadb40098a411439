// What a relay has been sent, and has yet to name in an answer. It owns no socket, thread or clock.
//
// A packet is vital if a terminal needs it to go on reading the records that it holds: a seal or a row of the
// reports, or a seal of keys. Each is owed until the relay names it, and is sent again while a terminal could
// still use it. One that is never named is lost, and no sum is counted on to mend it.
//
// Pages are not owed. But the sums cannot mend a hole in them, so its packets go again as well.
#pragma once

#include <deque>
#include <memory>

#include "format/wire/relay_answer.h"
#include "server/uplink/deliveries.h"
#include "server/uplink/relayed_keys.h"

namespace kestrel::uplink {

/// One packet, which all the relays that it was sent to share.
struct Parcel {
  wire::PacketName name = 0;
  Bytes datagram;
  std::size_t awaited = 0;  ///< It is released once so many more of them have named it.
};
using Parcels = std::vector<std::shared_ptr<Parcel>>;

class OwedAir {
 public:
  /// A terminal keeps rows this long for a seal that is missing.
  static constexpr Duration kWorthSendingAgain = std::chrono::seconds(1);
  static constexpr Duration kLongestWaitForName = std::chrono::seconds(2);

  struct Settings {
    double most_loss = 0.5;  ///< The share of the air past which pages do not get through.
    Duration turn_of_keys{};
    /// The monitors would blame this server's uplink for any ordinary loss of pages that they were shown.
    bool releases_lost_pages = false;
  };

  void configure(const Settings& settings) { settings_ = settings; }

  /// This relay's word counts towards the parcel's release only if it `is_awaited`.
  void sent(std::shared_ptr<Parcel> parcel, bool is_awaited, Instant now);
  /// Says whether an answer may be later than the last. Starts have no order, so one from before a restart
  /// stands until the next comes. What it names was repeated all the same.
  bool is_news(const wire::RelayAnswer& answer);
  /// Gives what that releases, in the order of its sending.
  Parcels answered(const wire::RelayAnswer& answer, Instant now);
  /// Gives the oldest that are due to be sent again, until they take `bytes` of the air or more. Pages go
  /// last.
  std::vector<Bytes> take_due(std::size_t bytes, Instant now);
  /// What has waited too long for its name is lost.
  void expire(Instant now);

  /// Of a channel's vital packets, it has named all that were sent after the first of these times and up to
  /// the second, and terminals can have their key.
  [[nodiscard]] Instant lost_until(ChannelIndex channel) const {
    return std::max(channels_[channel].lost, keys_.spoilt_until());
  }
  [[nodiscard]] Instant vouched_until(ChannelIndex channel) const;
  /// Something that it is owed would have been named by now, had it come.
  [[nodiscard]] bool is_behind(ChannelIndex channel, Instant now) const;
  /// All of those together.
  [[nodiscard]] Evidence::Stretch vouch(ChannelIndex channel, const HeardVersions& heard, Instant now) const;
  [[nodiscard]] bool drops(ChannelIndex channel) const {
    return channels_[channel].seal_lost > channels_[channel].seal_named;
  }
  [[nodiscard]] bool drops_keys() const { return keys_.are_dropped(); }

  [[nodiscard]] bool awaits_answer() const { return !sent_.empty(); }
  /// The air is being sent, and lately it has named little or none.
  [[nodiscard]] bool is_held_up(Instant now) const;
  /// It has lost over `most_loss` for longer than one outage could explain.
  [[nodiscard]] bool keeps_losing() const;
  /// Of all that it has named. A packet that came twice counts once.
  [[nodiscard]] std::uint64_t named_bytes() const { return named_bytes_; }

 private:
  enum class Kind : std::uint8_t { kSeal, kRow, kKeys, kSum, kBulk };
  struct Sent {
    std::shared_ptr<Parcel> parcel;
    std::uint64_t place = 0;  ///< In the order of sending.
    Instant time;
    std::optional<Instant> sent_again;
    std::optional<Instant> overtaken;  ///< When an answer first lacked it, and named a later seal.
    Duration overtaken_for{};          ///< Until the last such answer.
    Kind kind = Kind::kBulk;
    ChannelIndex channel = kRestChannel;
    bool is_awaited = false;
    bool is_counted = false;
    std::optional<bool> is_in_short_hole;  ///< Known once a later packet has been named.

    [[nodiscard]] bool is_of_reports() const { return kind <= Kind::kRow; }
  };
  struct Channel {
    std::deque<Instant> owed;  ///< When each of its seals and rows in `sent_` was sent.
    Instant lost;
    Instant seal_lost;
    Instant seal_named;
    Instant came_too_late;
  };
  /// The packets whose fate was learnt within one span.
  struct Tally {
    Instant began;
    std::size_t packets = 0;
    double bytes = 0;
    double missed_bytes = 0;
  };

  static Kind kind_of(ByteView datagram);
  /// Finds the runs of lost packets that are no ordinary loss, and too short to need a replay.
  void find_holes();
  void note_owed(const Sent& packet);
  void note_named(Sent& packet, Instant now);
  void count(Sent& packet, bool came);
  void end_span(Instant now);
  [[nodiscard]] bool is_overdue(Instant sent, Instant now) const;

  Settings settings_;
  std::deque<Sent> sent_;
  std::uint64_t places_ = 0;
  Instant last_sent_;
  ByChannel<Channel> channels_;
  std::deque<Instant> owed_keys_;  ///< As a channel's `owed`.
  RelayedKeys keys_;

  std::uint64_t start_ = 0;
  std::optional<std::uint64_t> serial_;
  Instant last_answer_;

  std::uint64_t named_place_ = 0;  ///< The last that it has named.
  Instant named_time_;             ///< When that was sent.
  std::optional<Instant> unnamed_since_;
  Duration round_trip_{};  ///< The longest that naming has lately taken.
  std::uint64_t named_bytes_ = 0;
  Tally tally_;
  int lossy_spans_ = 0;
};

}  // namespace kestrel::uplink
