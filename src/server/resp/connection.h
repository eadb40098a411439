// Moves one session's bytes over a socket.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <shared_mutex>

#include "server/resp/listener_state.h"

namespace kestrel::resp {

/// Lets the feed's threads wake connections only while the threads that serve them exist.
struct WakeGate {
  std::shared_mutex mutex;
  bool open = true;
};

/// Serves the socket on its executor, which has one thread, and then lowers the listener's count of
/// connections. `tls` is null for plain TCP.
void serve_connection(boost::asio::ip::tcp::socket socket, Acceptance acceptance,
                      boost::asio::ssl::context* tls, ListenerState& shared,
                      const std::shared_ptr<WakeGate>& gate);

}  // namespace kestrel::resp
