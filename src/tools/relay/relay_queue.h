// Decides what a relay repeats, and when. It owns no socket or clock.
#pragma once

#include <deque>
#include <optional>

#include "base/record/bytes.h"
#include "base/record/channel_set.h"
#include "format/wire/last_second.h"

namespace kestrel::relay {

struct RelayCounters {
  std::uint64_t forwarded = 0;
  std::uint64_t late = 0;       ///< They sat in the socket for too long.
  std::uint64_t over_rate = 0;  ///< The rate left no room for them in time.
  std::uint64_t damaged = 0;    ///< Not packets of any feed.
};

class RelayQueue {
 public:
  /// No datagram leaves later than this after it reached the machine.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(200);

  /// The rate counts IP and UDP headers. Without one it follows the busiest second that has lately arrived,
  /// so that a relay which was held up does not then pass the feed's own.
  explicit RelayQueue(std::optional<std::uint64_t> rate_bits_per_second,
                      ChannelSet channels = ChannelSet::every())
      : follows_feed_(!rate_bits_per_second),
        bytes_per_second_(rate_bits_per_second.value_or(0) / 8),
        left_out_(ChannelSet::every() - channels) {}

  void add(ByteView datagram, Instant arrival, Instant now);
  /// What may be sent at once, without passing the rate in any second.
  std::vector<Bytes> take(Instant now);

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  [[nodiscard]] const RelayCounters& counters() const { return counters_; }

 private:
  struct Waiting {
    Instant arrival;
    Bytes datagram;
  };

  void follow_feed(std::size_t bytes, Instant arrival);

  bool follows_feed_;
  std::size_t bytes_per_second_;
  ChannelSet left_out_;
  wire::LastSecond arrived_;
  Instant rate_set_;
  std::deque<Waiting> waiting_;  ///< At most a second of air.
  std::size_t waiting_bytes_ = 0;
  /// A token bucket would have to run below the rate, and fall behind a full link.
  wire::LastSecond sent_;
  RelayCounters counters_;
};

}  // namespace kestrel::relay
