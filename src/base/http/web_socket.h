// One POST and its reply, carried by a WebSocket. A browser gives a site only six plain connections in all.
#pragma once

#include <functional>

#include "base/http/transport.h"

namespace kestrel::http {

/// Its calls throw if the client has gone, is silent or breaks the protocol.
class WebSocket {
 public:
  /// Is told the size of what has come of a message, and throws to refuse it.
  using OnGrowth = std::function<void(std::size_t)>;

  static bool requested(const http::request_header<>& head);

  /// The stream outlives it.
  explicit WebSocket(Transport& stream);
  WebSocket(const WebSocket&) = delete;
  WebSocket& operator=(const WebSocket&) = delete;
  ~WebSocket();

  /// Completes the handshake. The first message is the request's content type, and the second its body.
  /// Any `proof` is sent before them, and is answered with the request's true query.
  asio::awaitable<HttpRequest> accept(http::request<http::string_body> upgrade, HttpRequest request,
                                      std::string proof, std::size_t max_body_bytes, OnGrowth on_growth);
  /// Waits for the client to answer with an empty message, so that old lines cannot queue up in a browser.
  asio::awaitable<void> send(std::string line);
  asio::awaitable<void> send_last(std::string line);

 private:
  asio::awaitable<std::string> receive(std::size_t most_bytes, const OnGrowth* on_growth = nullptr);

  struct Stream;
  std::unique_ptr<Stream> stream_;
};

}  // namespace kestrel::http
