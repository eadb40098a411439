// Frames on a local socket. Each has a length, a kind and a body, and may bring a descriptor.
#pragma once

#include <functional>

#include "base/os/forks.h"
#include "terminal/sharing/protocol.h"

namespace kestrel::sharing {

/// The other end has gone, or has been given up.
class Broken : public std::runtime_error {
 public:
  Broken() : std::runtime_error("the local connection is broken") {}
};

struct FrameHead {
  std::uint64_t bytes : 56;
  std::uint64_t kind : 8;
};

/// `room` spares a large body from being moved as it grows.
Bytes make_frame(auto kind, std::size_t room, const auto&... parts) {
  constexpr std::size_t kUsualBytes = 1024;
  Bytes frame;
  frame.reserve(room + kUsualBytes);
  frame.resize(sizeof(FrameHead));
  Writer out(frame);
  (put(out, parts), ...);
  const FrameHead head{frame.size() - sizeof(FrameHead), static_cast<std::uint8_t>(kind)};
  std::memcpy(frame.data(), &head, sizeof head);
  return frame;
}

/// Is told after each kHeartbeat for how long nothing has moved, and throws to give up.
using Patience = std::function<void(Duration idle)>;

/// For one thread at a time, but any may shut it. Its calls throw Broken.
class Connection {
 public:
  explicit Connection(os::Descriptor socket) : socket_(std::move(socket)) {}

  void send(ByteView frame, const Patience& patience, int passed = -1) const;
  /// Without `passed`, a descriptor that comes is never opened.
  FrameHead receive_head(const Patience& patience, os::Descriptor* passed = nullptr) const;
  [[nodiscard]] Bytes receive_body(FrameHead head, const Patience& patience) const;

  /// Whether a frame has begun to come, or the other end has gone. With no limit, it waits until then.
  bool await(std::optional<Duration> most) const;
  /// The user of the process at the other end, as the kernel knows it.
  [[nodiscard]] uid_t peer() const;
  void shut() const;

 private:
  void receive(std::span<std::uint8_t> into, const Patience& patience, os::Descriptor* passed) const;
  /// For a call that moved nothing, and gave this result.
  void wait_after(ssize_t result, short events, const Patience& patience) const;
  [[nodiscard]] bool poll_for(short events, std::optional<Duration> most) const;

  os::UninheritedDescriptor socket_;
};

}  // namespace kestrel::sharing
