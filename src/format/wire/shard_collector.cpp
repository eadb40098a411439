#include "format/wire/shard_collector.h"

#include <algorithm>

#include "format/wire/parity.h"

namespace kestrel::wire {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSettledFor = 10s;
constexpr std::size_t kMaxSettledBlocks = 8192;
/// A block takes memory for this many shards at first. Few have more, and one false packet must not claim
/// much.
constexpr std::size_t kShardsAtFirst = 8;

}  // namespace

JoinedBlock ShardCollector::join(OpenBlock block) {
  if (std::ranges::is_sorted(block.indexes) && block.indexes.back() < block.shape.data)
    return {std::move(block.shards)};
  std::vector<Shard> shards;
  for (const std::uint8_t index : block.indexes)
    shards.push_back(
        {index, ByteView(block.shards).subspan(shards.size() * block.shard_bytes, block.shard_bytes)});
  JoinedBlock joined{Bytes(block.shards.size())};
  place_shards(shards, joined.bytes);
  joined.repaired = rebuild_shards(shards, joined.bytes) > 0;
  return joined;
}

std::optional<JoinedBlock> ShardCollector::add(const AirPacket& packet, Instant arrival) {
  // A packet of another shape is gathered apart, so it cannot shut out the true ones by coming first.
  const auto found = std::find_if(open_.rbegin(), open_.rend(), [&](const OpenBlock& block) {
    return block.id == packet.block && block.shape == packet.shape &&
           block.shard_bytes == packet.shard.size();
  });
  if (found == open_.rend()) {
    if (settled_.contains(packet.block)) return std::nullopt;
    open_.push_back({packet.block, packet.shape, packet.shard.size()});
  } else {
    std::rotate(std::prev(found.base()), found.base(), open_.end());
  }
  OpenBlock& block = open_.back();
  block.last_arrival = arrival;
  // A repeat also shows which block is arriving, and shrink() must spare that one.
  if (std::ranges::count(block.indexes, packet.index) > 0) return std::nullopt;
  held_bytes_ -= block.shards.capacity();
  if (block.shards.size() == block.shards.capacity())
    block.shards.reserve(
        std::min<std::size_t>(std::max(4 * block.indexes.size(), kShardsAtFirst), block.shape.data) *
        block.shard_bytes);
  held_bytes_ += block.shards.capacity();
  ++held_shards_;
  block.indexes.push_back(packet.index);
  Writer(block.shards).raw(packet.shard);
  if (block.indexes.size() == block.shape.data) return join(close(std::prev(open_.end())));
  const auto shards_of = [](const OpenBlock& open) { return open.indexes.size(); };
  for (; held_shards_ > kMaxHeldShards; ++blocks_lost_) close(std::ranges::max_element(open_, {}, shards_of));
  for (; open_.size() > kMaxOpenBlocks; ++blocks_lost_) close(open_.begin());
  return std::nullopt;
}

void ShardCollector::settle(BlockId block, Instant now) {
  if (channel_of(block) == Channel::kReport) last_report_ = block;
  if (settled_.insert(block).second) settled_in_order_.emplace_back(now, block);
  if (settled_.size() > kMaxSettledBlocks) forget_oldest_settled();
}

void ShardCollector::expire(Instant now) {
  for (; !open_.empty() && now - open_.front().last_arrival > kPatience; ++blocks_lost_) close(open_.begin());
  if (open_.size() * 4 < open_.capacity() && open_.capacity() > kShardsAtFirst) open_.shrink_to_fit();
  while (!settled_in_order_.empty() && now - settled_in_order_.front().first > kSettledFor)
    forget_oldest_settled();
}

bool ShardCollector::is_new_report(BlockId block) const {
  if (channel_of(block) != Channel::kReport) return false;
  if (!last_report_ || epoch_of(block) != epoch_of(*last_report_)) return true;
  // The numbers wrap round.
  return number_of(block - *last_report_) < number_of(*last_report_ - block);
}

void ShardCollector::shrink(std::size_t bytes, Instant now, Spared spared) {
  // One manifest's parity goes out among the data of the next.
  for (const auto& [channel, arriving] : {std::pair(Channel::kBulk, 2), std::pair(Channel::kReport, 1)}) {
    const auto channel_is = [](const OpenBlock& block) { return channel_of(block.id); };
    auto idle = std::ranges::count(open_, channel, channel_is) - arriving;
    for (auto block = open_.begin(); idle > 0 && memory_bytes() > bytes;) {
      const bool counts = channel_is(*block) == channel;
      if (counts) --idle;
      if (!counts || (spared == Spared::kNewReports && is_new_report(block->id))) {
        ++block;
        continue;
      }
      const auto place = block - open_.begin();
      close(block);
      ++blocks_lost_;
      block = open_.begin() + place;
    }
  }
  if (open_.size() * 4 < open_.capacity()) open_.shrink_to_fit();
  while (memory_bytes() > bytes && !settled_.empty() && now - settled_in_order_.front().first > kPatience)
    forget_oldest_settled();
}

std::size_t ShardCollector::memory_bytes() const {
  constexpr std::size_t kBytesPerSettled = 56;
  return held_bytes_ + settled_.size() * kBytesPerSettled + open_.capacity() * sizeof(OpenBlock);
}

ShardCollector::OpenBlock ShardCollector::close(OpenBlocks::iterator block) {
  OpenBlock closed = std::move(*block);
  held_shards_ -= closed.indexes.size();
  held_bytes_ -= closed.shards.capacity();
  open_.erase(block);
  return closed;
}

void ShardCollector::forget_oldest_settled() {
  settled_.erase(settled_in_order_.front().second);
  settled_in_order_.pop_front();
}

}  // namespace kestrel::wire
