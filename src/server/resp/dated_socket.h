// A publisher's socket, which knows when its input arrived and when the publisher last still had it open.
#pragma once

#include <boost/asio/compose.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <mutex>
#include <optional>

#include "base/record/batch.h"
#include "server/resp/accept_queue.h"
#include "server/resp/backlog_gauge.h"
#include "server/resp/tls_alert_finder.h"

namespace kestrel::resp {

/// It is a stream that TLS can be laid over. Only closed_test() may be used on another thread.
class DatedSocket {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using Error = boost::system::error_code;
  // NOLINTBEGIN(readability-identifier-naming): Asio's names
  using executor_type = Socket::executor_type;
  using lowest_layer_type = Socket::lowest_layer_type;
  // NOLINTEND(readability-identifier-naming)

  /// The sockets that this listener accepts are stamped from their first byte.
  static void stamp_arrivals(int listener);

  /// Takes one that has just been accepted.
  explicit DatedSocket(Socket socket, Acceptance acceptance = {});
  ~DatedSocket() { close(); }
  DatedSocket(const DatedSocket&) = delete;
  DatedSocket& operator=(const DatedSocket&) = delete;

  executor_type get_executor() { return socket_.get_executor(); }
  lowest_layer_type& lowest_layer() { return socket_.lowest_layer(); }
  Socket& tcp() { return socket_; }
  void close();
  /// Call before the handshake of a session that is laid over it.
  void carry(SSL* session) { state_->alerts.emplace().follow(session); }

  template <typename Buffers, typename Done>
  void async_read_some(const Buffers& buffers, Done&& done) {
    const boost::asio::mutable_buffer into = *boost::asio::buffer_sequence_begin(buffers);
    boost::asio::async_compose<Done, void(Error, std::size_t)>(
        [this, into, waited = false](auto& self, Error error = {}) mutable {
          if (!std::exchange(waited, true)) {
            // TLS reads nothing where it only wants to be called back.
            if (into.size() == 0) return boost::asio::post(get_executor(), std::move(self));
            return socket_.async_wait(Socket::wait_read, std::move(self));
          }
          const std::size_t size = error || into.size() == 0 ? 0 : receive(into, error);
          if (error == boost::asio::error::would_block)
            return socket_.async_wait(Socket::wait_read, std::move(self));
          self.complete(error, size);
        },
        done, socket_);
  }

  template <typename Buffers, typename Done>
  void async_write_some(const Buffers& buffers, Done&& done) {
    note_sending();
    socket_.async_write_some(buffers,
                             [this, done = std::forward<Done>(done)](Error error, std::size_t size) mutable {
                               written_ += size;
                               std::move(done)(error, size);
                             });
  }

  /// When the last bytes that were read reached this machine.
  [[nodiscard]] Instant received() const { return received_; }
  /// When any last did, read or not, to within a tick of the kernel.
  [[nodiscard]] Instant last_arrival();
  /// The publisher had not closed it by then. Seeing no close does not show that, since the network may hold
  /// one up. The handshake does, and so does a reply that its machine took while no input waited.
  [[nodiscard]] Instant open_until() const { return open_until_; }
  [[nodiscard]] Opening opening() const;
  /// The shortest that has been seen, since the others include the publisher's own delays.
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  /// Whether either side has closed it, as far as this machine knows.
  [[nodiscard]] bool closed() const { return state_->closed(); }
  /// The same, for any thread and even after this is gone. It also holds once TLS's close has come, however
  /// much unread input is before that.
  [[nodiscard]] std::function<bool()> closed_test() const {
    return [state = state_] { return state->may_be_closed(); };
  }

 private:
  struct State {
    std::mutex mutex;
    int descriptor = -1;
    std::optional<TlsAlertFinder> alerts;
    std::size_t examined = 0;  ///< How much of the unread input that has had.

    bool closed();
    bool may_be_closed();
    /// `input` begins with the first unread byte.
    void examine(ByteView input);
    /// Into one buffer. No other thread finds the bytes in neither the socket nor `alerts`.
    std::size_t receive(msghdr& message, Error& error);
  };
  struct Sending {
    Instant began;
    std::uint64_t first_byte = 0;
  };

  std::size_t receive(boost::asio::mutable_buffer into, Error& error);
  void note_arrival(std::optional<FeedTime> stamp);
  void note_sending();
  void review_sendings();

  Socket socket_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
  Duration handshake_{};
  Duration round_trip_{};
  Instant accepted_;
  Instant opened_by_;  ///< The latest that its handshake can have begun.
  Instant open_until_;
  Instant received_;
  BacklogGauge backlog_;
  std::uint64_t written_ = 0;
  std::vector<Sending> untaken_;  ///< The oldest and the newest, at most.
};

}  // namespace kestrel::resp
