#include "terminal/runtime/socket_source.h"

#include "base/config/listen_settings.h"
#include "format/wire/packet.h"
#include "terminal/runtime/translate.h"

namespace kestrel::runtime {

SocketSource::SocketSource(const std::vector<config::Line>& lines, SilenceWarnings& silence)
    : silence_(silence) {
  for (const config::Line& line : lines)
    sockets_.emplace_back(config::listen_settings(line), wire::is_for_second_port);
}

void SocketSource::drain_until(const PacketSink& sink, const std::function<bool()>& stop) {
  // One line must not run ahead of another that would fill its holes.
  if (sockets_.size() > 1) return drain(sink);
  drain_each([&](os::LineReceiver& line, const auto& handler) { line.drain_until(handler, stop); }, sink);
}

void SocketSource::drain_reports(const PacketSink& sink) {
  bool brought_pages = false;
  drain_each(&os::LineReceiver::drain_reports, [&](const Packet& packet) {
    brought_pages = brought_pages || !wire::is_report_packet(packet.bytes);
    sink(packet);
  });
  // A line that has them on one port must not run ahead either.
  if (brought_pages && sockets_.size() > 1) drain(sink);
}

void SocketSource::drain_each(
    const std::function<void(os::LineReceiver&, const os::UdpReceiver::Handler&)>& how,
    const PacketSink& sink) {
  std::uint8_t line = 0;
  std::vector<std::string> warnings;
  for (os::LineReceiver& socket : sockets_) {
    how(socket, [&](ByteView datagram, Instant arrival) {
      const Packet packet{datagram, to_boot_time(arrival), line};
      sockets_.size() > 1 ? aligner_.take(packet, sink) : sink(packet);
    });
    if (const auto warning = socket.silence_warning()) warnings.push_back(*warning);
    ++line;
  }
  aligner_.release(sink);
  silence_.set(std::move(warnings));
}

std::uint64_t SocketSource::overflows() const {
  std::uint64_t drops = 0;
  for (const os::LineReceiver& socket : sockets_) drops += socket.counters().kernel_drops;
  return drops;
}

}  // namespace kestrel::runtime
