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
/// Each try costs a pass over the whole block, which one small packet must not be able to demand without end.
constexpr std::uint8_t kMostSwaps = 2;
constexpr std::size_t kMostRejected = 4;

}  // namespace

std::span<std::uint8_t> ShardCollector::OpenBlock::shard(std::uint8_t index) {
  const auto place = static_cast<std::size_t>(std::ranges::find(indexes, index) - indexes.begin());
  return std::span(shards).subspan(place * shard_bytes, place < indexes.size() ? shard_bytes : 0);
}

bool ShardCollector::OpenBlock::take_rival(const AirPacket& packet) {
  const ByteView held = shard(packet.index);
  if (!rival.empty() || held.empty() || std::ranges::equal(held, packet.shard)) return false;
  rival.assign(packet.shard.begin(), packet.shard.end());
  rival_index = packet.index;
  return true;
}

JoinedBlock ShardCollector::join(OpenBlock block) {
  Gathering& from = block;
  if (std::ranges::is_sorted(block.indexes) && block.indexes.back() < block.shape.data)
    return {std::move(from), std::move(block.shards)};
  std::vector<Shard> shards;
  for (const std::uint8_t index : block.indexes)
    shards.push_back(
        {index, ByteView(block.shards).subspan(shards.size() * block.shard_bytes, block.shard_bytes)});
  JoinedBlock joined{std::move(from), Bytes(block.shards.size())};
  place_shards(shards, joined.bytes);
  joined.repaired = rebuild_shards(shards, joined.bytes) > 0;
  return joined;
}

JoinedBlock ShardCollector::join_with_rival(OpenBlock block) {
  std::ranges::copy(std::exchange(block.rival, {}), block.shard(block.rival_index).begin());
  ++block.swaps;
  return join(std::move(block));
}

std::optional<JoinedBlock> ShardCollector::reject(JoinedBlock block, Instant now) {
  if (block.from.shape.data == 1 || block.from.swaps == kMostSwaps) return std::nullopt;
  // The shards that it was joined from are among those that its bytes encode to.
  OpenBlock open{std::move(block.from), {}, now};
  const Bytes parity =
      block.repaired ? make_parity(block.bytes, open.shard_bytes, open.shape.parity) : Bytes();
  Writer(block.bytes).raw(parity);
  open.shards.reserve(open.indexes.size() * open.shard_bytes);
  for (const std::uint8_t index : open.indexes)
    Writer(open.shards).raw(ByteView(block.bytes).subspan(index * open.shard_bytes, open.shard_bytes));
  if (!open.rival.empty()) return join_with_rival(std::move(open));
  if (rejected_.size() == kMostRejected) rejected_.erase(rejected_.begin());
  rejected_.push_back(std::move(open));
  return std::nullopt;
}

std::optional<JoinedBlock> ShardCollector::add(const AirPacket& packet, Instant arrival) {
  // A block that was rejected is also gathered afresh, since all of it may have been false.
  if (std::optional<JoinedBlock> joined = gather(packet, arrival)) return joined;
  for (auto block = rejected_.begin(); block != rejected_.end(); ++block) {
    if (!block->matches(packet) || !block->take_rival(packet)) continue;
    JoinedBlock joined = join_with_rival(std::move(*block));
    rejected_.erase(block);
    return joined;
  }
  return std::nullopt;
}

std::optional<JoinedBlock> ShardCollector::gather(const AirPacket& packet, Instant arrival) {
  // A packet of another shape is gathered apart, so it cannot shut out the true ones by coming first.
  const auto found = std::find_if(open_.rbegin(), open_.rend(),
                                  [&](const OpenBlock& block) { return block.matches(packet); });
  if (found == open_.rend()) {
    if (settled_.contains(packet.block)) return std::nullopt;
    open_.push_back({{packet.block, packet.shape, packet.shard.size()}});
  } else {
    std::rotate(std::prev(found.base()), found.base(), open_.end());
  }
  OpenBlock& block = open_.back();
  block.last_arrival = arrival;
  // A repeat also shows which block is arriving, and shrink() must spare that one.
  if (std::ranges::count(block.indexes, packet.index) > 0) {
    if (block.take_rival(packet)) held_bytes_ += block.rival.capacity();
    return std::nullopt;
  }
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
  if (traffic_of(block) == Traffic::kReport) last_report_ = block;
  std::erase_if(rejected_, [&](const OpenBlock& rejected) { return rejected.id == block; });
  for (auto place = std::ssize(open_) - 1; place >= 0; --place) {
    if (open_[place].id == block) close(open_.begin() + place);
  }
  if (settled_.insert(block).second) settled_in_order_.emplace_back(now, block);
  if (settled_.size() > kMaxSettledBlocks) forget_oldest_settled();
}

void ShardCollector::expire(Instant now) {
  std::erase_if(rejected_, [&](const OpenBlock& block) { return now - block.last_arrival > kPatience; });
  for (; !open_.empty() && now - open_.front().last_arrival > kPatience; ++blocks_lost_) close(open_.begin());
  if (open_.size() * 4 < open_.capacity() && open_.capacity() > kShardsAtFirst) open_.shrink_to_fit();
  while (!settled_in_order_.empty() && now - settled_in_order_.front().first > kSettledFor)
    forget_oldest_settled();
}

bool ShardCollector::is_new_report(BlockId block) const {
  if (traffic_of(block) != Traffic::kReport) return false;
  if (!last_report_ || epoch_of(block) != epoch_of(*last_report_)) return true;
  // The numbers wrap round.
  return number_of(block - *last_report_) < number_of(*last_report_ - block);
}

void ShardCollector::shrink(std::size_t bytes, Instant now, Spared spared) {
  if (memory_bytes() > bytes) rejected_.clear();
  // One manifest's parity goes out among the data of the next.
  for (const auto& [traffic, arriving] : {std::pair(Traffic::kBulk, 2), std::pair(Traffic::kReport, 1)}) {
    const auto traffic_is = [](const OpenBlock& block) { return traffic_of(block.id); };
    auto idle = std::ranges::count(open_, traffic, traffic_is) - arriving;
    for (auto block = open_.begin(); idle > 0 && memory_bytes() > bytes;) {
      const bool counts = traffic_is(*block) == traffic;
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
  std::size_t bytes = held_bytes_ + settled_.size() * kBytesPerSettled + open_.capacity() * sizeof(OpenBlock);
  for (const OpenBlock& block : rejected_) bytes += sizeof block + block.memory_bytes();
  return bytes;
}

ShardCollector::OpenBlock ShardCollector::close(OpenBlocks::iterator block) {
  OpenBlock closed = std::move(*block);
  held_shards_ -= closed.indexes.size();
  held_bytes_ -= closed.memory_bytes();
  open_.erase(block);
  return closed;
}

void ShardCollector::forget_oldest_settled() {
  settled_.erase(settled_in_order_.front().second);
  settled_in_order_.pop_front();
}

}  // namespace kestrel::wire
