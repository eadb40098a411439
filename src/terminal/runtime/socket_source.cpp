#include "terminal/runtime/socket_source.h"

#include "base/config/listen_settings.h"
#include "format/wire/packet.h"
#include "terminal/runtime/translate.h"

namespace kestrel::runtime {

SocketSource::SocketSource(const std::vector<config::Line>& lines, SilenceWarnings& silence)
    : silence_(silence) {
  for (const config::Line& line : lines)
    sockets_.emplace_back(config::listen_settings(line), wire::is_on_report_channel);
}

void SocketSource::drain_each(decltype(&os::LineReceiver::drain) how, const PacketSink& sink) {
  std::uint8_t line = 0;
  std::vector<std::string> warnings;
  for (os::LineReceiver& socket : sockets_) {
    (socket.*how)([&](ByteView datagram, Instant arrival) { sink({datagram, to_boot_time(arrival), line}); });
    if (const auto warning = socket.silence_warning()) warnings.push_back(*warning);
    ++line;
  }
  silence_.set(std::move(warnings));
}

std::uint64_t SocketSource::overflows() const {
  std::uint64_t drops = 0;
  for (const os::LineReceiver& socket : sockets_) drops += socket.counters().kernel_drops;
  return drops;
}

}  // namespace kestrel::runtime
