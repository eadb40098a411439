#include "tools/loader/server_socket.h"

#include <fmt/format.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <optional>

namespace kestrel::loader {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Error = boost::system::error_code;

constexpr std::size_t kReadBytes = 64 * std::size_t{1024};

}  // namespace

class ServerSocket::Socket {
 public:
  Socket(const config::HostPort& server, Duration timeout) : server_(server), timeout_(timeout) {
    Error error;
    const auto endpoints = tcp::resolver(context_).resolve(server.host, std::to_string(server.port), error);
    if (error) fail(error.message());
    await([&](auto done) { asio::async_connect(socket_, endpoints, done); });
    socket_.set_option(tcp::no_delay(true), error);
  }

  void secure(const std::filesystem::path& authority) {
    asio::ssl::context settings(asio::ssl::context::tls_client);
    Error error;
    settings.load_verify_file(authority, error);
    if (error)
      throw InputError(fmt::format("{} holds no certificate: {}", authority.string(), error.message()));
    settings.set_verify_mode(asio::ssl::verify_peer);
    settings.set_verify_callback(asio::ssl::host_name_verification(server_.host));
    auto& tls = tls_.emplace(socket_, settings);
    try {
      await([&](auto done) { tls.async_handshake(asio::ssl::stream_base::client, done); });
    } catch (const TemporaryError&) {
      const long verdict = SSL_get_verify_result(tls.native_handle());
      if (verdict == X509_V_OK) throw;
      throw InputError(fmt::format("{} does not vouch for {}: {}", authority.string(), server_.host,
                                   X509_verify_cert_error_string(verdict)));
    }
  }

  std::size_t send_some(asio::const_buffer bytes) {
    return await([&](auto done) {
      tls_ ? tls_->async_write_some(bytes, done) : socket_.async_write_some(bytes, done);
    });
  }

  std::string_view receive_some() {
    const auto room = asio::buffer(received_);
    return {received_.data(), await([&](auto done) {
              tls_ ? tls_->async_read_some(room, done) : socket_.async_read_some(room, done);
            })};
  }

 private:
  /// Gives the number of bytes moved.
  std::size_t await(const auto& start) {
    outcome_ = asio::error::timed_out;
    start([this](const Error& error, const auto&... result) {
      outcome_ = error;
      if constexpr (requires { moved_ = (result, ...); }) moved_ = (result, ...);
    });
    context_.restart();
    context_.run_for(timeout_);
    if (outcome_) fail(outcome_ == asio::error::eof ? "the connection was closed" : outcome_.message());
    return moved_;
  }

  [[noreturn]] void fail(std::string_view cause) const {
    throw TemporaryError(fmt::format("{}: {}", server_.to_string(), cause));
  }

  config::HostPort server_;
  Duration timeout_;
  asio::io_context context_;
  tcp::socket socket_{context_};
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  std::array<char, kReadBytes> received_{};
  Error outcome_;
  std::size_t moved_ = 0;
};

ServerSocket::ServerSocket(const config::HostPort& server, const std::filesystem::path& authority,
                           Duration timeout)
    : socket_(std::make_unique<Socket>(server, timeout)) {
  if (!authority.empty()) socket_->secure(authority);
}
ServerSocket::~ServerSocket() = default;

void ServerSocket::send(std::string_view bytes) {
  while (!bytes.empty()) bytes.remove_prefix(socket_->send_some(asio::buffer(bytes)));
}

void ServerSocket::receive(std::string& bytes) { bytes += socket_->receive_some(); }

}  // namespace kestrel::loader
