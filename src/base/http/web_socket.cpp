#include "base/http/web_socket.h"

#include <boost/beast/websocket.hpp>

#include "base/http/growing_body.h"
#include "base/http/http_target.h"

namespace kestrel::http {
namespace {

namespace websocket = boost::beast::websocket;

constexpr std::size_t kMaxShortMessageBytes = 1000;
constexpr std::size_t kMostBytesAtOnce = 65'536;

}  // namespace

struct WebSocket::Stream : websocket::stream<Transport&, /*deflateSupported=*/false> {
  using stream::stream;
};

bool WebSocket::requested(const http::request_header<>& head) { return websocket::is_upgrade(head); }

WebSocket::WebSocket(Transport& stream) : stream_(std::make_unique<Stream>(stream)) {
  stream_->auto_fragment(false);
}

WebSocket::~WebSocket() = default;

asio::awaitable<HttpRequest> WebSocket::accept(http::request<http::string_body> upgrade, HttpRequest request,
                                               std::string proof, std::size_t max_body_bytes,
                                               OnGrowth on_growth) {
  stream_->next_layer().expires_after(kBodyTimeout);
  co_await stream_->async_accept(upgrade, asio::use_awaitable);
  if (!proof.empty()) {
    co_await stream_->async_write(asio::buffer(proof), asio::use_awaitable);
    const std::string query = co_await receive(kMaxHeadBytes);
    request.query = parse_target("/?" + query).query;
  }
  request.method = "POST";
  std::string type = co_await receive(kMaxShortMessageBytes);
  request.headers["content-type"] = std::move(type);
  request.body = co_await receive(max_body_bytes, &on_growth);
  co_return request;
}

asio::awaitable<void> WebSocket::send(std::string line) {
  stream_->next_layer().expires_after(kWriteTimeout);
  co_await stream_->async_write(asio::buffer(line), asio::use_awaitable);
  co_await receive(kMaxShortMessageBytes);
}

asio::awaitable<void> WebSocket::send_last(std::string line) {
  co_await send(std::move(line));
  co_await stream_->async_close(websocket::close_code::normal, asio::use_awaitable);
}

asio::awaitable<std::string> WebSocket::receive(std::size_t most_bytes, const OnGrowth* on_growth) {
  GrowingBody message;
  stream_->read_message_max(most_bytes);
  do {
    std::string piece;
    auto buffer = asio::dynamic_buffer(piece);
    co_await stream_->async_read_some(buffer, kMostBytesAtOnce, asio::use_awaitable);
    message.append(piece);
    if (on_growth != nullptr) (*on_growth)(message.size());
  } while (!stream_->is_message_done());
  co_return message.whole();
}

}  // namespace kestrel::http
