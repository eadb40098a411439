#include "format/wire/shard_collector.h"

#include <algorithm>

namespace kestrel::wire {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSettledFor = 10s;
constexpr std::size_t kMaxSettledBlocks = 8192;

/// Whether the time for all of a block's packets has passed, at the pace of those that came.
bool has_stalled(const OpenBlock& block, Instant now) {
  constexpr Duration kLateness = 50ms;
  constexpr Duration kLongestWait = 1s;
  const Duration spacing =
      (block.last_arrival - block.first_arrival) / std::max<std::size_t>(block.whole_shards, 1);
  const std::size_t to_come = block.shape.first_head_parity() - block.packets_passed;
  return now - block.last_arrival > kLateness + std::min<Duration>(spacing * (to_come + 2), kLongestWait);
}

}  // namespace

std::optional<OpenBlock> ShardCollector::add(const AirPacket& packet, Instant arrival) {
  auto block = find_open(packet);
  if (block == open_.end()) {
    if (settled_.contains(packet.block)) return std::nullopt;
    block = open_.insert(block, {.id = packet.block,
                                 .shape = packet.shape,
                                 .shard_bytes = packet.shard.size(),
                                 .shards = ShardSet(packet.shape.data + packet.shape.head_parity()),
                                 .first_arrival = arrival});
    held_bytes_ += block->shards.memory_bytes();
  }
  if (block->present[packet.index]) return std::nullopt;
  block->present.set(packet.index);
  block->last_arrival = arrival;
  block->salvaged = false;
  held_shards_ -= block->shards.room();
  held_bytes_ -= block->shards.memory_bytes();
  block->shards.add(packet.index, packet.shard, spares_);
  held_bytes_ += block->shards.memory_bytes();
  held_shards_ += block->shards.room();
  if (packet.index < packet.shape.first_head_parity()) {
    block->packets_passed = std::max<std::size_t>(block->packets_passed, packet.index + 1U);
    if (++block->whole_shards == packet.shape.data) return close(block);
  }
  make_room();
  return std::nullopt;
}

const OpenBlock* ShardCollector::next_stalled(Instant now) {
  const auto found = std::ranges::find_if(open_, [&](const OpenBlock& block) {
    return block.shape.head_parity() > 0 && !block.salvaged && has_stalled(block, now);
  });
  if (found == open_.end()) return nullptr;
  found->salvaged = true;
  return &*found;
}

void ShardCollector::settle(BlockId block, Instant now) {
  if (settled_.insert(block).second) settled_in_order_.emplace_back(now, block);
  if (settled_.size() > kMaxSettledBlocks) forget_oldest_settled();
}

template <typename Test>
void ShardCollector::give_up_if(const Test& test) {
  for (std::size_t index = 0; index < open_.size();) {
    if (!test(open_[index])) {
      ++index;
      continue;
    }
    close(open_.begin() + static_cast<std::ptrdiff_t>(index));
    ++blocks_lost_;
  }
}

void ShardCollector::expire(Instant now) {
  give_up_if([&](const OpenBlock& block) { return now - block.last_arrival > kPatience; });
  if (open_.empty()) spares_.clear();
  while (!settled_in_order_.empty() && now - settled_in_order_.front().first > kSettledFor)
    forget_oldest_settled();
}

void ShardCollector::shed(std::size_t bytes, Instant now) {
  give_up_if([&](const OpenBlock& block) {
    const bool spent = block.shape.head_parity() > 0 ? block.salvaged : has_stalled(block, now - 400ms);
    return channel_of(block.id) == Channel::kBulk && spent && memory_bytes() > bytes;
  });
}

void ShardCollector::shrink(std::size_t bytes, Instant now) {
  spares_.clear();
  give_up_if([&](const OpenBlock& block) { return has_stalled(block, now) && memory_bytes() > bytes; });
  for (const Channel channel : {Channel::kBulk, Channel::kReport}) {
    const auto channel_is = [](const OpenBlock& block) { return channel_of(block.id); };
    // The newest go first, and the rest of their packets are ignored, so that some blocks do complete.
    while (memory_bytes() > bytes && std::ranges::count(open_, channel, channel_is) > 1) {
      const auto newest = std::ranges::find(open_.rbegin(), open_.rend(), channel, channel_is);
      settle(close(std::prev(newest.base())).id, now);
      ++blocks_lost_;
    }
  }
  if (open_.size() * 4 < open_.capacity()) open_.shrink_to_fit();
  while (memory_bytes() > bytes && !settled_.empty() && now - settled_in_order_.front().first > kPatience)
    forget_oldest_settled();
}

std::size_t ShardCollector::memory_bytes() const {
  constexpr std::size_t kBytesPerSettled = 56;
  std::size_t bytes = held_bytes_ + settled_.size() * kBytesPerSettled;
  for (const Bytes& spare : spares_) bytes += spare.capacity();
  return bytes + open_.capacity() * sizeof(OpenBlock);
}

ShardCollector::OpenBlocks::iterator ShardCollector::find_open(const AirPacket& packet) {
  // A packet of another shape is gathered apart, so it cannot shut out the true ones by coming first.
  const auto found = std::find_if(open_.rbegin(), open_.rend(), [&](const OpenBlock& block) {
    return block.id == packet.block && block.shape == packet.shape &&
           block.shard_bytes == packet.shard.size();
  });
  return found == open_.rend() ? open_.end() : std::prev(found.base());
}

OpenBlock ShardCollector::close(OpenBlocks::iterator block) {
  OpenBlock closed = std::move(*block);
  held_shards_ -= closed.shards.room();
  held_bytes_ -= closed.shards.memory_bytes();
  open_.erase(block);
  return closed;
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
