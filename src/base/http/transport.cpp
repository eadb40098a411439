#include "base/http/transport.h"

#include <fmt/format.h>

#include <boost/asio/ssl.hpp>

#include "base/http/http_client.h"

namespace kestrel::http {

struct TlsIdentity {
  asio::ssl::context context{asio::ssl::context::tls};
};

struct Transport::Tls : asio::ssl::stream<boost::beast::tcp_stream&> {
  using stream::stream;
};

std::shared_ptr<TlsIdentity> load_identity(const TlsFiles& files) try {
  auto identity = std::make_shared<TlsIdentity>();
  SSL_CTX* context = identity->context.native_handle();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  identity->context.use_certificate_chain_file(files.certificate);
  identity->context.use_private_key_file(files.key, asio::ssl::context::pem);
  if (SSL_CTX_check_private_key(context) != 1) throw std::runtime_error("they do not belong together");
  return identity;
} catch (const std::runtime_error& error) {
  throw InputError(fmt::format("cannot use the certificate {} with the key {}: {}", files.certificate,
                               files.key, error.what()));
}

std::shared_ptr<TlsIdentity> load_authority(const std::string& file) try {
  auto authority = std::make_shared<TlsIdentity>();
  SSL_CTX_set_min_proto_version(authority->context.native_handle(), TLS1_2_VERSION);
  authority->context.load_verify_file(file);
  authority->context.set_verify_mode(asio::ssl::verify_peer);
  return authority;
} catch (const std::runtime_error& error) {
  throw InputError(fmt::format("cannot use the authority {}: {}", file, error.what()));
}

Transport::Transport(Tcp::socket socket) : boost::beast::tcp_stream(std::move(socket)) {}

Transport::~Transport() = default;

asio::awaitable<void> Transport::begin_tls(TlsIdentity* identity) {
  tls_ = std::make_unique<Tls>(static_cast<boost::beast::tcp_stream&>(*this), identity->context);
  co_await tls_->async_handshake(asio::ssl::stream_base::server, asio::use_awaitable);
}

void Transport::begin_tls_with(const std::string& host, TlsIdentity& authority,
                               std::function<void(boost::system::error_code)> then) {
  tls_ = std::make_unique<Tls>(static_cast<boost::beast::tcp_stream&>(*this), authority.context);
  tls_->set_verify_callback(asio::ssl::host_name_verification(host));
  tls_->async_handshake(asio::ssl::stream_base::client, std::move(then));
}

void Transport::hang_up(std::function<void()> then) {
  boost::system::error_code ignored;
  socket().shutdown(Tcp::socket::shutdown_send, ignored);  // NOLINT(*-unused-return-value, cert-err33-c)
  const auto unread = std::make_shared<std::array<char, 2048>>();
  boost::beast::tcp_stream::async_read_some(
      asio::buffer(*unread),
      [this, unread, then = std::move(then)](boost::system::error_code error, std::size_t) {
        if (!error) return hang_up(then);
        close();
        then();
      });
}

void Transport::transfer(const BufferList<asio::mutable_buffer>& into, std::function<Outcome> then) {
  tls_ ? tls_->async_read_some(into, std::move(then))
       : boost::beast::tcp_stream::async_read_some(into, std::move(then));
}

void Transport::transfer(const BufferList<asio::const_buffer>& from, std::function<Outcome> then) {
  tls_ ? tls_->async_write_some(from, std::move(then))
       : boost::beast::tcp_stream::async_write_some(from, std::move(then));
}

}  // namespace kestrel::http
