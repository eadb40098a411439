// One datagram of the air: a header, and one shard of a block or one row of repair.
#pragma once

#include <variant>

#include "base/record/bytes.h"

namespace kestrel::wire {

inline constexpr std::uint8_t kAirFormat = 3;
inline constexpr std::size_t kIpAndUdpHeaderBytes = 28;
inline constexpr std::size_t kPacketHeaderBytes = 21;
inline constexpr std::size_t kMaxBlockPackets = 255;

/// What a datagram takes from the rate.
constexpr std::size_t air_bytes(ByteView datagram) { return kIpAndUdpHeaderBytes + datagram.size(); }
/// What a packet of this size carries. The size counts IP and UDP headers.
constexpr std::size_t shard_bytes_in(std::size_t packet_bytes) {
  return packet_bytes - kIpAndUdpHeaderBytes - kPacketHeaderBytes;
}

/// Report blocks are small and urgent, and bulk blocks are large and interleaved. A repair packet is no
/// block: a report block describes it and vouches for it.
enum class Channel : std::uint8_t { kReport, kBulk, kRepair };

/// A block's epoch, its 24-bit number and its channel, from the low bits up.
using BlockId = std::uint64_t;
constexpr BlockId block_id(Epoch epoch, Channel channel, std::uint32_t number) {
  return epoch | (BlockId{number & 0xFF'FFFFU} << 32U) | (static_cast<BlockId>(channel) << 56U);
}
constexpr Epoch epoch_of(BlockId id) { return static_cast<Epoch>(id); }
constexpr Channel channel_of(BlockId id) { return static_cast<Channel>(id >> 56U); }

constexpr std::uint32_t feed_tag(FeedId feed) { return static_cast<std::uint32_t>(feed ^ (feed >> 32U)); }

/// A block's packets, by index: its data, then parity over all of that, then parity over the head alone.
struct BlockShape {
  std::uint8_t data = 1;
  std::uint8_t parity = 0;
  /// The first data shards, which the signature covers. They hold a digest of each of the others.
  std::uint8_t head = 1;

  /// Enough for the head to outlive a loss of half the block.
  [[nodiscard]] constexpr std::size_t head_parity() const { return head < data ? head + 1U : 0; }
  [[nodiscard]] constexpr std::size_t first_head_parity() const { return std::size_t{data} + parity; }
  [[nodiscard]] constexpr std::size_t packets() const { return first_head_parity() + head_parity(); }
  bool operator==(const BlockShape&) const = default;
};

struct AirPacket {
  std::uint32_t feed_tag = 0;
  BlockId block = 0;
  BlockShape shape;
  std::uint8_t index = 0;
  ByteView shard;
};

enum class PacketFault : std::uint8_t { kDamaged, kEarlierFormat, kLaterFormat, kUnknownChannel };

Bytes write_packet(const AirPacket& packet);
/// The shard points into `datagram`.
std::variant<AirPacket, PacketFault> read_packet(ByteView datagram);

}  // namespace kestrel::wire
