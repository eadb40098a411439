// One datagram of the air: a header, and one shard of a block, or one row that a block vouches for.
#pragma once

#include <variant>

#include "base/record/bytes.h"

namespace kestrel::wire {

inline constexpr std::uint8_t kAirFormat = 3;
inline constexpr std::size_t kIpAndUdpHeaderBytes = 28;
inline constexpr std::size_t kPacketHeaderBytes = 20;
inline constexpr std::size_t kMaxBlockPackets = 255;

/// What a datagram takes from the rate.
constexpr std::size_t air_bytes(ByteView datagram) { return kIpAndUdpHeaderBytes + datagram.size(); }
/// What a packet of this size carries. The size counts IP and UDP headers.
constexpr std::size_t shard_bytes_in(std::size_t packet_bytes) {
  return packet_bytes - kIpAndUdpHeaderBytes - kPacketHeaderBytes;
}

/// The bulk channel has all that is neither a report nor the repair of one.
enum class Channel : std::uint8_t { kReport, kBulk, kRepair };

/// A block's epoch, its 24-bit number and its channel, from the low bits up.
using BlockId = std::uint64_t;
constexpr BlockId block_id(Epoch epoch, Channel channel, std::uint32_t number) {
  return epoch | (BlockId{number & 0xFF'FFFFU} << 32U) | (static_cast<BlockId>(channel) << 56U);
}
constexpr Epoch epoch_of(BlockId id) { return static_cast<Epoch>(id); }
constexpr std::uint32_t number_of(BlockId id) { return (id >> 32U) & 0xFF'FFFFU; }
constexpr Channel channel_of(BlockId id) { return static_cast<Channel>(id >> 56U); }

constexpr std::uint32_t feed_tag(FeedId feed) { return static_cast<std::uint32_t>(feed ^ (feed >> 32U)); }

/// A block's packets, by index: its data, then its parity. A row has neither.
struct BlockShape {
  std::uint8_t data = 0;
  std::uint8_t parity = 0;

  [[nodiscard]] constexpr std::size_t packets() const { return std::size_t{data} + parity; }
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

inline constexpr std::size_t kChannelOffset = 16;

/// Whether it is of the reports or their repair. This reads one byte and checks nothing.
constexpr bool is_report_packet(ByteView datagram) {
  return datagram.size() > kChannelOffset && datagram[kChannelOffset] % 2 == 0;
}

/// Whether it goes to a group's second port. Repair does not, so that the port's buffer covers a longer
/// pause.
constexpr bool is_on_report_channel(ByteView datagram) {
  return datagram.size() > kChannelOffset && Channel{datagram[kChannelOffset]} == Channel::kReport;
}

Bytes write_packet(const AirPacket& packet);
/// The shard points into `datagram`.
std::variant<AirPacket, PacketFault> read_packet(ByteView datagram);

}  // namespace kestrel::wire
