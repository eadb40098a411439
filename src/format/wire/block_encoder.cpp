#include "format/wire/block_encoder.h"

#include <fmt/format.h>

#include "base/record/limits.h"

namespace kestrel::wire {
namespace {

constexpr std::size_t kLeastFullSizePackets = 3;

std::size_t divide_rounding_up(std::size_t amount, std::size_t unit) { return (amount + unit - 1) / unit; }

}  // namespace

BlockEncoder::BlockEncoder(FeedId feed, const SigningKey& key, std::size_t max_packet_bytes)
    : feed_(feed), key_(key), signer_(key.seed) {
  change_packet_bytes(max_packet_bytes);
}

void BlockEncoder::change_key(const SigningKey& key) {
  key_ = key;
  signer_ = Signer(key.seed);
}

void BlockEncoder::change_packet_bytes(std::size_t max_packet_bytes) {
  if (max_packet_bytes < kMinPacketBytes || max_packet_bytes > kMaxPacketBytes) {
    throw InputError(fmt::format("the packet size must be from {} to {} bytes, not {}", kMinPacketBytes,
                                 kMaxPacketBytes, max_packet_bytes));
  }
  full_shard_bytes_ = max_packet_bytes - kIpAndUdpHeaderBytes - kPacketHeaderBytes;
}

std::size_t BlockEncoder::capacity(std::size_t data_packets) const {
  return data_packets == 0 ? 0 : data_packets * full_shard_bytes_ - seal_bytes(true);
}

std::size_t BlockEncoder::data_packets_for(std::size_t payload_bytes, bool with_certificate) const {
  return divide_rounding_up(seal_bytes(with_certificate) + payload_bytes, full_shard_bytes_);
}

std::vector<Bytes> BlockEncoder::encode(const BlockLabel& label, ByteView payload,
                                        std::size_t parity_packets) {
  const std::size_t data_packets = data_packets_for(payload.size(), label.with_certificate);
  if (data_packets + parity_packets > kMaxBlockPackets)
    throw std::length_error("a block has too many packets");
  AirPacket packet{.feed_tag = feed_tag(feed_),
                   .block = next_id(label),
                   .data_packets = static_cast<std::uint8_t>(data_packets),
                   .parity_packets = static_cast<std::uint8_t>(parity_packets)};
  Bytes data = seal_block(feed_, packet.block, label, payload, key_, signer_);
  const std::size_t shard_bytes = data_packets >= kLeastFullSizePackets
                                      ? full_shard_bytes_
                                      : divide_rounding_up(data.size(), data_packets);
  data.resize(data_packets * shard_bytes);
  const Bytes parity = make_parity(data, shard_bytes, parity_packets);

  std::vector<Bytes> datagrams;
  for (const ByteView shards : {ByteView(data), ByteView(parity)}) {
    for (std::size_t offset = 0; offset < shards.size(); offset += shard_bytes, ++packet.index) {
      packet.shard = shards.subspan(offset, shard_bytes);
      datagrams.push_back(write_packet(packet));
    }
  }
  return datagrams;
}

BlockId BlockEncoder::next_id(const BlockLabel& label) {
  // A restored feed may reuse an epoch, so each lineage starts its numbers far from its neighbours'.
  const auto start = static_cast<std::uint32_t>((label.lineage * 0x9E37'79B9'7F4A'7C15U) >> 40U);
  return block_id(label.epoch, label.channel,
                  start + encoded_by_channel_.at(static_cast<std::size_t>(label.channel))++);
}

}  // namespace kestrel::wire
