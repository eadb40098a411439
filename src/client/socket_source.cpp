#include "client/socket_source.h"

#include "client/translate.h"

namespace kestrel::client {

SocketSource::SocketSource(const std::vector<Line>& lines) {
  for (const Line& line : lines) {
    sockets_.emplace_back(ListenSettings{UdpAddress::parse(line.address.to_string()), line.interface});
  }
}

void SocketSource::drain(const PacketSink& sink) {
  std::uint8_t line = 0;
  for (UdpReceiver& socket : sockets_) {
    socket.drain([&](ByteView datagram, Instant arrival) { sink({datagram, to_boot_time(arrival), line}); });
    ++line;
  }
}

std::uint64_t SocketSource::overflows() const {
  std::uint64_t drops = 0;
  for (const UdpReceiver& socket : sockets_) drops += socket.counters().kernel_drops;
  return drops;
}

}  // namespace kestrel::client
