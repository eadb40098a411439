#include "terminal/sharing/connection.h"

#include <poll.h>
#include <sys/socket.h>

namespace kestrel::sharing {
namespace {

/// A message of one piece, with room for one descriptor.
struct Envelope {
  Envelope(const std::uint8_t* data, std::size_t size, bool with_descriptor)
      : piece{const_cast<std::uint8_t*>(data), size} {
    if (!with_descriptor) return;
    message.msg_control = control.data();
    message.msg_controllen = CMSG_LEN(sizeof(int));
  }

  iovec piece;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &piece, .msg_iovlen = 1};
};

}  // namespace

void Connection::send(ByteView frame, const Patience& patience, int passed) const {
  while (!frame.empty()) {
    Envelope envelope(frame.data(), frame.size(), passed >= 0);
    if (cmsghdr* rights = CMSG_FIRSTHDR(&envelope.message)) {
      rights->cmsg_len = CMSG_LEN(sizeof passed);
      rights->cmsg_level = SOL_SOCKET;
      rights->cmsg_type = SCM_RIGHTS;
      std::memcpy(CMSG_DATA(rights), &passed, sizeof passed);
    }
    const ssize_t sent = sendmsg(socket_.get(), &envelope.message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent <= 0) {
      wait_after(sent, POLLOUT, patience);
      continue;
    }
    frame = frame.subspan(sent);
    passed = -1;
  }
}

FrameHead Connection::receive_head(const Patience& patience, os::Descriptor* passed) const {
  FrameHead head{};
  receive({reinterpret_cast<std::uint8_t*>(&head), sizeof head}, patience, passed);
  return head;
}

Bytes Connection::receive_body(FrameHead head, const Patience& patience) const {
  Bytes body(head.bytes);
  receive(body, patience, nullptr);
  return body;
}

void Connection::receive(std::span<std::uint8_t> into, const Patience& patience,
                         os::Descriptor* passed) const {
  while (!into.empty()) {
    Envelope envelope(into.data(), into.size(), passed != nullptr);
    const ssize_t got = recvmsg(socket_.get(), &envelope.message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    if (got <= 0) {
      wait_after(got, POLLIN, patience);
      continue;
    }
    into = into.subspan(got);
    const cmsghdr* rights = CMSG_FIRSTHDR(&envelope.message);
    if (rights == nullptr || rights->cmsg_type != SCM_RIGHTS) continue;
    int number = -1;
    std::memcpy(&number, CMSG_DATA(rights), sizeof number);
    *passed = os::Descriptor(number, "cannot take a descriptor");
  }
}

// Idleness is counted in polls, so the time for which this process is itself paused does not count.
void Connection::wait_after(ssize_t result, short events, const Patience& patience) const {
  if (result == 0 || (errno != EAGAIN && errno != EINTR)) throw Broken();
  for (Duration idle{}; !poll_for(events, kHeartbeat);) patience(idle += errno == EINTR ? 1ms : kHeartbeat);
}

bool Connection::poll_for(short events, std::optional<Duration> most) const {
  pollfd polled{.fd = socket_.get(), .events = events};
  errno = 0;
  return poll(&polled, 1, most ? static_cast<int>(*most / 1ms) : -1) > 0;
}

bool Connection::await(std::optional<Duration> most) const {
  while (!poll_for(POLLIN, most)) {
    if (most) return false;
  }
  return true;
}

uid_t Connection::peer() const {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  if (getsockopt(socket_.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0) throw Broken();
  return credentials.uid;
}

void Connection::shut() const { shutdown(socket_.get(), SHUT_RDWR); }

}  // namespace kestrel::sharing
