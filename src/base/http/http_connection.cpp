#include "base/http/http_connection.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "base/http/growing_body.h"
#include "base/http/http_target.h"

namespace kestrel::http {
namespace {

using boost::system::error_code;

constexpr std::size_t kLargestBodiesAtOnce = 16;
constexpr auto kHandshakeTimeout = std::chrono::seconds(10);
constexpr auto kHangUpInterval = std::chrono::milliseconds(100);
constexpr std::size_t kMostIdleWorkers = 8;
/// A refused connection lingers so that its client can read why, but a crowd must not take every descriptor.
constexpr std::size_t kMostRefused = 32;
constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";

auto with_error() { return asio::as_tuple(asio::use_awaitable); }

HttpRequest without_body(const http::request_header<>& head) {
  HttpRequest request = parse_target(head.target());
  request.method = head.method_string();
  for (const auto& field : head)
    request.headers.emplace(boost::to_lower_copy(std::string(field.name_string())), field.value());
  return request;
}

asio::awaitable<Reply> run(const Service* service, HttpRequest request, Caller* caller) {
  co_return service->handle(std::move(request), *caller);
}

}  // namespace

void HttpConnection::start(Tcp::socket socket, ListenerState& server) {
  const auto connection = std::make_shared<HttpConnection>(std::move(socket), server);
  // A failure to write ends serve(), and there is nobody left to tell.
  asio::co_spawn(connection->stream_.get_executor(), connection->serve(),
                 [connection](const std::exception_ptr&) {});
}

HttpConnection::HttpConnection(Tcp::socket socket, ListenerState& server)
    : server_(server),
      admitted_(server.connections.size() - server.refused.size() < server.service.max_connections),
      stream_(std::move(socket)),
      hang_up_timer_(stream_.get_executor()) {
  socklen_t size = sizeof client_end_;
  getpeername(stream_.socket().native_handle(), reinterpret_cast<sockaddr*>(&client_end_), &size);
  size = sizeof server_end_;
  getsockname(stream_.socket().native_handle(), reinterpret_cast<sockaddr*>(&server_end_), &size);
  server_.connections.insert(this);
  if (admitted_) return;
  server_.refused.push_back(this);
  if (server_.refused.size() > kMostRefused)
    server_.refused[server_.refused.size() - 1 - kMostRefused]->stop();
}

HttpConnection::~HttpConnection() {
  server_.body_bytes -= body_bytes_;
  server_.connections.erase(this);
  std::erase(server_.refused, this);
}

void HttpConnection::stop() {
  stop_.request_stop();
  stopping_ = true;
  if (!answering_) stream_.close();
}

asio::awaitable<void> HttpConnection::serve() {
  stream_.socket().set_option(Tcp::no_delay(true));
  if (server_.identity) {
    stream_.expires_after(kHandshakeTimeout);
    co_await stream_.begin_tls(server_.identity.get());
  }
  do {
    own_headers_.clear();
    serializer_.reset();
    response_ = {};
    head_only_ = false;
    allowed_pause_ = Duration{};
    // After a request that was not read whole, its body must not be taken for the next request.
    response_.keep_alive(false);
    Reply reply;
    try {
      std::optional<HttpRequest> request = co_await read_request();
      if (!request) co_return;
      answering_ = true;
      watch_for_hang_up();
      reply = co_await handle(std::move(*request));
    } catch (const std::exception&) {
      reply = service_.reply_to_failure(std::current_exception());
    }
    co_await write_reply(std::move(reply));
    set_aside(0);
    answering_ = false;
    if (stop_.stop_requested()) co_return;
  } while (response_.keep_alive());
  co_await linger();
}

asio::awaitable<std::optional<HttpRequest>> HttpConnection::read_request() {
  if (!admitted_)
    throw HttpRefusal(429, fmt::format("{} connections are open already", service_.max_connections));
  Parser parser;
  parser.header_limit(kMaxHeadBytes);
  parser.body_limit(UINT64_MAX);  // The limit depends on the path.
  stream_.expires_after(service_.idle_timeout);
  const error_code error =
      std::get<0>(co_await http::async_read_header(stream_, buffer_, parser, with_error()));
  refuse_if_malformed(error);
  if (error) co_return std::nullopt;
  HttpRequest request = without_body(parser.get());
  head_only_ = request.method == "HEAD";
  if (service_.headers_for) own_headers_ = service_.headers_for(request);
  const auto larger = service_.larger_bodies.find(request.path);
  body_limit_ = larger == service_.larger_bodies.end() ? service_.max_body_bytes : larger->second;
  if (parser.content_length().value_or(0) > body_limit_) refuse_if_malformed(http::error::body_limit);
  parser.body_limit(body_limit_);
  service_.check_head(request);

  if (service_.max_body_bytes > 0 && WebSocket::requested(parser.get())) {
    const WebSocket::OnGrowth on_growth = std::bind_front(&HttpConnection::set_aside, this);
    std::string proof = service_.proof_for ? service_.proof_for(request, *this) : "";
    request = co_await web_socket_.emplace(stream_).accept(parser.release(), std::move(request),
                                                           std::move(proof), body_limit_, on_growth);
  } else {
    const bool whole = co_await read_body(&parser);
    if (!whole) co_return std::nullopt;
    request.body = std::move(parser.get().body());
    response_.version(parser.get().version());
    response_.keep_alive(parser.keep_alive() && service_.keeps_connections);
  }
  set_aside(request.body.size());
  co_return request;
}

asio::awaitable<bool> HttpConnection::read_body(Parser* parser) {
  set_aside(parser->content_length().value_or(0));
  // Beast reads no more at once than there is room for.
  buffer_.reserve(parser->chunked() ? kMaxHeadBytes : std::min(body_bytes_, kMaxHeadBytes));
  stream_.expires_after(kBodyTimeout);
  if (boost::beast::iequals(parser->get()[http::field::expect], "100-continue"))
    co_await asio::async_write(stream_, asio::buffer(kContinue), asio::use_awaitable);
  // An eager parser would go on reading, uncounted, for as long as each read ends with a chunk.
  parser->eager(false);
  error_code error;
  GrowingBody chunks;
  while (!error && !parser->is_done()) {
    error = std::get<0>(co_await http::async_read_some(stream_, buffer_, *parser, with_error()));
    if (!parser->chunked()) continue;
    // A body that states no length counts as it comes.
    chunks.append(std::exchange(parser->get().body(), {}));
    set_aside(chunks.size());
  }
  refuse_if_malformed(error);
  if (!error && parser->chunked()) parser->get().body() = chunks.whole();
  buffer_.shrink_to_fit();
  co_return !error;
}

void HttpConnection::refuse_if_malformed(const error_code& error) const {
  if (error == http::error::body_limit)
    throw HttpRefusal(413, fmt::format("a request's body takes at most {} bytes", body_limit_));
  if (error == http::error::header_limit || error == http::error::buffer_overflow) {
    throw HttpRefusal(
        414,
        fmt::format("a URL and its headers take at most {} bytes. POST a long list of keys", kMaxHeadBytes));
  }
  if (error != http::error::end_of_stream &&
      error.category() == make_error_code(http::error::bad_target).category())
    throw InputError("the request is malformed: " + error.message());
}

void HttpConnection::set_aside(std::size_t body_bytes) {
  server_.body_bytes -= std::exchange(body_bytes_, 0);
  if (server_.body_bytes + body_bytes > kLargestBodiesAtOnce * service_.max_body_bytes)
    throw HttpRefusal(429, "too many large requests are under way already");
  body_bytes_ = body_bytes;
  server_.body_bytes += body_bytes;
}

asio::awaitable<Reply> HttpConnection::handle(HttpRequest request) {
  if (server_.fixed_pool)
    co_return co_await asio::co_spawn(*server_.fixed_pool, run(&service_, std::move(request), this),
                                      asio::use_awaitable);
  auto& idle = server_.idle_workers;
  if (idle.empty()) idle.push_back(std::make_unique<asio::thread_pool>(1));
  std::unique_ptr<asio::thread_pool> worker = std::move(idle.back());
  idle.pop_back();
  auto [failure, reply] =
      co_await asio::co_spawn(*worker, run(&service_, std::move(request), this), with_error());
  if (idle.size() < kMostIdleWorkers) idle.push_back(std::move(worker));
  if (failure) std::rethrow_exception(failure);
  co_return std::move(reply);
}

/// Waiting for the socket to be readable would not do: a client may send its next request and then go.
void HttpConnection::watch_for_hang_up() {
  hang_up_timer_.expires_after(kHangUpInterval);
  hang_up_timer_.async_wait([weak = weak_from_this()](const error_code& error) {
    const std::shared_ptr<HttpConnection> self = weak.lock();
    if (error || !self || !self->answering_) return;
    pollfd socket{.fd = self->stream_.socket().native_handle(), .events = POLLRDHUP};
    if (poll(&socket, 1, 0) > 0) self->stop_.request_stop();
    self->close_if_unread();
    self->watch_for_hang_up();
  });
}

/// A write's own time says little: a socket is writable again only once a third of its megabytes have gone.
void HttpConnection::close_if_unread() {
  int queued = 0;
  ioctl(stream_.socket().native_handle(), SIOCOUTQ, &queued);
  const auto now = std::chrono::steady_clock::now();
  const bool taken = std::exchange(queued_bytes_, queued) != queued;
  if ((taken && !stopping_) || !writing_) last_taken_ = now;
  const Duration silence = now - last_taken_;
  if (silence > kWriteTimeout && (stopping_ || silence > allowed_pause_.load())) stream_.close();
}

void HttpConnection::begin_reply(int status, const char* type) {
  response_.result(static_cast<unsigned>(status));
  response_.set(http::field::content_type, type);
  for (const auto& [name, value] : service_.reply_headers) response_.set(name, value);
  for (const auto& [name, value] : own_headers_) response_.set(name, value);
  serializer_.emplace(response_);
}

asio::awaitable<void> HttpConnection::write_reply(Reply reply) {
  if (web_socket_) co_return co_await web_socket_->send_last(std::move(reply.body));
  if (serializer_) {
    reply.body += '\n';
  } else {
    response_.content_length(reply.body.size());
    begin_reply(reply.status, reply.type);
    if (head_only_) reply.body.clear();
  }
  co_await write_body(std::move(reply.body), false);
}

void HttpConnection::send_line(std::string line) {
  asio::co_spawn(stream_.get_executor(), write_line(std::move(line)), asio::use_future).get();
}

asio::awaitable<void> HttpConnection::write_line(std::string line) {
  if (web_socket_) co_return co_await web_socket_->send(std::move(line));
  line += '\n';
  if (!serializer_) {
    const bool has_chunks = response_.version() > 10;  // Otherwise only closing can end the stream.
    response_.chunked(has_chunks);
    response_.keep_alive(has_chunks && response_.keep_alive());
    begin_reply(200, "application/x-ndjson");
  }
  co_await write_body(std::move(line), true);
}

asio::awaitable<void> HttpConnection::write_body(std::string text, bool more) {
  auto& serializer = serializer_.value();
  response_.body() = {.data = text.data(), .size = text.size(), .more = more};
  while (!serializer.is_done()) {
    if (!stream_.socket().is_open()) throw std::runtime_error("the connection is closed");
    answering_ ? stream_.expires_never() : stream_.expires_after(kWriteTimeout);
    if (!stopping_) last_taken_ = std::chrono::steady_clock::now();
    writing_ = true;
    const error_code error = std::get<0>(co_await http::async_write_some(stream_, serializer, with_error()));
    writing_ = false;
    if (error == http::error::need_buffer) break;
    if (error) stream_.close();
  }
}

/// Closing with a part of a request unread would reset the connection, and the reply could be lost.
asio::awaitable<void> HttpConnection::linger() {
  stream_.socket().shutdown(Tcp::socket::shutdown_send);
  stream_.expires_after(kWriteTimeout);
  buffer_.clear();
  for (;;) co_await stream_.async_read_some(buffer_.prepare(kMaxHeadBytes / 4), asio::use_awaitable);
}

}  // namespace kestrel::http
