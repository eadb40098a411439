// One datagram of the air: a header, and one shard of a block.
#pragma once

#include <variant>

#include "base/record/bytes.h"

namespace kestrel::wire {

inline constexpr std::uint8_t kAirFormat = 1;
inline constexpr std::size_t kIpAndUdpHeaderBytes = 28;
inline constexpr std::size_t kPacketHeaderBytes = 20;
inline constexpr std::size_t kMaxBlockPackets = 255;

/// What a datagram takes from the rate.
constexpr std::size_t air_bytes(ByteView datagram) { return kIpAndUdpHeaderBytes + datagram.size(); }

/// Report blocks are small and urgent. Bulk blocks are large and interleaved.
enum class Channel : std::uint8_t { kReport, kBulk };

/// A block's epoch, its 24-bit number and its channel, from the low bits up.
using BlockId = std::uint64_t;
constexpr BlockId block_id(Epoch epoch, Channel channel, std::uint32_t number) {
  return epoch | (BlockId{number & 0xFF'FFFFU} << 32U) | (static_cast<BlockId>(channel) << 56U);
}
constexpr Epoch epoch_of(BlockId id) { return static_cast<Epoch>(id); }
constexpr Channel channel_of(BlockId id) { return static_cast<Channel>(id >> 56U); }

constexpr std::uint32_t feed_tag(FeedId feed) { return static_cast<std::uint32_t>(feed ^ (feed >> 32U)); }

struct AirPacket {
  std::uint32_t feed_tag = 0;
  BlockId block = 0;
  std::uint8_t data_packets = 1;
  std::uint8_t parity_packets = 0;
  std::uint8_t index = 0;
  ByteView shard;
};

enum class PacketFault : std::uint8_t { kDamaged, kUnknownFormat };

Bytes write_packet(const AirPacket& packet);
/// The shard points into `datagram`.
std::variant<AirPacket, PacketFault> read_packet(ByteView datagram);

}  // namespace kestrel::wire
