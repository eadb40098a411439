// An HTTP server. One thread does the I/O of all connections, and a request has another only while it is
// handled.
#pragma once

#include <functional>
#include <memory>

#include "base/config/address.h"
#include "terminal/http/http_message.h"

namespace kestrel::http {

/// May block, but must heed the caller's stop token. What it throws becomes the reply.
using Handler = std::function<Reply(HttpRequest, Caller&)>;
/// Is told the address once it is taken, and before any request is answered.
using OnListening = std::function<void(const config::HostPort&)>;

class HttpServer {
 public:
  /// Starts serving. Port 0 takes any free port. Throws InputError if the address is in use.
  HttpServer(const config::HostPort& address, Handler handler, const OnListening& on_listening = {});
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  /// Stops the handlers that are running, and waits for them.
  ~HttpServer();

  [[nodiscard]] config::HostPort address() const;

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace kestrel::http
