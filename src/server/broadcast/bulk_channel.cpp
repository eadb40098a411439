#include "server/broadcast/bulk_channel.h"

#include <algorithm>

namespace kestrel::broadcast {
namespace {

// Terminals buffer half of every open block on average, and that comes out of their cache.
constexpr double kMostInterleaved = 8;
constexpr double kLeastBlockPackets = 24;

}  // namespace

void BulkChannel::set_rate(double packets_per_second, const BlockMaker& maker) {
  const double packets = std::max(kLeastBlockPackets, packets_per_second * seconds(kInterleaveSpan));
  depth_ =
      static_cast<std::size_t>(std::clamp(packets / wire::kMaxBlockPackets + 0.5, 1.0, kMostInterleaved));
  capacity_ = maker.capacity(wire::Channel::kBulk, packets);
}

std::optional<Bytes> BulkChannel::take_packet(BlockMaker& maker, const FrameSource& source, double deadline) {
  // Blocks start evenly staggered, which halves what a terminal buffers.
  const bool staggered = blocks_.empty() || blocks_.back().sent * depth_ >= blocks_.back().packets.size();
  if (blocks_.size() < depth_ && staggered) start_block(maker, source, deadline);
  if (blocks_.empty()) return std::nullopt;

  turn_ %= blocks_.size();
  Sending& block = blocks_[turn_];
  Bytes packet = std::move(block.packets[block.sent++]);
  if (block.sent == block.packets.size()) {
    blocks_.erase(blocks_.begin() + static_cast<std::ptrdiff_t>(turn_));
  } else {
    ++turn_;
  }
  // The next block is filled a little with each packet, so that no poll takes long enough to delay a report.
  // Where blocks are far apart that starts only halfway, so that its pages are fresh.
  sent_since_start_ += packet.size();
  const std::size_t pace = depth_ == 1 ? 2 : 1;
  if (pace * sent_since_start_ > (pace - 1) * capacity_)
    fill(pace * sent_since_start_ - (pace - 1) * capacity_, source, deadline);
  return packet;
}

double BulkChannel::haste(double reports_sent) const {
  if (depth_ > 1) return 0;
  double ahead = 0;
  double most = 0;
  const auto wait_for = [&](std::size_t bytes, double deadline) {
    ahead += static_cast<double>(bytes);
    if (bytes > 0) most = std::max(most, ahead / std::max(deadline - reports_sent, 1.0));
  };
  for (const Sending& block : blocks_)
    wait_for((block.packets.size() - block.sent) * block.packets.back().size(), block.deadline);
  // Parity adds up to a third to blocks this small, and the next block will probably be filled.
  if (!payload_.empty())
    wait_for(std::max(payload_.size(), left_over_.empty() ? capacity_ : 0) / 3 * 4, payload_deadline_);
  wait_for(left_over_.size() / 3 * 4, left_over_deadline_);
  return most;
}

void BulkChannel::fill(std::size_t bytes, const FrameSource& source, double deadline) {
  while (payload_.size() < bytes) {
    if (left_over_.empty()) {
      if (!source(left_over_)) return;
      left_over_deadline_ = deadline;
    }
    if (!payload_.empty() && payload_.size() + left_over_.size() > capacity_) return;
    if (payload_.empty()) payload_deadline_ = left_over_deadline_;
    Writer(payload_).raw(left_over_);
    left_over_.clear();
  }
}

void BulkChannel::start_block(BlockMaker& maker, const FrameSource& source, double deadline) {
  fill(capacity_, source, deadline);
  if (payload_.empty()) return;
  blocks_.push_back({maker.seal(wire::Channel::kBulk, payload_, true), payload_deadline_});
  payload_.clear();
  sent_since_start_ = 0;
}

void BulkChannel::clear() {
  blocks_.clear();
  payload_.clear();
  left_over_.clear();
}

}  // namespace kestrel::broadcast
