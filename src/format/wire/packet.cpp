#include "format/wire/packet.h"

#include <isa-l/crc.h>

#include "base/record/limits.h"

namespace kestrel::wire {
namespace {

using Checksum = std::uint32_t;

Checksum checksum_of(ByteView datagram) {
  const ByteView covered = datagram.subspan(sizeof(Checksum));
  return ~crc32_iscsi(const_cast<std::uint8_t*>(covered.data()), static_cast<int>(covered.size()),
                      ~Checksum{0});
}

bool is_possible(const AirPacket& packet) {
  const std::size_t total = std::size_t{packet.data_packets} + packet.parity_packets;
  return channel_of(packet.block) <= Channel::kBulk && packet.data_packets > 0 && total <= kMaxBlockPackets &&
         packet.index < total;
}

}  // namespace

Bytes write_packet(const AirPacket& packet) {
  Bytes datagram;
  datagram.reserve(kPacketHeaderBytes + packet.shard.size());
  Writer out(datagram);
  out.fixed(Checksum{0});
  out.fixed(kAirFormat);
  out.fixed(packet.feed_tag);
  out.fixed(packet.block);
  out.fixed(packet.data_packets);
  out.fixed(packet.parity_packets);
  out.fixed(packet.index);
  out.raw(packet.shard);
  const Checksum checksum = checksum_of(datagram);
  std::memcpy(datagram.data(), &checksum, sizeof checksum);
  return datagram;
}

std::variant<AirPacket, PacketFault> read_packet(ByteView datagram) {
  if (datagram.size() <= sizeof(Checksum)) return PacketFault::kDamaged;
  Reader in(datagram);
  if (in.fixed<Checksum>() != checksum_of(datagram)) return PacketFault::kDamaged;
  if (in.fixed<std::uint8_t>() != kAirFormat) return PacketFault::kUnknownFormat;
  if (datagram.size() <= kPacketHeaderBytes || datagram.size() > kMaxPacketBytes)
    return PacketFault::kDamaged;
  const AirPacket packet{.feed_tag = in.fixed<std::uint32_t>(),
                         .block = in.fixed<BlockId>(),
                         .data_packets = in.fixed<std::uint8_t>(),
                         .parity_packets = in.fixed<std::uint8_t>(),
                         .index = in.fixed<std::uint8_t>(),
                         .shard = in.rest()};
  if (!is_possible(packet)) return PacketFault::kDamaged;
  return packet;
}

}  // namespace kestrel::wire
