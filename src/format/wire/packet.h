// One datagram of the air: a header, and then a seal, a row or a sum.
#pragma once

#include <optional>
#include <variant>

#include "base/record/bytes.h"

namespace kestrel::wire {

inline constexpr std::uint8_t kAirFormat = 4;
inline constexpr std::size_t kIpAndUdpHeaderBytes = 28;
inline constexpr std::size_t kFormatOffset = 4;
inline constexpr std::size_t kChannelOffset = 5;
inline constexpr std::size_t kFlowOffset = 6;
inline constexpr std::size_t kPacketHeaderBytes = 12;
/// Servers test their uplinks with packets on this channel. They are no part of the feed.
inline constexpr std::uint8_t kProbeChannel = 254;
/// In the flow's byte of a packet whose body is enciphered. Such a packet is this much longer.
inline constexpr std::uint8_t kEncipheredFlag = 0x80;
inline constexpr std::size_t kCipherBytes = 10;

/// What a datagram takes from the rate.
constexpr std::size_t air_bytes(ByteView datagram) { return kIpAndUdpHeaderBytes + datagram.size(); }
/// What a packet of this size carries. The size counts IP and UDP headers.
constexpr std::size_t body_bytes_in(std::size_t packet_bytes) {
  return packet_bytes - kIpAndUdpHeaderBytes - kPacketHeaderBytes;
}

/// What a packet holds. A sender numbers the packets of each flow by themselves.
enum class Flow : std::uint8_t {
  kSeals,  ///< Of the reports.
  kSealSums,
  kReportRows,
  kShortSums,  ///< Over the last moments of the reports.
  kLongSums,   ///< Over their whole window.
  kManifests,  ///< The seals of the bulk streams.
  kManifestSums,
  kBulk,  ///< All that manifests vouch for.
  kKeys,  ///< Seals that bring seats their keys. They are never enciphered.
};

/// How urgent a flow is. The bulk traffic is all that is neither a report nor the repair of one.
enum class Traffic : std::uint8_t { kReport, kBulk, kRepair };

constexpr Traffic traffic_of(Flow flow) {
  return flow < Flow::kLongSums    ? Traffic::kReport
         : flow == Flow::kLongSums ? Traffic::kRepair
                                   : Traffic::kBulk;
}

/// It only says which digest to try, so two senders that share one cost a receiver nothing but time.
struct PacketId {
  Flow flow = Flow::kSeals;
  std::uint8_t sender = 0;
  std::uint32_t number = 0;  ///< It may wrap.

  [[nodiscard]] constexpr PacketId operator+(std::size_t places) const {
    return {flow, sender, number + static_cast<std::uint32_t>(places)};
  }
  /// It seeds the coefficients of a sum.
  [[nodiscard]] constexpr std::uint64_t seed() const {
    return number | (std::uint64_t{sender} << 32U) | (static_cast<std::uint64_t>(flow) << 40U);
  }
  auto operator<=>(const PacketId&) const = default;
};

struct AirPacket {
  PacketId id;
  ByteView body;
  std::uint8_t channel = 0;
};

enum class PacketFault : std::uint8_t { kDamaged, kEarlierFormat, kLaterFormat };

// The next seven read a few bytes and check nothing.

/// The channel that a datagram claims, unless it is too short or of another format.
constexpr std::optional<std::uint8_t> channel_of(ByteView datagram) {
  if (datagram.size() <= kChannelOffset || datagram[kFormatOffset] != kAirFormat) return std::nullopt;
  return datagram[kChannelOffset];
}
constexpr Traffic traffic_of(ByteView datagram) {
  return datagram.size() > kFlowOffset
             ? traffic_of(static_cast<Flow>(datagram[kFlowOffset] % kEncipheredFlag))
             : Traffic::kBulk;
}
constexpr bool is_enciphered(ByteView datagram) {
  return datagram.size() > kPacketHeaderBytes + kCipherBytes && datagram[kFlowOffset] >= kEncipheredFlag &&
         channel_of(datagram).has_value();
}
constexpr bool is_seal_of_keys(ByteView datagram) {
  return datagram.size() > kFlowOffset && Flow{datagram[kFlowOffset]} == Flow::kKeys &&
         channel_of(datagram).has_value();
}
/// Whether it is of the reports or their repair.
constexpr bool is_report_packet(ByteView datagram) { return traffic_of(datagram) != Traffic::kBulk; }
/// Repair does not go to a group's second port, so that the port's buffer covers a longer pause.
constexpr bool is_for_second_port(ByteView datagram) { return traffic_of(datagram) == Traffic::kReport; }
/// The packet that a datagram claims to be. A digest that holds makes its checksum needless.
std::optional<AirPacket> peek_packet(ByteView datagram);

Bytes write_packet(const AirPacket& packet);
/// Makes the checksum that of the bytes after it.
void set_checksum(std::span<std::uint8_t> datagram);
/// The body points into `datagram`.
std::variant<AirPacket, PacketFault> read_packet(ByteView datagram);

}  // namespace kestrel::wire
