#include "format/wire/block_receiver.h"

namespace kestrel::wire {
namespace {

/// Moves the frames to the start of the memory that they lie in.
ByteView close_up(const std::vector<ByteView>& frames, Bytes& memory) {
  std::size_t size = 0;
  for (const ByteView frame : frames)
    std::memmove(&memory[std::exchange(size, size + frame.size())], frame.data(), frame.size());
  return ByteView(memory).first(size);
}

}  // namespace

BlockReceiver::BlockReceiver(FeedId feed, const PublicKey& root, std::uint32_t least_key_serial)
    : feed_(feed), root_(root), key_serial_(least_key_serial) {}

Received BlockReceiver::receive(ByteView datagram, Instant arrival) {
  ++counters_.datagrams;
  const auto parsed = read_packet(datagram);
  if (const auto* fault = std::get_if<PacketFault>(&parsed)) {
    if (*fault == PacketFault::kDamaged) ++counters_.damaged;
    if (*fault == PacketFault::kEarlierFormat) ++counters_.earlier_format;
    if (*fault == PacketFault::kEarlierFormat || *fault == PacketFault::kLaterFormat)
      ++counters_.unknown_format;
    return {};
  }
  const auto& packet = std::get<AirPacket>(parsed);
  if (packet.feed_tag != feed_tag(feed_)) {
    ++counters_.other_feed;
    return {};
  }
  if (channel_of(packet.block) == Channel::kRepair) return RepairPacket{packet.block, packet.shard};
  std::optional<OpenBlock> shards = collector_.add(packet, arrival);
  counters_.blocks_lost = collector_.blocks_lost();
  if (!shards) return {};
  const std::optional<Block> block = open(*shards);
  collector_.recycle(std::move(shards->shards));
  return block ? Received(*block) : Received();
}

std::optional<Block> BlockReceiver::salvage(Instant now) {
  while (const OpenBlock* shards = collector_.next_stalled(now)) {
    if (std::optional<Block> block = open(*shards)) return block;
  }
  return std::nullopt;
}

void BlockReceiver::expire(Instant now) {
  collector_.expire(now);
  counters_.blocks_lost = collector_.blocks_lost();
}

void BlockReceiver::shed(std::size_t bytes, Instant now) {
  collector_.shed(bytes - std::min(bytes, joined_.capacity()), now);
}

void BlockReceiver::shrink(std::size_t bytes, Instant now) {
  joined_ = Bytes();
  collector_.shrink(bytes, now);
}

std::size_t BlockReceiver::memory_bytes() const { return collector_.memory_bytes() + joined_.capacity(); }

ShardFlags BlockReceiver::join(const OpenBlock& shards) {
  const BlockShape shape = shards.shape;
  const bool whole = shards.whole_shards == shape.data;
  const std::size_t wanted = whole ? shape.data : shape.head;
  std::vector<Shard> sources;
  sources.reserve(wanted);
  for (const Shard& shard : shards.shards.shards()) {
    const bool for_head = shard.index >= shape.first_head_parity();
    if (sources.size() < wanted && (shard.index < wanted || for_head != whole)) sources.push_back(shard);
  }
  if (sources.size() < wanted) return {};

  const std::size_t size = shape.data * shards.shard_bytes;
  if (joined_.size() < size) joined_ = Bytes(size);
  const std::span data = std::span(joined_).first(size);
  place_shards(shards.shards.shards(), data);
  if (rebuild_shards(sources, data) > 0 && whole) ++counters_.blocks_repaired;
  ShardFlags present = shards.present;
  for (std::size_t index = 0; index < wanted; ++index) present.set(index);
  return present;
}

std::optional<Block> BlockReceiver::open(const OpenBlock& shards) {
  const ShardFlags present = join(shards);
  if (present.none()) return std::nullopt;
  const auto block =
      parse_block(shards.id, shards.shape, ByteView(joined_).first(shards.shape.data * shards.shard_bytes));
  if (!block || !verify(shards.id, *block)) {
    ++counters_.bad_signature;  // It stays unsettled, so the true block can still come, or the other line's.
    return std::nullopt;
  }
  const ShardFlags sound = sound_shards(*block, present);
  const bool whole = sound.count() == shards.shape.data;
  if (whole) collector_.settle(shards.id, shards.last_arrival);
  if (block->cipher != 0) {
    ++counters_.unknown_format;
    return std::nullopt;
  }
  ++(whole ? counters_.blocks : counters_.blocks_salvaged);
  const ByteView frames = whole ? block->payload : close_up(intact_frames(*block, sound), joined_);
  if (block->label.channel == Channel::kBulk) {
    counters_.bulk_bytes += block->payload.size();
    counters_.bulk_bytes_intact += frames.size();
  }
  return Block{block->label, frames, shards.last_arrival};
}

bool BlockReceiver::verify(BlockId id, const SealedBlock& block) {
  if (block.key_serial < key_serial_) return false;
  const bool certified = block.label.with_certificate;
  if (key_ && block.key_serial == key_serial_ && (!certified || block.key == *key_)) {
    return is_sealed_by(*key_, feed_, id, block);
  }
  if (!certified) {
    ++counters_.before_key;
    return false;
  }
  if (!is_certified_by(root_, feed_, block.key, block.key_serial, block.certificate) ||
      !is_sealed_by(block.key, feed_, id, block)) {
    return false;
  }
  key_ = block.key;
  key_serial_ = block.key_serial;
  return true;
}

}  // namespace kestrel::wire
