#include "server/uplink/listening_thread.h"

#include <spdlog/spdlog.h>

#include "base/config/listen_settings.h"
#include "base/os/clock.h"

namespace kestrel::uplink {
namespace {

/// The air of this long fits the smallest usual socket buffer. It also bounds the delay for a report that
/// comes before its entry.
constexpr Duration kLongestNap = std::chrono::milliseconds(10);

}  // namespace

ListeningThread::ListeningThread(const config::Line& line, Monitor& monitor, AwaitedReport& awaited)
    : monitor_(monitor), awaited_(awaited), socket_(config::listen_settings(line), wire::is_for_second_port) {
  if (const auto& warning = socket_.buffer_warning()) spdlog::warn("{}", *warning);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void ListeningThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-monitor");
  std::optional<std::string> silence;
  while (!stop.stop_requested()) {
    if (monitor_.view().watermark.heard >= awaited_.version()) awaited_.wait(stop, kLongestNap);
    socket_.wait(std::chrono::milliseconds(50));
    const Instant woke = os::local_now();
    socket_.drain([&](ByteView datagram, Instant arrival) { monitor_.receive(datagram, arrival); });
    monitor_.advance(woke);
    awaited_.listened_until(woke);
    if (silence != socket_.silence_warning()) {
      silence = socket_.silence_warning();
      if (silence) spdlog::warn("the monitor: {}", *silence);
    }
  }
}

}  // namespace kestrel::uplink
