// An HTTP server. One thread does the I/O of all connections, and a request has another only while it is
// handled.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/config/address.h"
#include "base/http/http_message.h"

namespace kestrel::http {

/// In PEM. The certificate's file may go on with its chain.
struct TlsFiles {
  std::string certificate;
  std::string key;
};

/// What a server offers, and its limits.
struct Service {
  /// Runs on a worker thread and may block, but must heed the caller's stop token.
  std::function<Reply(HttpRequest, Caller&)> handle;
  /// Sees each request before its body is read, and throws to refuse it. It must not block.
  std::function<void(const HttpRequest&)> check_head;
  /// Makes the reply to what those two throw, and to the server's own refusals.
  std::function<Reply(const std::exception_ptr&)> reply_to_failure;
  Parameters reply_headers;
  /// If set, it gives more headers for the reply to a request, whatever that is. It must not block.
  std::function<Parameters(const HttpRequest&)> headers_for;
  /// If set, it gives the message with which the server proves itself to a WebSocket whose request asks for
  /// that, and otherwise nothing. It must not block.
  std::function<std::string(const HttpRequest&, const Caller&)> proof_for;
  std::optional<TlsFiles> tls;

  std::size_t max_connections = 0;
  /// If set, requests queue for a pool of this many threads. Otherwise none waits for another.
  std::optional<std::size_t> max_threads;
  /// For one request. All the bodies under way may take 16 times as much.
  std::size_t max_body_bytes = 0;
  /// Paths whose bodies may be larger, with their own limits. They share the same room.
  std::map<std::string, std::size_t> larger_bodies;
  /// How long a connection may take to send the head of its next request.
  Duration idle_timeout{};
  bool keeps_connections = true;  ///< Otherwise each closes after one reply.
};

class CannotListen : public InputError {
 public:
  using InputError::InputError;
};

/// Throws what a server that started now would throw, and keeps nothing.
void check_can_serve(const config::HostPort& address, const std::optional<TlsFiles>& tls);

/// Is told the address once it is taken, and before any request is answered.
using OnListening = std::function<void(const config::HostPort&)>;

class HttpServer {
 public:
  /// Starts serving. Port 0 takes any free port. Throws CannotListen if the address is in use.
  HttpServer(const config::HostPort& address, Service service, const OnListening& on_listening = {});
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
