// Packs frames into large blocks and interleaves them, so that a burst of loss takes little from each.
#pragma once

#include <deque>
#include <functional>

#include "server/broadcast/block_maker.h"

namespace kestrel::broadcast {

/// The time over which one block's packets are sent. Terminals hold over half of what is in flight: at
/// 40 Mbit/s, 200 KB of their cache for every 100 ms.
inline constexpr Duration kInterleaveSpan = std::chrono::milliseconds(300);

class BulkChannel {
 public:
  /// Appends the next frame, or returns false if none is ready.
  using FrameSource = std::function<bool(Bytes& frame)>;

  /// Sizes the blocks for the packets a second that reports leave free.
  void set_rate(double packets_per_second, const BlockMaker& maker);
  [[nodiscard]] std::size_t capacity() const { return capacity_; }
  /// The share of the channel's air that is payload.
  [[nodiscard]] double efficiency() const { return efficiency_; }
  /// The payload that is on its way at any time.
  [[nodiscard]] std::size_t bytes_in_flight() const { return depth_ * capacity_; }

  std::optional<Bytes> take_packet(BlockMaker& maker, const FrameSource& source, Instant now);
  void clear();

 private:
  struct Sending {
    std::vector<Bytes> packets;
    std::size_t sent = 0;
  };

  /// Adds frames to the next block, and says whether it is full.
  bool fill(const FrameSource& source, Instant now);

  std::size_t depth_ = 1;
  std::size_t capacity_ = 0;
  double efficiency_ = 1;
  std::deque<Sending> blocks_;  ///< Oldest first.
  std::size_t turn_ = 0;
  Bytes payload_;
  Instant payload_begun_;
  Bytes left_over_;  ///< A frame that did not fit `payload_`.
};

}  // namespace kestrel::broadcast
