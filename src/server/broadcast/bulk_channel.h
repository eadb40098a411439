// Packs frames into large blocks and interleaves them, so that a burst of loss takes little from each.
#pragma once

#include <deque>
#include <functional>

#include "server/broadcast/block_maker.h"

namespace kestrel::broadcast {

/// The time over which one block's packets are sent.
inline constexpr Duration kInterleaveSpan = std::chrono::milliseconds(700);

class BulkChannel {
 public:
  /// Appends the next frame, or returns false if there is nothing to send.
  using FrameSource = std::function<bool(Bytes& frame)>;

  /// Sizes the blocks for the packets a second that reports leave free.
  void set_rate(double packets_per_second, const BlockMaker& maker);
  [[nodiscard]] std::size_t capacity() const { return capacity_; }

  /// A frame that is written now should be wholly on air before `deadline` bytes of reports are.
  std::optional<Bytes> take_packet(BlockMaker& maker, const FrameSource& source, double deadline);
  /// The bytes that the channel must send for each byte of reports to meet its deadlines. Zero while blocks
  /// are interleaved, since they are then quick.
  [[nodiscard]] double haste(double reports_sent) const;
  void clear();

 private:
  struct Sending {
    std::vector<Bytes> packets;
    double deadline = 0;
    std::size_t sent = 0;
  };

  /// Adds frames to the next block until it has `bytes` or is full.
  void fill(std::size_t bytes, const FrameSource& source, double deadline);
  void start_block(BlockMaker& maker, const FrameSource& source, double deadline);

  std::size_t depth_ = 1;
  std::size_t capacity_ = 0;
  std::deque<Sending> blocks_;  ///< Oldest first.
  std::size_t turn_ = 0;
  Bytes payload_;
  Bytes left_over_;  ///< A frame that did not fit `payload_`.
  double payload_deadline_ = 0;
  double left_over_deadline_ = 0;
  std::size_t sent_since_start_ = 0;
};

}  // namespace kestrel::broadcast
