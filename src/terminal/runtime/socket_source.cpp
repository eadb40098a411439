#include "terminal/runtime/socket_source.h"

#include "terminal/runtime/translate.h"

namespace kestrel::runtime {

SocketSource::SocketSource(const std::vector<config::Line>& lines) {
  for (const config::Line& line : lines) {
    sockets_.emplace_back(
        os::ListenSettings{os::UdpAddress::parse(line.address.to_string()), line.interface});
  }
}

void SocketSource::drain(const PacketSink& sink) {
  std::uint8_t line = 0;
  for (os::UdpReceiver& socket : sockets_) {
    socket.drain([&](ByteView datagram, Instant arrival) { sink({datagram, to_boot_time(arrival), line}); });
    ++line;
  }
}

std::uint64_t SocketSource::overflows() const {
  std::uint64_t drops = 0;
  for (const os::UdpReceiver& socket : sockets_) drops += socket.counters().kernel_drops;
  return drops;
}

}  // namespace kestrel::runtime
