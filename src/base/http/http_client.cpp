#include "base/http/http_client.h"

#include "base/http/http_target.h"
#include "base/http/transport.h"
#include "base/os/socket_owner.h"

namespace kestrel::http {
namespace {

using boost::system::error_code;

/// A connection whose steps block. Beast has timeouts only for asynchronous ones, so it runs those.
class BlockingStream {
 public:
  explicit BlockingStream(Patience patience) : patience_(std::move(patience)) {
    buffer_.reserve(kMaxHeadBytes);
  }

  bool connect(const Server& server) {
    if (!finish([&](auto done) { stream_.async_connect(resolve(io_, server.address), done); })) return false;
    stream_.socket().set_option(Tcp::no_delay(true));
    if (server.check_user && !tell_user(server.check_user)) return false;
    return !server.authority ||
           finish([&](auto done) { stream_.begin_tls_with(server.address.host, *server.authority, done); });
  }
  bool write(http::request<http::string_body>& request) {
    return finish([&](auto done) { http::async_write(stream_, request, done); });
  }
  bool read_some(http::response_parser<http::string_body>& parser) {
    return finish([&](auto done) { http::async_read_some(stream_, buffer_, parser, done); });
  }

 private:
  /// False if the server has gone. A kernel that names no socket's owner leaves nothing to tell.
  bool tell_user(const std::function<void(uid_t)>& check) {
    error_code gone;
    const Tcp::endpoint remote = stream_.socket().remote_endpoint(gone);
    if (gone || !remote.address().is_v4()) return false;
    sockaddr_in client{};
    sockaddr_in server{};
    std::memcpy(&client, stream_.socket().local_endpoint().data(), sizeof client);
    std::memcpy(&server, remote.data(), sizeof server);
    const std::optional<uid_t> user = os::server_owner(client, server);
    if (user) check(*user);
    return user || !os::socket_owner(client, server);
  }

  bool finish(const auto& start) {
    error_code outcome;
    stream_.expires_after(patience_());
    start([&](const error_code& error, auto...) { outcome = error; });
    io_.restart();
    io_.run();
    return !outcome;
  }

  Patience patience_;
  asio::io_context io_;
  Transport stream_{Tcp::socket(io_)};
  boost::beast::flat_buffer buffer_;
};

http::request<http::string_body> message_of(HttpRequest request, const config::HostPort& server) {
  http::request<http::string_body> message;
  message.method_string(request.method);
  message.target(target_of(request));
  message.set(http::field::host, server.to_string());
  for (const auto& [name, value] : request.headers) message.set(name, value);
  message.keep_alive(false);
  message.body() = std::move(request.body);
  message.prepare_payload();
  return message;
}

}  // namespace

bool fetch_lines(const Server& server, HttpRequest request, const Patience& patience,
                 const std::function<bool(const std::string&)>& take) {
  BlockingStream stream(patience);
  http::request<http::string_body> message = message_of(std::move(request), server.address);
  if (!stream.connect(server) || !stream.write(message)) return false;

  http::response_parser<http::string_body> parser;
  parser.body_limit(server.most_reply_bytes);
  std::string& untaken = parser.get().body();
  while (!parser.is_done()) {
    std::size_t searched = untaken.size();
    if (!stream.read_some(parser)) return false;
    std::size_t start = 0;
    for (std::size_t end = 0; (end = untaken.find('\n', searched)) != std::string::npos;
         start = searched = end + 1) {
      if (!take(untaken.substr(start, end - start))) return false;
    }
    untaken.erase(0, start);
  }
  return untaken.empty() || take(untaken);
}

}  // namespace kestrel::http
