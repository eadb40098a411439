#include "format/wire/block_encoder.h"

#include <fmt/format.h>

#include "base/record/limits.h"

namespace kestrel::wire {
namespace {

constexpr std::size_t kLeastFullSizePackets = 3;

std::size_t divide_rounding_up(std::size_t amount, std::size_t unit) { return (amount + unit - 1) / unit; }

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

std::size_t BlockEncoder::data_packets(const BlockLabel& label, std::size_t payload_bytes) const {
  return divide_rounding_up(seal_bytes(label) + payload_bytes, full_shard_bytes_);
}

std::vector<Bytes> BlockEncoder::encode(const BlockLabel& label, ByteView payload, std::size_t parity_packets,
                                        std::size_t least_data_packets) {
  const std::size_t data_count = std::max(data_packets(label, payload.size()), least_data_packets);
  if (data_count + parity_packets > kMaxBlockPackets) throw std::length_error("a block has too many packets");
  const BlockShape shape{static_cast<std::uint8_t>(data_count), static_cast<std::uint8_t>(parity_packets)};
  const std::size_t shard_bytes = shape.data >= kLeastFullSizePackets
                                      ? full_shard_bytes_
                                      : divide_rounding_up(seal_bytes(label) + payload.size(), shape.data);

  AirPacket packet{
      .feed_tag = feed_tag(signer_.feed), .block = next_id(label), .shape = shape, .channel = label.channel};
  const Bytes data = seal_block(signer_, packet.block, label, shape.data * shard_bytes, payload,
                                last_by_traffic_.at(static_cast<std::size_t>(label.traffic)));
  const Bytes parity = make_parity(data, shard_bytes, shape.parity);
  std::vector<Bytes> datagrams;
  for (const ByteView shards : {ByteView(data), ByteView(parity)}) {
    for (std::size_t offset = 0; offset < shards.size(); offset += shard_bytes, ++packet.index) {
      packet.shard = shards.subspan(offset, shard_bytes);
      datagrams.push_back(write_packet(packet));
    }
  }
  return datagrams;
}

Bytes BlockEncoder::encode_row(BlockId id, ByteView row, std::uint8_t channel) const {
  return write_packet({.feed_tag = feed_tag(signer_.feed), .block = id, .shard = row, .channel = channel});
}

BlockId BlockEncoder::next_id(const BlockLabel& label) {
  // A restored feed may reuse an epoch, so each lineage starts its numbers far from its neighbours'.
  const auto start =
      static_cast<std::uint32_t>(((label.lineage ^ label.name) * 0x9E37'79B9'7F4A'7C15U) >> 40U);
  return block_id(label.epoch, label.traffic,
                  start + encoded_by_traffic_.at(static_cast<std::size_t>(label.traffic))++);
}

}  // namespace kestrel::wire
