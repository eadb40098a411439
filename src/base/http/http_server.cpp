#include "base/http/http_server.h"

#include <fmt/format.h>

#include <charconv>
#include <thread>

#include "base/http/http_connection.h"

namespace kestrel::http {
namespace {

constexpr auto kAcceptPause = std::chrono::milliseconds(50);

int number_in_environment(const char* name) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets it
  int number = 0;
  if (text != nullptr) std::from_chars(text, text + std::strlen(text), number);
  return number;
}

/// The socket that systemd holds at this address and has passed on, if any. See sd_listen_fds(3).
std::optional<int> passed_socket(const Tcp::endpoint& wanted) {
  constexpr int kFirstPassed = 3;
  if (number_in_environment("LISTEN_PID") != getpid()) return std::nullopt;
  for (int socket = kFirstPassed; socket - kFirstPassed < number_in_environment("LISTEN_FDS"); ++socket) {
    Tcp::endpoint bound;
    auto size = static_cast<socklen_t>(bound.capacity());
    if (getsockname(socket, bound.data(), &size) == 0 && bound == wanted) return socket;
  }
  return std::nullopt;
}

[[noreturn]] void cannot_listen(const config::HostPort& address, const boost::system::system_error& error) {
  throw CannotListen(fmt::format("cannot listen on {}: {}", address.to_string(), error.code().message()));
}

Tcp::acceptor listen_on(asio::io_context& io, const config::HostPort& address) {
  try {
    const Tcp::endpoint wanted = resolve(io, address);
    if (const std::optional<int> socket = passed_socket(wanted)) return {io, wanted.protocol(), *socket};
    return {io, wanted};
  } catch (const boost::system::system_error& error) {
    cannot_listen(address, error);
  }
}

}  // namespace

void check_can_serve(const config::HostPort& address, const std::optional<TlsFiles>& tls) try {
  if (tls) load_identity(*tls);
  asio::io_context io;
  const Tcp::endpoint wanted = resolve(io, address);
  if (passed_socket(wanted)) return;
  // It only binds, since a client that it let connect would be cut off.
  Tcp::acceptor trial(io, wanted.protocol());
  trial.set_option(Tcp::acceptor::reuse_address(true));
  trial.bind(wanted);
} catch (const boost::system::system_error& error) {
  cannot_listen(address, error);
}

class HttpServer::Listener {
 public:
  Listener(const config::HostPort& wanted, Service service, const OnListening& on_listening)
      : shared_{std::move(service)},
        acceptor_(listen_on(io_, wanted)),
        address_{wanted.host, acceptor_.local_endpoint().port()} {
    if (shared_.service.max_threads) shared_.fixed_pool.emplace(*shared_.service.max_threads);
    if (shared_.service.tls) shared_.identity = load_identity(*shared_.service.tls);
    if (on_listening) on_listening(address_);
    asio::co_spawn(io_, accept(), asio::detached);
    thread_ = std::jthread([this] { io_.run(); });
  }
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  // NOLINTNEXTLINE(bugprone-exception-escape): only if memory has run out
  ~Listener() {
    asio::post(io_, [this] {
      acceptor_.close();
      for (HttpConnection* connection : shared_.connections) connection->stop();
    });
  }

  [[nodiscard]] const config::HostPort& address() const { return address_; }

 private:
  asio::awaitable<void> accept() {
    while (acceptor_.is_open()) {
      auto [error, socket] = co_await acceptor_.async_accept(asio::as_tuple(asio::use_awaitable));
      if (!acceptor_.is_open()) break;
      if (!error) {
        HttpConnection::start(std::move(socket), shared_);
        continue;
      }
      asio::steady_timer pause(io_, kAcceptPause);  // Out of descriptors, most likely.
      co_await pause.async_wait(asio::use_awaitable);
    }
  }

  asio::io_context io_;
  ListenerState shared_;
  Tcp::acceptor acceptor_;
  config::HostPort address_;
  std::jthread thread_;  ///< Ends with the last connection.
};

HttpServer::HttpServer(const config::HostPort& address, Service service, const OnListening& on_listening)
    : listener_(std::make_unique<Listener>(address, std::move(service), on_listening)) {}

HttpServer::~HttpServer() = default;

config::HostPort HttpServer::address() const { return listener_->address(); }

}  // namespace kestrel::http
