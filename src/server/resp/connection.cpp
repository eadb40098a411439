#include "server/resp/connection.h"

#include <boost/asio/post.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/os/clock.h"
#include "server/resp/dated_socket.h"
#include "server/resp/session.h"

namespace kestrel::resp {
namespace {

namespace asio = boost::asio;
using Socket = asio::ip::tcp::socket;
using Error = boost::system::error_code;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kReadBytes = 32 * std::size_t{1024};
constexpr Duration kLongestWaitAfterClose = std::chrono::milliseconds(300);
constexpr Duration kWatchInterval = std::chrono::milliseconds(500);

/// It lives as long as one of its operations is pending, and the watch timer always is until it closes.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Socket socket, Acceptance acceptance, asio::ssl::context* tls, ListenerState& shared)
      : socket_(std::move(socket), acceptance), timer_(socket_.get_executor()), shared_(shared) {
    if (tls != nullptr) socket_.carry(tls_.emplace(socket_, *tls).native_handle());
  }
  ~Connection() { --shared_.connections; }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  void start(const std::shared_ptr<WakeGate>& gate) {
    const auto wake = [gate, this, weak = weak_from_this(), &context = context()] {
      const std::shared_lock lock(gate->mutex);
      if (!gate->open) return;
      asio::post(context, [this, weak] {
        if (const auto alive = weak.lock()) pump();
      });
    };
    Error ignored;
    const std::string host = socket_.tcp().remote_endpoint(ignored).address().to_string();
    session_ = std::make_unique<Session>(shared_, wake, host, socket_.closed_test());
    watch();
    if (!tls_) return begin();
    tls_->async_handshake(asio::ssl::stream_base::server, [self = shared_from_this()](const Error& error) {
      error ? self->close() : self->begin();
    });
  }

 private:
  asio::io_context& context() {
    return static_cast<asio::io_context&>(asio::query(socket_.get_executor(), asio::execution::context));
  }

  void begin() {
    begun_ = true;
    last_exchange_ = socket_.last_arrival();
    pump();
  }

  /// A publisher that loses its connection sends the same to another server, so no failure may take this one.
  void contained(const auto& action) {
    try {
      if (socket_.tcp().is_open()) action();
    } catch (const std::exception& failure) {
      shared_.warn(std::string("closing a publisher's connection: ") + failure.what());
      close();
    }
  }

  void pump() {
    contained([this] { exchange(); });
  }

  void exchange() {
    if (may_have_given_up()) session_->give_up_writes();
    measure_delays();
    session_->advance(sending_.size());
    if (sending_.empty()) {
      sending_ = session_->take_output();
      if (!sending_.empty()) write();
    }
    if (session_->finished()) return finish();
    if (!more_waits()) caught_up_ = os::local_now();
    if (session_->wants_input()) read();
  }

  void measure_delays() {
    const Instant now = os::local_now();
    const std::optional<Instant> waiting = session_->write_waiting_since();
    if (!waiting) {
      caught_up_ = now;
      return;
    }
    shared_.write_waits.note(*waiting, now);
    shared_.holdups.note(caught_up_, now);
  }

  /// A publisher that only closed its sending half keeps getting replies, and one that has gone resets the
  /// connection at the first. So only a wait with no reply leaves doubt.
  bool may_have_given_up() {
    return sending_.empty() && os::local_now() - last_exchange_ > kLongestWaitAfterClose && socket_.closed();
  }

  /// Closing with input unread would reset the connection and could destroy the last replies. So it says that
  /// no more is coming, and discards input until the publisher closes too.
  void finish() {
    if (!closing_since_) closing_since_ = Clock::now();
    if (!sending_.empty()) return;
    if (input_ended_) return close();
    Error ignored;
    socket_.tcp().shutdown(Socket::shutdown_send, ignored);
    read();
  }

  void read() {
    if (std::exchange(reading_, true)) return;
    auto done = [self = shared_from_this()](const Error& error, std::size_t size) {
      self->on_read(error, size);
    };
    tls_ ? tls_->async_read_some(asio::buffer(received_), std::move(done))
         : socket_.async_read_some(asio::buffer(received_), std::move(done));
  }

  void on_read(const Error& error, std::size_t size) {
    if (error && error != asio::error::eof) return close();
    reading_ = false;
    last_progress_ = Clock::now();
    input_ended_ = static_cast<bool>(error);
    if (input_ended_) session_->end_input();
    const Instant arrival = socket_.last_arrival();
    last_exchange_ = std::max(last_exchange_, arrival);
    if (session_->wants_input() && !session_->finished())
      contained([&] {
        session_->receive({received_.data(), size},
                          {arrival, more_waits(), socket_.received(), socket_.open_until(),
                           socket_.round_trip(), os::local_now(), socket_.opening()});
      });
    pump();
  }

  bool tls_holds_more() {
    SSL* tls = tls_ ? tls_->native_handle() : nullptr;
    return tls != nullptr && (SSL_pending(tls) > 0 || BIO_ctrl_pending(SSL_get_rbio(tls)) > 0);
  }

  bool more_waits() {
    Error ignored;
    return tls_holds_more() || socket_.tcp().available(ignored) > 0;
  }

  void write() {
    shared_.accept_queue.look();       // Whoever connects after this reply is then known to have.
    last_exchange_ = os::local_now();  // Not on completion, which a pause puts off long past the sending.
    auto done = [self = shared_from_this()](const Error& error, std::size_t size) {
      self->on_write(error, size);
    };
    const auto rest = asio::buffer(sending_) + sent_;
    tls_ ? tls_->async_write_some(rest, std::move(done)) : socket_.async_write_some(rest, std::move(done));
  }

  void on_write(const Error& error, std::size_t size) {
    if (error) return close();
    last_progress_ = Clock::now();
    if (closing_since_) closing_since_ = last_progress_;
    sent_ += size;
    if (sent_ < sending_.size()) return write();
    sent_ = 0;
    std::string().swap(sending_);
    pump();
  }

  void watch() {
    timer_.expires_after(kWatchInterval);
    timer_.async_wait([self = shared_from_this()](const Error& error) {
      if (error || !self->socket_.tcp().is_open()) return;
      if (self->overdue()) return self->close();
      self->watch();
      if (self->begun_) self->pump();  // An idle connection must notice a revocation too.
    });
  }

  [[nodiscard]] bool overdue() const {
    const Clock::time_point now = Clock::now();
    return (closing_since_ && now - *closing_since_ > kCloseDeadline) ||
           (!session_->logged_in() && now - opened_ > kLoginDeadline) ||
           (session_->held_bytes() > kAssuredBytes && now - last_progress_ > kStallDeadline);
  }

  void close() {
    socket_.close();
    timer_.cancel();
  }

  DatedSocket socket_;
  std::optional<asio::ssl::stream<DatedSocket&>> tls_;
  asio::steady_timer timer_;
  ListenerState& shared_;
  std::unique_ptr<Session> session_;
  std::array<char, kReadBytes> received_{};
  std::string sending_;
  std::size_t sent_ = 0;
  bool begun_ = false;  ///< Any TLS handshake is over.
  bool reading_ = false;
  bool input_ended_ = false;
  Clock::time_point opened_ = Clock::now();
  Clock::time_point last_progress_ = opened_;
  Instant last_exchange_;  ///< When the machine last got bytes from the publisher, or sent it some.
  Instant caught_up_;      ///< When it last had no write waiting, or no input left to read.
  std::optional<Clock::time_point> closing_since_;
};

}  // namespace

void serve_connection(Socket socket, Acceptance acceptance, asio::ssl::context* tls, ListenerState& shared,
                      const std::shared_ptr<WakeGate>& gate) {
  Error ignored;
  socket.set_option(asio::ip::tcp::no_delay(true), ignored);
  socket.set_option(Socket::keep_alive(true), ignored);
  // A reset is not sent again, so a connection that was given up in an outage ends only by this.
  constexpr int kIdleSeconds = 60;
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, &kIdleSeconds, sizeof kIdleSeconds);
  const auto executor = socket.get_executor();
  asio::post(executor, [gate, connection = std::make_shared<Connection>(
                                  std::move(socket), acceptance, tls, shared)] { connection->start(gate); });
}

}  // namespace kestrel::resp
