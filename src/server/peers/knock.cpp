#include "server/peers/knock.h"

#include <poll.h>

#include "base/os/udp_address.h"

namespace kestrel::peers {

Knock::Knock(const config::HostPort& address) {
  try {
    const sockaddr_in to = os::UdpAddress::parse(address.to_string()).to_socket_address();
    os::Descriptor opened(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot knock");
    if (connect(opened.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0 || errno == EINPROGRESS)
      socket_ = std::move(opened);
  } catch (const std::runtime_error&) {
    // With no address or no socket there is no sign of life, and the heartbeats' own warnings say why.
    return;
  }
}

bool Knock::is_answered() const {
  pollfd state{.fd = socket_.get(), .events = POLLOUT | POLLRDHUP};
  return poll(&state, 1, 0) == 1 && state.revents == POLLOUT;
}

}  // namespace kestrel::peers
