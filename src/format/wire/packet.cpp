#include "format/wire/packet.h"

#include "base/record/limits.h"
#include "format/wire/checksum.h"

namespace kestrel::wire {
namespace {

bool is_possible(const AirPacket& packet) {
  const BlockShape& shape = packet.shape;
  if (shape.data == 0) return true;
  return traffic_of(packet.block) != Traffic::kRepair && shape.packets() <= kMaxBlockPackets &&
         packet.index < shape.packets();
}

}  // namespace

Bytes write_packet(const AirPacket& packet) {
  Bytes datagram;
  datagram.reserve(kPacketHeaderBytes + packet.shard.size());
  Writer out(datagram);
  out.fixed(Checksum{0});
  out.fixed(kAirFormat);
  out.fixed((packet.feed_tag << 8U) | packet.channel);
  out.fixed(packet.block);
  out.fixed(packet.shape.data);
  out.fixed(packet.shape.parity);
  out.fixed(packet.index);
  out.raw(packet.shard);
  const Checksum checksum = checksum_of(ByteView(datagram).subspan(sizeof(Checksum)));
  std::memcpy(datagram.data(), &checksum, sizeof checksum);
  return datagram;
}

std::variant<AirPacket, PacketFault> read_packet(ByteView datagram) {
  if (datagram.size() <= sizeof(Checksum)) return PacketFault::kDamaged;
  Reader in(datagram);
  if (in.fixed<Checksum>() != checksum_of(datagram.subspan(sizeof(Checksum)))) return PacketFault::kDamaged;
  if (const auto format = in.fixed<std::uint8_t>(); format != kAirFormat)
    return format < kAirFormat ? PacketFault::kEarlierFormat : PacketFault::kLaterFormat;
  if (datagram.size() <= kPacketHeaderBytes || datagram.size() > kMaxPacketBytes)
    return PacketFault::kDamaged;
  const AirPacket packet{.feed_tag = in.fixed<std::uint32_t>() >> 8U,
                         .block = in.fixed<BlockId>(),
                         .shape = {.data = in.fixed<std::uint8_t>(), .parity = in.fixed<std::uint8_t>()},
                         .index = in.fixed<std::uint8_t>(),
                         .shard = in.rest(),
                         .channel = datagram[kChannelOffset]};
  if (traffic_of(packet.block) > Traffic::kRepair) return PacketFault::kUnknownTraffic;
  if (!is_possible(packet)) return PacketFault::kDamaged;
  return packet;
}

}  // namespace kestrel::wire
