#include "format/wire/shard_collector.h"

#include <algorithm>

namespace kestrel::wire {
namespace {

constexpr Duration kSettledFor = std::chrono::seconds(10);
constexpr std::size_t kMaxSettledBlocks = 8192;

}  // namespace

std::optional<ShardSet> ShardCollector::add(const AirPacket& packet, Instant arrival) {
  if (settled_.contains(packet.block)) return std::nullopt;
  const auto block = find_or_open(packet);
  if (block->present[packet.index]) return std::nullopt;
  block->present.set(packet.index);
  block->last_arrival = arrival;
  block->parity_packets = packet.parity_packets;
  block->packets_passed = std::max<std::size_t>(block->packets_passed, packet.index + 1U);
  held_shards_ -= block->shards.room();
  held_bytes_ -= block->shards.memory_bytes();
  block->shards.add(packet.index, packet.shard, spares_);
  held_bytes_ += block->shards.memory_bytes();
  held_shards_ += block->shards.room();
  if (block->shards.size() == block->data_packets) return close(block);
  make_room();
  return std::nullopt;
}

void ShardCollector::settle(BlockId block, Instant now) {
  if (settled_.insert(block).second) settled_in_order_.emplace_back(now, block);
  if (settled_.size() > kMaxSettledBlocks) forget_oldest_settled();
}

void ShardCollector::expire(Instant now) {
  for (std::size_t index = open_.size(); index-- > 0;) {
    if (now - open_[index].last_arrival <= kPatience) continue;
    close(open_.begin() + static_cast<std::ptrdiff_t>(index));
    ++blocks_lost_;
  }
  if (open_.empty()) spares_.clear();
  while (!settled_in_order_.empty() && now - settled_in_order_.front().first > kSettledFor)
    forget_oldest_settled();
}

void ShardCollector::shed(std::size_t bytes, Instant now) {
  constexpr std::size_t kReordered = 4;
  constexpr Duration kStopped = std::chrono::milliseconds(400);
  for (std::size_t index = 0; index < open_.size() && memory_bytes() > bytes;) {
    const OpenBlock& block = open_[index];
    const bool hopeless = block.packets_passed - block.shards.size() > block.parity_packets + kReordered ||
                          now - block.last_arrival > kStopped;
    if (!hopeless || channel_of(block.id) == Channel::kReport) {
      ++index;
      continue;
    }
    close(open_.begin() + static_cast<std::ptrdiff_t>(index));
    ++blocks_lost_;
  }
}

std::size_t ShardCollector::memory_bytes() const {
  constexpr std::size_t kBytesPerSettled = 56;
  std::size_t bytes = held_bytes_ + settled_.size() * kBytesPerSettled;
  for (const OpenBlock& block : open_) bytes += block.data_packets * sizeof(Shard);
  for (const Bytes& spare : spares_) bytes += spare.capacity();
  return bytes + open_.capacity() * sizeof(OpenBlock);
}

ShardCollector::OpenBlocks::iterator ShardCollector::find_or_open(const AirPacket& packet) {
  // A packet of another shape is gathered apart, so it cannot shut out the true ones by coming first.
  const auto found = std::find_if(open_.rbegin(), open_.rend(), [&](const OpenBlock& block) {
    return block.id == packet.block && block.data_packets == packet.data_packets &&
           block.shard_bytes == packet.shard.size();
  });
  if (found != open_.rend()) return std::prev(found.base());
  open_.push_back({.id = packet.block,
                   .data_packets = packet.data_packets,
                   .shard_bytes = packet.shard.size(),
                   .shards = ShardSet(packet.data_packets)});
  return std::prev(open_.end());
}

ShardSet ShardCollector::close(OpenBlocks::iterator block) {
  ShardSet shards = std::move(block->shards);
  held_shards_ -= shards.room();
  held_bytes_ -= shards.memory_bytes();
  open_.erase(block);
  return shards;
}

void ShardCollector::make_room() {
  while (held_shards_ > kMaxHeldShards || open_.size() > kMaxOpenBlocks) {
    close(std::ranges::min_element(open_, {}, &OpenBlock::last_arrival));
    ++blocks_lost_;
  }
}

void ShardCollector::forget_oldest_settled() {
  settled_.erase(settled_in_order_.front().second);
  settled_in_order_.pop_front();
}

}  // namespace kestrel::wire
