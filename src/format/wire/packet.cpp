#include "format/wire/packet.h"

#include "base/record/limits.h"
#include "format/wire/checksum.h"
#include "format/wire/vector_registers.h"

namespace kestrel::wire {
namespace {

Checksum checksum_due(ByteView datagram) {
  const Checksum checksum = checksum_of(datagram.subspan(sizeof(Checksum)));
  clear_upper_vectors();
  return checksum;
}

}  // namespace

Bytes write_packet(const AirPacket& packet) {
  Bytes datagram;
  datagram.reserve(kPacketHeaderBytes + packet.body.size());
  Writer out(datagram);
  out.fixed(Checksum{0});
  out.fixed(kAirFormat);
  out.fixed(packet.channel);
  out.fixed(static_cast<std::uint8_t>(packet.id.flow));
  out.fixed(packet.id.sender);
  out.fixed(packet.id.number);
  out.raw(packet.body);
  set_checksum(datagram);
  return datagram;
}

void set_checksum(std::span<std::uint8_t> datagram) {
  const Checksum checksum = checksum_due(datagram);
  std::memcpy(datagram.data(), &checksum, sizeof checksum);
}

std::optional<AirPacket> peek_packet(ByteView datagram) {
  if (datagram.size() <= kPacketHeaderBytes || datagram.size() > kMaxPacketBytes ||
      datagram[kFormatOffset] != kAirFormat)
    return std::nullopt;
  Reader in(datagram.subspan(kFlowOffset));
  return AirPacket{
      .id = {Flow{in.fixed<std::uint8_t>()}, in.fixed<std::uint8_t>(), in.fixed<std::uint32_t>()},
      .body = in.rest(),
      .channel = datagram[kChannelOffset]};
}

std::variant<AirPacket, PacketFault> read_packet(ByteView datagram) {
  if (datagram.size() <= sizeof(Checksum) || Reader(datagram).fixed<Checksum>() != checksum_due(datagram))
    return PacketFault::kDamaged;
  if (const std::uint8_t format = datagram[kFormatOffset]; format != kAirFormat)
    return format < kAirFormat ? PacketFault::kEarlierFormat : PacketFault::kLaterFormat;
  if (const std::optional<AirPacket> packet = peek_packet(datagram)) return *packet;
  return PacketFault::kDamaged;
}

}  // namespace kestrel::wire
