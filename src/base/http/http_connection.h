// One client's connection: it reads each request, has it handled on a worker thread, and writes the reply.
#pragma once

#include <atomic>
#include <deque>
#include <set>

#include "base/http/http_server.h"
#include "base/http/web_socket.h"
#include "base/os/socket_owner.h"

namespace kestrel::http {

class HttpConnection;

/// What a server's connections share. Only the I/O thread changes it.
struct ListenerState {
  Service service;
  std::set<HttpConnection*> connections;
  std::deque<HttpConnection*> refused;  ///< Those over the limit, oldest first, which wait to be told so.
  std::vector<std::unique_ptr<asio::thread_pool>> idle_workers;  ///< One thread each.
  std::optional<asio::thread_pool> fixed_pool;  ///< Replaces those, if the service limits its threads.
  std::size_t body_bytes = 0;                   ///< Set aside for the requests under way.
  std::shared_ptr<TlsIdentity> identity;
};

class HttpConnection final : public Caller, public std::enable_shared_from_this<HttpConnection> {
 public:
  /// The connection lives until it closes. `server` outlives it.
  static void start(Tcp::socket socket, ListenerState& server);

  HttpConnection(Tcp::socket socket, ListenerState& server);
  HttpConnection(const HttpConnection&) = delete;
  HttpConnection& operator=(const HttpConnection&) = delete;
  ~HttpConnection() override;

  /// Cancels the request under way, and closes after its reply, or once that has taken kWriteTimeout.
  void stop();

  // These three are for the worker thread.
  [[nodiscard]] std::stop_token stop_token() const override { return stop_.get_token(); }
  void send_line(std::string line) override;
  void allow_pause(Duration pause) override { allowed_pause_ = pause; }
  [[nodiscard]] std::optional<uid_t> user() const override {
    return os::socket_owner(client_end_, server_end_);
  }

 private:
  using Parser = http::request_parser<http::string_body>;

  asio::awaitable<void> serve();
  /// Gives nothing if the client has gone or fallen silent. Throws InputError.
  asio::awaitable<std::optional<HttpRequest>> read_request();
  /// Whether it came whole.
  asio::awaitable<bool> read_body(Parser* parser);
  /// Returns if the error means only that the client has gone.
  void refuse_if_malformed(const boost::system::error_code& error) const;
  void set_aside(std::size_t body_bytes);
  asio::awaitable<Reply> handle(HttpRequest request);
  void watch_for_hang_up();
  void close_if_unread();

  void begin_reply(int status, const char* type);
  asio::awaitable<void> write_reply(Reply reply);
  asio::awaitable<void> write_line(std::string line);
  asio::awaitable<void> write_body(std::string text, bool more);
  asio::awaitable<void> linger();

  ListenerState& server_;
  const Service& service_ = server_.service;
  bool admitted_;
  Transport stream_;
  boost::beast::flat_buffer buffer_{kMaxHeadBytes};
  asio::steady_timer hang_up_timer_;
  std::stop_source stop_;
  std::size_t body_bytes_ = 0;
  std::size_t body_limit_ = 0;  ///< Of the request that is being read.
  bool answering_ = false;      ///< From a whole request until the end of its reply.
  bool writing_ = false;
  bool stopping_ = false;
  int queued_bytes_ = 0;  ///< In the socket, when it was last looked at.
  std::chrono::steady_clock::time_point last_taken_;
  std::atomic<Duration> allowed_pause_{};
  Parameters own_headers_;  ///< For the reply to the request under way.
  bool head_only_ = false;  ///< The method is HEAD, so the reply has no body.
  http::response<http::buffer_body> response_;
  std::optional<http::response_serializer<http::buffer_body>> serializer_;  ///< Once the reply has begun.
  std::optional<WebSocket> web_socket_;  ///< If the client has asked for one. It then carries the reply.
  sockaddr_in client_end_{};
  sockaddr_in server_end_{};
};

}  // namespace kestrel::http
