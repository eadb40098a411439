#include "server/resp/resp_server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "base/http/asio.h"
#include "base/os/clock.h"
#include "server/resp/connection.h"
#include "server/resp/dated_socket.h"

namespace kestrel::resp {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Error = boost::system::error_code;

constexpr std::size_t kThreads = 4;
constexpr Duration kAcceptPause = std::chrono::milliseconds(100);
/// Less than another server takes to acknowledge a write.
constexpr Duration kLookInterval = std::chrono::milliseconds(1);
constexpr std::string_view kTooMany = "-ERR max number of clients reached\r\n";

tcp::endpoint safe_endpoint(const RespSettings& settings, asio::io_context& context) {
  tcp::endpoint endpoint = http::resolve(context, {settings.address, settings.port});
  if (!endpoint.address().is_loopback() && (settings.tls_certificate.empty() || !settings.publishers)) {
    throw InputError(
        fmt::format("{} is not a loopback address, so publishing on it needs a TLS certificate and at "
                    "least one publisher with a credential",
                    settings.address));
  }
  return endpoint;
}

std::unique_ptr<asio::ssl::context> tls_context(const RespSettings& settings) {
  if (settings.tls_certificate.empty()) return nullptr;
  auto tls = std::make_unique<asio::ssl::context>(asio::ssl::context::tlsv12_server);
  SSL_CTX_set_max_proto_version(tls->native_handle(), 0);
  TlsAlertFinder::prepare(tls->native_handle());
  try {
    tls->use_certificate_chain_file(settings.tls_certificate);
    tls->use_private_key_file(settings.tls_key, asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    throw InputError(fmt::format("cannot use the certificate {} with the key {}: {}",
                                 settings.tls_certificate.string(), settings.tls_key.string(),
                                 error.code().message()));
  }
  return tls;
}

}  // namespace

class RespServer::Listener {
 public:
  Listener(const RespSettings& settings, FeedService& feed)
      : shared_{.feed = feed,
                .accounts = Accounts(settings.publishers),
                .warn = settings.warn,
                .feed_id = settings.feed},
        max_connections_(settings.max_connections),
        tls_(tls_context(settings)) {
    try {
      acceptor_ = tcp::acceptor(accepting_, safe_endpoint(settings, accepting_));
    } catch (const boost::system::system_error& error) {
      throw InputError(fmt::format("cannot listen for publishers on {}:{}: {}", settings.address,
                                   settings.port, error.code().message()));
    }
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    DatedSocket::stamp_arrivals(acceptor_.native_handle());
    port_ = acceptor_.local_endpoint().port();
    acceptor_.non_blocking(true);
    accept();
    if (!tls_) {
      shared_.accept_queue.follow(acceptor_.native_handle());
      keep_looking();
    }
    run(accepting_);
    for (asio::io_context& context : serving_) run(context);
  }

  ~Listener() {
    accepting_.stop();
    for (asio::io_context& context : serving_) context.stop();
    threads_.clear();
    const std::unique_lock lock(gate_->mutex);
    gate_->open = false;
  }
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  [[nodiscard]] std::uint16_t port() const { return port_; }
  [[nodiscard]] ListenerState& shared() { return shared_; }

 private:
  void run(asio::io_context& context) {
    threads_.emplace_back([&context] {
      pthread_setname_np(pthread_self(), "resp");
      const auto keep_running = asio::make_work_guard(context);
      context.run();
    });
  }

  void keep_looking() {
    shared_.accept_queue.look();
    next_look_.expires_after(kLookInterval);
    next_look_.async_wait([this](const Error& /*cancelled*/) { keep_looking(); });
  }

  void accept() {
    const auto again = [this](const Error& /*cancelled*/ = {}) { accept(); };
    const Instant empty_at = shared_.accept_queue.empty_at();
    Error error;
    tcp::socket socket = acceptor_.accept(serving_.at(turn_ % kThreads), error);
    if (error == asio::error::would_block) return acceptor_.async_wait(tcp::acceptor::wait_read, again);
    if (error) {  // Out of descriptors, most likely.
      pause_.expires_after(kAcceptPause);
      return pause_.async_wait(again);
    }
    ++turn_;
    const Instant now = os::local_now();
    // A client of TLS can write nothing until this server has answered it.
    admit(std::move(socket), {tls_ ? now : empty_at, now});
    asio::post(accepting_, again);
  }

  void admit(tcp::socket socket, Acceptance acceptance) {
    // A child process, such as the log's, must not keep a publisher's connection open.
    fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    if (shared_.connections < max_connections_) {
      ++shared_.connections;
      return serve_connection(std::move(socket), acceptance, tls_.get(), shared_, gate_);
    }
    ++shared_.refused_connections;
    if (next_warning_ <= os::local_now()) {
      next_warning_ = os::local_now() + std::chrono::minutes(1);
      spdlog::warn("refusing publishers' connections, since all {} are in use", max_connections_);
    }
    Error ignored;
    if (!tls_) socket.write_some(asio::buffer(kTooMany), ignored);
  }

  ListenerState shared_;
  std::size_t max_connections_;
  std::unique_ptr<asio::ssl::context> tls_;
  std::shared_ptr<WakeGate> gate_ = std::make_shared<WakeGate>();
  std::array<asio::io_context, kThreads> serving_;
  asio::io_context accepting_;
  tcp::acceptor acceptor_{accepting_};
  asio::steady_timer pause_{accepting_};
  asio::steady_timer next_look_{accepting_};
  std::uint16_t port_ = 0;
  std::size_t turn_ = 0;
  Instant next_warning_;
  std::vector<std::jthread> threads_;
};

RespServer::RespServer(const RespSettings& settings, FeedService& feed)
    : listener_(std::make_unique<Listener>(settings, feed)) {}
RespServer::~RespServer() = default;

void RespServer::change_publishers(std::vector<PublisherAccount> publishers) {
  listener_->shared().accounts.replace(std::move(publishers));
}

std::uint16_t RespServer::port() const { return listener_->port(); }

RespCounters RespServer::counters() const {
  const ListenerState& shared = listener_->shared();
  return {.connections = shared.connections,
          .buffered_bytes = shared.buffered_bytes,
          .refused_connections = shared.refused_connections,
          .commands = shared.commands,
          .error_replies = shared.error_replies,
          .failed_logins = shared.failed_logins,
          .longest_wait = shared.write_waits.longest(os::local_now()),
          .longest_holdup = shared.holdups.longest(os::local_now())};
}

}  // namespace kestrel::resp
