#include "format/wire/block_receiver.h"

namespace kestrel::wire {

BlockReceiver::BlockReceiver(FeedId feed, const PublicKey& root, std::uint32_t least_key_serial)
    : feed_(feed), root_(root), key_serial_(least_key_serial) {}

std::optional<Block> BlockReceiver::receive(ByteView datagram, Instant arrival) {
  ++counters_.datagrams;
  const auto parsed = read_packet(datagram);
  if (const auto* fault = std::get_if<PacketFault>(&parsed)) {
    ++(*fault == PacketFault::kDamaged ? counters_.damaged : counters_.unknown_format);
    return std::nullopt;
  }
  const auto& packet = std::get<AirPacket>(parsed);
  if (packet.feed_tag != feed_tag(feed_)) {
    ++counters_.other_feed;
    return std::nullopt;
  }
  std::optional<ShardSet> shards = collector_.add(packet, arrival);
  counters_.blocks_lost = collector_.blocks_lost();
  if (!shards) return std::nullopt;
  const std::optional<Block> block = open(packet.block, shards->shards(), arrival);
  collector_.recycle(std::move(*shards));
  return block;
}

void BlockReceiver::expire(Instant now) {
  collector_.expire(now);
  counters_.blocks_lost = collector_.blocks_lost();
}

void BlockReceiver::shed(std::size_t bytes, Instant now) {
  collector_.shed(bytes - std::min(bytes, joined_.capacity()), now);
}

std::size_t BlockReceiver::memory_bytes() const { return collector_.memory_bytes() + joined_.capacity(); }

std::optional<Block> BlockReceiver::open(BlockId id, std::span<const Shard> shards, Instant arrival) {
  const std::size_t rebuilt = join_shards(shards, joined_);
  const auto block = parse_block(id, ByteView(joined_).first(shards.size() * shards.front().bytes.size()));
  if (!block || !verify(id, *block)) {
    ++counters_.bad_signature;  // It stays unsettled, so the true block can still come, or the other line's.
    return std::nullopt;
  }
  collector_.settle(id, arrival);
  ++counters_.blocks;
  if (rebuilt > 0) ++counters_.blocks_repaired;
  return Block{block->label, block->payload, arrival};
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
