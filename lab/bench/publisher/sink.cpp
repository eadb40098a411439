#include "lab/bench/publisher/sink.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <charconv>
#include <optional>

namespace kestrel::lab::publisher {
namespace {

bool becomes_readable(const os::Descriptor& socket) {
  pollfd ready{socket.get(), POLLIN};
  return poll(&ready, 1, 50) > 0;
}

/// Removes a whole command from the front of `text` and gives its name, or else gives nothing.
std::optional<std::string_view> take_command(std::string_view& text) {
  std::size_t at = 0;
  const auto take_count = [&](std::size_t& count) {
    if (at >= text.size()) return false;
    at = std::from_chars(text.data() + at + 1, text.data() + text.size(), count).ptr - text.data() + 2;
    return at <= text.size();
  };
  std::string_view name;
  std::size_t words = 0;
  if (!take_count(words)) return std::nullopt;
  for (std::size_t word = 0, bytes = 0; word < words; ++word, at += bytes + 2) {
    if (!take_count(bytes)) return std::nullopt;
    if (word == 0) name = text.substr(at, bytes);
  }
  if (at > text.size()) return std::nullopt;
  text.remove_prefix(at);
  return name;
}

}  // namespace

Sink::Sink() : listener_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot open a socket") {
  sockaddr_in bound = address_.to_socket_address();
  socklen_t size = sizeof bound;
  auto* name = reinterpret_cast<sockaddr*>(&bound);
  os::set_option(listener_, IPPROTO_TCP, TCP_NODELAY, 1, "delay");
  if (bind(listener_.get(), name, size) != 0 || listen(listener_.get(), SOMAXCONN) != 0 ||
      getsockname(listener_.get(), name, &size) != 0)
    os::throw_errno("cannot listen");
  address_.port = ntohs(bound.sin_port);
  thread_ = std::jthread([this](const std::stop_token& stop) {
    std::vector<std::jthread> connections;
    while (!stop.stop_requested()) {
      if (!becomes_readable(listener_)) continue;
      os::Descriptor accepted(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC), "cannot accept");
      connections.emplace_back([this, stop, socket = std::move(accepted)] { serve(socket, stop); });
    }
  });
}

void Sink::serve(const os::Descriptor& socket, const std::stop_token& stop) {
  std::string chunk(std::size_t{256} * 1024, '\0');
  std::string input;
  std::size_t queued = 0;  // With KESTREL.BATCH.
  while (!stop.stop_requested()) {
    if (!becomes_readable(socket)) continue;
    const ssize_t count = recv(socket.get(), chunk.data(), chunk.size(), 0);
    if (count <= 0) return;
    std::string_view rest = input.append(chunk, 0, count);
    std::string replies;
    while (const auto name = take_command(rest)) {
      if (name == "KESTREL.OPEN") {
        replies += "$4\r\nsink\r\n";
      } else if (name == "MULTI") {
        replies += "+OK\r\n";
      } else if (name != "EXEC") {
        replies += "+QUEUED\r\n";
        ++queued;
      } else {
        replies += fmt::format("*{}\r\n*2\r\n:1\r\n:{}\r\n", queued, updates_ += queued - 1);
        while (--queued > 0) replies += ":0\r\n";
      }
    }
    input.erase(0, input.size() - rest.size());
    if (send(socket.get(), replies.data(), replies.size(), MSG_NOSIGNAL) != std::ssize(replies)) return;
  }
}

}  // namespace kestrel::lab::publisher
