// Spaces packets evenly on the wire, so that a modulator's small queue never overflows. It owns no clock.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "base/record/bytes.h"
#include "base/record/channel_set.h"
#include "format/wire/last_second.h"
#include "server/broadcast/air_settings.h"

namespace kestrel::uplink {

/// A queue behind a shallow token bucket. In any span it gives no more than the pacer's rate and one burst.
/// Reports overtake the other packets, so the queue can be long and keep no report waiting.
/// That keeps each second within the link's rate, unless it holds bursts of one size of packets and the pace
/// of another. So the queue also counts what it has sent.
class SendQueue {
 public:
  /// The least time between two takes that is worth waking for.
  static constexpr Duration kTick = std::chrono::microseconds(500);

  void configure(const broadcast::AirSettings& settings);

  /// For Broadcaster::left_at: when the link counts as free, so that a poll at `now` fills the bucket's room
  /// and `ahead` more.
  [[nodiscard]] Instant free_at(Instant now, Duration ahead) const;
  /// Drops what waits, and empties the bucket.
  void start_afresh(Instant now);
  /// The packets of `paced` channels overtake all others, so that they leave as evenly as they came.
  void add(std::vector<Bytes> datagrams, Instant now, ChannelSet paced = {});
  /// Nothing leaves after `end`, when a successor may be on the air.
  void lease_until(Instant end) { lease_end_ = end; }

  /// What may leave at once. Drops what has waited too long, which for a report is kTakeoverTimeout.
  std::vector<Bytes> take(Instant now);
  /// Whether take() has dropped a report since the last call.
  bool take_news_of_drop() { return std::exchange(has_dropped_, false); }
  /// Says when the last take had left, so that a sender which was held up does not then send a second burst.
  void sent(Instant now);
  /// Gives up this much of the link, which others use.
  void leave_room(std::size_t bytes, Instant now);

  /// Nothing, if no packet can leave until one is added or the lease is renewed.
  [[nodiscard]] std::optional<Instant> next_take(Instant now) const;

 private:
  struct Waiting {
    Instant added;
    Bytes datagram;
  };

  [[nodiscard]] Duration air_time(std::size_t bytes) const;

  double rate_ = 1;
  double link_rate_ = 0;
  Instant lease_end_;
  Duration burst_{};
  Instant emptied_;              ///< The bucket holds the air since then, up to `burst_`.
  std::size_t taken_bytes_ = 0;  ///< By the last take.
  wire::LastSecond last_second_;
  /// In the order of leaving. The pacer bounds it, through free_at().
  std::multimap<Instant, Waiting> waiting_;
  std::size_t waiting_bytes_ = 0;
  bool has_dropped_ = false;
};

}  // namespace kestrel::uplink
