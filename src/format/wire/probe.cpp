#include "format/wire/probe.h"

#include "format/wire/checksum.h"

namespace kestrel::wire {

std::uint32_t uplink_id(FeedId feed, std::string_view server) {
  Bytes both;
  Writer out(both);
  out.fixed(feed);
  out.text(server);
  return checksum_of(both) | 0x80U;  // So its first byte names no flow, and it goes to the first port.
}

Bytes write_probe(const Probe& probe) {
  Bytes rest{kAirFormat, kProbeChannel};
  Writer(rest).fixed(probe.uplink);
  Writer(rest).fixed(probe.slot);
  Writer(rest).fixed(probe.number);
  Bytes datagram;
  Writer(datagram).fixed(checksum_of(rest));
  Writer(datagram).raw(rest);
  return datagram;
}

std::optional<Probe> read_probe(ByteView datagram) {
  if (datagram.size() != kProbeBytes || channel_of(datagram) != kProbeChannel) return std::nullopt;
  if (Reader(datagram).fixed<Checksum>() != checksum_of(datagram.subspan(sizeof(Checksum))))
    return std::nullopt;
  Reader in(datagram.subspan(kChannelOffset + 1));
  return Probe{in.fixed<std::uint32_t>(), in.fixed<std::uint32_t>(), in.fixed<std::uint16_t>()};
}

}  // namespace kestrel::wire
