#include "format/wire/block_receiver.h"

#include <algorithm>

namespace kestrel::wire {

BlockReceiver::BlockReceiver(FeedId feed, const PublicKey& root, std::uint32_t least_key_serial,
                             std::uint8_t channel)
    : feed_(feed), channel_(channel), root_(root), key_serial_(least_key_serial) {}

Received BlockReceiver::receive(ByteView datagram, Instant arrival, bool may_hold) {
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
  if (packet.channel != channel_) {
    ++counters_.other_channel;
    return {};
  }
  if (packet.shape.data == 0) return RowPacket{packet.block, packet.shard};
  const auto is_held = [&](const Whole& held) { return held.joined.from.matches(packet); };
  const auto held = std::find_if(held_.rbegin(), held_.rend(), is_held);
  if (held == held_.rend()) return complete(packet, arrival, may_hold);
  held->later_packets.emplace_back(datagram.begin(), datagram.end());
  held_bytes_ += datagram.size();
  return {};
}

std::size_t BlockReceiver::Whole::memory_bytes() const {
  std::size_t bytes = joined.bytes.capacity() + joined.from.rival.capacity();
  for (const Bytes& packet : later_packets) bytes += packet.size();
  return bytes;
}

std::optional<BlockReceiver::Whole> BlockReceiver::join(const AirPacket& packet, Instant arrival) {
  std::optional<JoinedBlock> joined = collector_.add(packet, arrival);
  counters_.blocks_lost = collector_.blocks_lost();
  return parse(std::move(joined), arrival);
}

std::optional<BlockReceiver::Whole> BlockReceiver::parse(std::optional<JoinedBlock> joined, Instant arrival) {
  for (; joined; joined = collector_.reject(std::move(*joined), arrival)) {
    if (const std::optional<SealedBlock> seal = parse_block(feed_, channel_, joined->from.id, joined->bytes))
      return Whole{std::move(*joined), *seal, arrival};
    ++counters_.bad_signature;
  }
  return {};
}

std::optional<BlockReceiver::Whole> BlockReceiver::rejoin(Whole block) {
  return parse(collector_.reject(std::move(block.joined), block.arrival), block.arrival);
}

std::optional<BlockReceiver::Whole> BlockReceiver::first_true(std::optional<Whole> block) {
  while (block && !verify(block->seal)) block = rejoin(std::move(*block));
  return block;
}

Received BlockReceiver::complete(const AirPacket& packet, Instant arrival, bool may_hold) {
  std::optional<Whole> block = join(packet, arrival);
  if (!block) return {};
  const SealedBlock* seal = &block->seal;
  const bool of_reports = seal->label.traffic == Traffic::kReport;
  if (may_hold && of_reports && has_key_of(*seal) && seal->label.chained &&
      seal->previous == last_report_block_) {
    last_report_block_ = shorten(seal->digest);
    held_bytes_ += block->memory_bytes();
    held_.push_back(std::move(*block));
    return {};
  }
  // A new key retires the one that the held blocks are under, and a rival shard may name one.
  if (!has_key_of(*seal) || !block->joined.from.rival.empty()) verify_held();
  // A false block stays unsettled, so the true one can still come, or the other line's.
  block = first_true(std::move(block));
  if (!block) return {};
  if (block->seal.label.traffic == Traffic::kReport) last_report_block_ = shorten(block->seal.digest);
  const std::optional<Block> given = give(std::move(*block), given_);
  return given ? Received(*given) : Received();
}

void BlockReceiver::verify_held() {
  std::optional<ShortDigest> vouched;
  for (auto block = held_.rbegin(); block != held_.rend() && !block->verified; ++block) {
    held_bytes_ -= block->memory_bytes();
    block->verified = shorten(block->seal.digest) == vouched || verify(block->seal);
    const std::vector<Bytes> later_packets = std::exchange(block->later_packets, {});
    if (!block->verified) {
      const Instant arrival = block->arrival;
      std::optional<Whole> other = first_true(rejoin(std::exchange(*block, {})));
      for (auto datagram = later_packets.begin(); !other && datagram != later_packets.end(); ++datagram)
        other = first_true(join(std::get<AirPacket>(read_packet(*datagram)), arrival));
      if (!other) continue;
      *block = std::move(*other);
      block->verified = true;
    }
    vouched = block->seal.previous;
    held_bytes_ += block->memory_bytes();
  }
  std::erase_if(held_, [](const Whole& block) { return !block.verified; });
}

std::optional<Block> BlockReceiver::take_held() {
  if (!held_.empty() && !held_.front().verified) verify_held();
  given_of_held_ = Bytes();
  std::optional<Block> block;
  for (; !block && !held_.empty() && held_.front().verified; held_.pop_front()) {
    held_bytes_ -= held_.front().memory_bytes();
    block = give(std::move(held_.front()), given_of_held_);
  }
  return block;
}

std::optional<Block> BlockReceiver::give(Whole block, Bytes& given) {
  collector_.settle(block.joined.from.id, block.arrival);
  if (block.seal.cipher != 0) {
    ++counters_.unknown_format;
    return std::nullopt;
  }
  ++counters_.blocks;
  if (block.seal.label.traffic == Traffic::kReport) ++counters_.report_blocks;
  if (block.joined.repaired) ++counters_.blocks_repaired;
  given = std::move(block.joined.bytes);
  return Block{block.seal.label, block.seal.payload, block.arrival};
}

void BlockReceiver::expire(Instant now) {
  given_ = Bytes();
  collector_.expire(now);
  counters_.blocks_lost = collector_.blocks_lost();
}

void BlockReceiver::shrink(std::size_t bytes, Instant now, Spared spared) {
  given_ = Bytes();
  collector_.shrink(bytes - std::min(bytes, held_bytes_), now, spared);
}

std::size_t BlockReceiver::memory_bytes() const {
  return collector_.memory_bytes() + held_bytes_ + given_.capacity() + given_of_held_.capacity();
}

bool BlockReceiver::has_key_of(const SealedBlock& block) const {
  return key_ && block.key_serial == key_serial_ && (!block.label.with_certificate || block.key == *key_);
}

bool BlockReceiver::verify(const SealedBlock& block) {
  const bool known = has_key_of(block);
  const bool retired = block.key_serial < key_serial_;
  if (!known && !retired && !block.label.with_certificate) {
    ++counters_.before_key;
    return false;
  }
  ++counters_.signatures_checked;
  const PublicKey key = known ? key_.value() : block.key;
  if (retired || (!known && !is_certified_by(root_, feed_, key, block.key_serial, block.certificate)) ||
      !is_signed_by(key, block.digest, block.signature)) {
    ++counters_.bad_signature;
    return false;
  }
  key_ = key;
  key_serial_ = block.key_serial;
  return true;
}

}  // namespace kestrel::wire
