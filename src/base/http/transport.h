// A client's TCP stream, with or without TLS.
#pragma once

#include <boost/container/small_vector.hpp>

#include "base/http/asio.h"
#include "base/http/http_server.h"

namespace kestrel::http {

/// A server's certificate and key, or the authority that a client trusts.
struct TlsIdentity;
/// Throws InputError.
std::shared_ptr<TlsIdentity> load_identity(const TlsFiles& files);

/// Reads and writes go through TLS once that has begun. Timeouts and closing are the TCP stream's.
class Transport : public boost::beast::tcp_stream {
 public:
  explicit Transport(Tcp::socket socket);
  ~Transport();

  /// Throws if the handshake fails. The identity outlives the stream.
  asio::awaitable<void> begin_tls(TlsIdentity* identity);
  /// The same as a client.
  void begin_tls_with(const std::string& host, TlsIdentity& authority,
                      std::function<void(boost::system::error_code)> then);

  template <class Buffers, class Token>
  auto async_read_some(const Buffers& buffers, Token&& token) {
    return start<asio::mutable_buffer, Token>(buffers, token);
  }
  template <class Buffers, class Token>
  auto async_write_some(const Buffers& buffers, Token&& token) {
    return start<asio::const_buffer, Token>(buffers, token);
  }

  /// How Beast ends a WebSocket.
  template <class Handler>
  friend void async_teardown(boost::beast::role_type /*role*/, Transport& transport, Handler&& handler) {
    transport.hang_up([held = std::make_shared<std::decay_t<Handler>>(std::forward<Handler>(handler))] {
      std::move (*held)(boost::system::error_code());
    });
  }

 private:
  using Outcome = void(boost::system::error_code, std::size_t);
  template <class Buffer>
  using BufferList = boost::container::small_vector<Buffer, 8>;

  /// Hides the types of the buffers and the handler, so that TLS is compiled once and not for each caller.
  template <class Buffer, class Token, class Buffers>
  auto start(const Buffers& buffers, Token& token) {
    const auto begin = [this](auto handler, const BufferList<Buffer>& list) {
      this->transfer(
          list, [held = std::make_shared<decltype(handler)>(std::move(handler))](
                    boost::system::error_code error, std::size_t bytes) { std::move (*held)(error, bytes); });
    };
    BufferList<Buffer> list;
    for (const Buffer buffer : boost::beast::buffers_range_ref(buffers)) list.push_back(buffer);
    return asio::async_initiate<Token, Outcome>(begin, token, std::move(list));
  }
  void transfer(const BufferList<asio::mutable_buffer>& into, std::function<Outcome> then);
  void transfer(const BufferList<asio::const_buffer>& from, std::function<Outcome> then);

  /// Sends its end, and closes at the client's or at the timeout. Beast's own way would wait for ever.
  void hang_up(std::function<void()> then);

  struct Tls;
  std::unique_ptr<Tls> tls_;
};

}  // namespace kestrel::http
