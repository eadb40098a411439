#include "format/wire/block_encoder.h"

#include <fmt/format.h>

#include "base/record/limits.h"

namespace kestrel::wire {
namespace {

constexpr std::size_t kLeastFullSizePackets = 3;
/// In a smaller block, the head's own parity would be better spent on the whole.
constexpr std::size_t kLeastPacketsWithManifest = 32;

std::size_t divide_rounding_up(std::size_t amount, std::size_t unit) { return (amount + unit - 1) / unit; }

/// Moves the last `count` datagrams to even places among the others, ending with one of them.
std::vector<Bytes> spread_last(std::vector<Bytes> datagrams, std::size_t count) {
  const std::size_t others = datagrams.size() - count;
  for (std::size_t moved = 0; moved + 1 < count; ++moved) {
    const auto from = datagrams.begin() + static_cast<std::ptrdiff_t>(others + moved);
    std::rotate(datagrams.begin() + static_cast<std::ptrdiff_t>(others * (moved + 1) / count + moved), from,
                from + 1);
  }
  return datagrams;
}

}  // namespace

BlockEncoder::BlockEncoder(FeedId feed, const SigningKey& key, std::size_t max_packet_bytes)
    : signer_(feed, key) {
  change_packet_bytes(max_packet_bytes);
}

void BlockEncoder::change_packet_bytes(std::size_t max_packet_bytes) {
  if (max_packet_bytes < kMinPacketBytes || max_packet_bytes > kMaxPacketBytes) {
    throw InputError(fmt::format("the packet size must be from {} to {} bytes, not {}", kMinPacketBytes,
                                 kMaxPacketBytes, max_packet_bytes));
  }
  full_shard_bytes_ = shard_bytes_in(max_packet_bytes);
}

BlockShape BlockEncoder::shape_of(Channel channel, std::size_t data_packets) const {
  const bool with_manifest = channel == Channel::kBulk && data_packets >= kLeastPacketsWithManifest;
  const std::size_t head =
      with_manifest
          ? divide_rounding_up(seal_bytes(true) + data_packets * kManifestEntryBytes, full_shard_bytes_)
          : data_packets;
  return {.data = static_cast<std::uint8_t>(data_packets), .head = static_cast<std::uint8_t>(head)};
}

std::size_t BlockEncoder::capacity(BlockShape shape, bool with_certificate) const {
  return shape.data * full_shard_bytes_ - seal_bytes(with_certificate) -
         (shape.data - shape.head) * kManifestEntryBytes;
}

BlockShape BlockEncoder::shape_for(const BlockLabel& label, std::size_t payload_bytes) const {
  for (std::size_t data = payload_bytes / full_shard_bytes_ + 1; data <= kMaxBlockPackets; ++data) {
    const BlockShape shape = shape_of(label.channel, data);
    if (capacity(shape, label.with_certificate) >= payload_bytes) return shape;
  }
  throw std::length_error("a block has too many packets");
}

std::vector<Bytes> BlockEncoder::encode(const BlockLabel& label, ByteView payload,
                                        std::size_t parity_packets) {
  BlockShape shape = shape_for(label, payload.size());
  if (shape.packets() + parity_packets > kMaxBlockPackets)
    throw std::length_error("a block has too many packets");
  shape.parity = static_cast<std::uint8_t>(parity_packets);
  const std::size_t shard_bytes =
      shape.data >= kLeastFullSizePackets
          ? full_shard_bytes_
          : divide_rounding_up(seal_bytes(label.with_certificate) + payload.size(), shape.data);

  AirPacket packet{.feed_tag = feed_tag(signer_.feed), .block = next_id(label), .shape = shape};
  const Bytes data = seal_block(signer_, packet.block, label, shape, shard_bytes, payload);
  const Bytes parity = make_parity(data, shard_bytes, shape.data, shape.parity);
  const Bytes head_parity = make_parity(ByteView(data).first(shape.head * shard_bytes), shard_bytes,
                                        shape.first_head_parity(), shape.head_parity());
  std::vector<Bytes> datagrams;
  for (const ByteView shards : {ByteView(data), ByteView(parity), ByteView(head_parity)}) {
    for (std::size_t offset = 0; offset < shards.size(); offset += shard_bytes, ++packet.index) {
      packet.shard = shards.subspan(offset, shard_bytes);
      datagrams.push_back(write_packet(packet));
    }
  }
  return spread_last(std::move(datagrams), shape.head_parity());
}

Bytes BlockEncoder::encode_repair(Epoch epoch, std::uint32_t number, ByteView row) const {
  return write_packet(
      {.feed_tag = feed_tag(signer_.feed), .block = block_id(epoch, Channel::kRepair, number), .shard = row});
}

BlockId BlockEncoder::next_id(const BlockLabel& label) {
  // A restored feed may reuse an epoch, so each lineage starts its numbers far from its neighbours'.
  const auto start = static_cast<std::uint32_t>((label.lineage * 0x9E37'79B9'7F4A'7C15U) >> 40U);
  return block_id(label.epoch, label.channel,
                  start + encoded_by_channel_.at(static_cast<std::size_t>(label.channel))++);
}

}  // namespace kestrel::wire
