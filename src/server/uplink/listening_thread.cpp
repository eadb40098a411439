#include "server/uplink/listening_thread.h"

#include <spdlog/spdlog.h>

#include "base/config/listen_settings.h"
#include "base/os/clock.h"
#include "base/record/keys_channel.h"

namespace kestrel::uplink {
namespace {

/// The air of this long fits the smallest usual socket buffer. It also bounds the delay for a report that
/// comes before its entry.
constexpr Duration kLongestNap = std::chrono::milliseconds(10);
/// A round of many sockets costs far more than one packet does.
constexpr Duration kLeastRound = std::chrono::milliseconds(1);

}  // namespace

ListeningThread::ListeningThread(const config::Line& line, Monitors& monitors, UplinkWatch& uplinks,
                                 AwaitedReport& awaited)
    : line_(line), monitors_(monitors), uplinks_(uplinks), awaited_(awaited) {
  join_channels();
  if (const auto& warning = sockets_.front().buffer_warning()) spdlog::warn("{}", *warning);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void ListeningThread::join_channels() {
  const auto join = [&](ChannelIndex channel) {
    sockets_.emplace_back(config::listen_settings(config::channel_line(line_, channel)),
                          wire::is_for_second_port);
    std::ranges::copy(sockets_.back().descriptors(), std::back_inserter(descriptors_));
  };
  const bool has_groups = config::is_multicast(line_.address.host);
  const std::size_t wanted = has_groups ? monitors_.channels().size() : 1;
  for (; joined_ < wanted; ++joined_) join(joined_);
  // Whatever this server takes the feed to be, a successor may have its keys there.
  if (!has_groups || keys_socket_) return;
  join(kKeysChannel);
  keys_socket_ = sockets_.size() - 1;
}

void ListeningThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-monitor");
  std::optional<std::string> warned;
  while (!stop.stop_requested()) {
    std::optional<std::string> warning;
    try {
      join_channels();
    } catch (const std::runtime_error& error) {
      warning = error.what();
    }
    if (monitors_.view().heard_on_all >= awaited_.version()) awaited_.wait(stop, kLongestNap);
    os::wait_for_any(descriptors_, std::chrono::milliseconds(50));
    const Instant woke = os::local_now();
    std::uint64_t dropped = 0;
    for (os::LineReceiver& socket : sockets_) {
      const bool is_for_keys = keys_socket_ && &socket == &sockets_[*keys_socket_];
      socket.drain([&](ByteView datagram, Instant arrival) {
        if (is_for_keys && wire::channel_of(datagram) != kKeysChannel)
          return;  // The group may be another feed's.
        uplinks_.receive(datagram, arrival);
        monitors_.receive(datagram, arrival);
      });
      dropped += socket.counters().kernel_drops;
      if (!warning && !is_for_keys) warning = socket.silence_warning();
    }
    if (!warning && monitors_.lacks_seals(woke))
      warning = "encrypted air comes without its keys, so it does not count. Check the way from " +
                config::channel_line(line_, kKeysChannel).address.to_string();
    uplinks_.advance(dropped, woke);
    monitors_.advance(woke);
    awaited_.listened_until(woke);
    if (std::exchange(warned, warning) != warning && warning) spdlog::warn("the monitor: {}", *warning);
    if (joined_ > 1) os::sleep_until(woke + kLeastRound);
  }
}

}  // namespace kestrel::uplink
