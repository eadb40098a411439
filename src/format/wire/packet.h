// One datagram of the air: a header, and one shard of a block, or one row that a block vouches for.
#pragma once

#include <optional>
#include <variant>

#include "base/record/bytes.h"

namespace kestrel::wire {

inline constexpr std::uint8_t kAirFormat = 4;
inline constexpr std::size_t kIpAndUdpHeaderBytes = 28;
inline constexpr std::size_t kPacketHeaderBytes = 20;
inline constexpr std::size_t kMaxBlockPackets = 255;

/// What a datagram takes from the rate.
constexpr std::size_t air_bytes(ByteView datagram) { return kIpAndUdpHeaderBytes + datagram.size(); }
/// What a packet of this size carries. The size counts IP and UDP headers.
constexpr std::size_t shard_bytes_in(std::size_t packet_bytes) {
  return packet_bytes - kIpAndUdpHeaderBytes - kPacketHeaderBytes;
}

/// The bulk traffic has all that is neither a report nor the repair of one.
enum class Traffic : std::uint8_t { kReport, kBulk, kRepair };

/// A block's epoch, its 24-bit number and its traffic, from the low bits up.
using BlockId = std::uint64_t;
constexpr BlockId block_id(Epoch epoch, Traffic traffic, std::uint32_t number) {
  return epoch | (BlockId{number & 0xFF'FFFFU} << 32U) | (static_cast<BlockId>(traffic) << 56U);
}
constexpr Epoch epoch_of(BlockId id) { return static_cast<Epoch>(id); }
constexpr std::uint32_t number_of(BlockId id) { return (id >> 32U) & 0xFF'FFFFU; }
constexpr Traffic traffic_of(BlockId id) { return static_cast<Traffic>(id >> 56U); }

constexpr std::uint32_t feed_tag(FeedId feed) {
  return static_cast<std::uint32_t>(feed ^ (feed >> 32U)) & 0xFF'FFFFU;
}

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
  std::uint8_t channel = 0;
};

enum class PacketFault : std::uint8_t { kDamaged, kEarlierFormat, kLaterFormat, kUnknownTraffic };

inline constexpr std::size_t kFormatOffset = 4;
inline constexpr std::size_t kChannelOffset = 5;
inline constexpr std::size_t kTrafficOffset = 16;

/// The channel that a datagram claims, unless it is too short or of another format. This checks nothing.
constexpr std::optional<std::uint8_t> channel_of(ByteView datagram) {
  if (datagram.size() <= kChannelOffset || datagram[kFormatOffset] != kAirFormat) return std::nullopt;
  return datagram[kChannelOffset];
}

/// Whether it is of the reports or their repair. This reads one byte and checks nothing.
constexpr bool is_report_packet(ByteView datagram) {
  return datagram.size() > kTrafficOffset && datagram[kTrafficOffset] % 2 == 0;
}

/// Whether it goes to a group's second port. Repair does not, so that the port's buffer covers a longer
/// pause.
constexpr bool is_for_second_port(ByteView datagram) {
  return datagram.size() > kTrafficOffset && Traffic{datagram[kTrafficOffset]} == Traffic::kReport;
}

Bytes write_packet(const AirPacket& packet);
/// The shard points into `datagram`.
std::variant<AirPacket, PacketFault> read_packet(ByteView datagram);

}  // namespace kestrel::wire
