#include "server/broadcast/bulk_channel.h"

#include <algorithm>

namespace kestrel::broadcast {
namespace {

constexpr double kMostInterleaved = 8;
constexpr double kLeastBlockPackets = 24;
/// How long a block that is not full waits for more frames.
constexpr Duration kLongestFill = std::chrono::milliseconds(100);

}  // namespace

void BulkChannel::set_rate(double packets_per_second, const BlockMaker& maker) {
  const double packets = std::max(kLeastBlockPackets, packets_per_second * seconds(kInterleaveSpan));
  depth_ =
      static_cast<std::size_t>(std::clamp(packets / wire::kMaxBlockPackets + 0.5, 1.0, kMostInterleaved));
  capacity_ = maker.capacity(wire::Channel::kBulk, packets);
  efficiency_ = maker.efficiency(wire::Channel::kBulk, packets);
}

bool BulkChannel::fill(const FrameSource& source, Instant now) {
  while (!left_over_.empty() || source(left_over_)) {
    if (!payload_.empty() && payload_.size() + left_over_.size() > capacity_) return true;
    if (payload_.empty()) payload_begun_ = now;
    Writer(payload_).raw(left_over_);
    left_over_.clear();
  }
  return false;
}

std::optional<Bytes> BulkChannel::take_packet(BlockMaker& maker, const FrameSource& source, Instant now) {
  // Blocks start evenly staggered, which halves what a terminal buffers. The next is filled only once the
  // newest is half way to that point, so that its pages are fresh.
  const double progress = blocks_.empty() ? 1
                                          : static_cast<double>(blocks_.back().sent * depth_) /
                                                static_cast<double>(blocks_.back().packets.size());
  const bool full = progress >= 0.5 && fill(source, now);
  if (blocks_.size() < depth_ && progress >= 1 && !payload_.empty() &&
      (full || now - payload_begun_ >= kLongestFill)) {
    blocks_.push_back({maker.seal(wire::Channel::kBulk, payload_, true).datagrams});
    payload_.clear();
  }
  if (blocks_.empty()) return std::nullopt;

  turn_ %= blocks_.size();
  Sending& block = blocks_[turn_];
  Bytes packet = std::move(block.packets[block.sent++]);
  if (block.sent == block.packets.size()) {
    blocks_.erase(blocks_.begin() + static_cast<std::ptrdiff_t>(turn_));
  } else {
    ++turn_;
  }
  return packet;
}

void BulkChannel::clear() {
  blocks_.clear();
  payload_.clear();
  left_over_.clear();
}

}  // namespace kestrel::broadcast
