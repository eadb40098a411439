#include "server/resp/dated_socket.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>

#include "base/os/clock.h"

namespace kestrel::resp {
namespace {

constexpr int kOn = 1;

/// The most that a time in TCP_INFO can be out by.
constexpr Duration kTick = std::chrono::milliseconds(10);

/// More than an alert's record takes under any cipher.
constexpr std::size_t kAlertBytes = 128;

void append_to_tail(std::string& tail, std::string_view bytes) {
  tail += bytes.substr(bytes.size() - std::min(bytes.size(), kAlertBytes));
  tail.erase(0, tail.size() - std::min(tail.size(), kAlertBytes));
}

/// TLS 1.2 shows a record's type. In 1.3 an alert looks like two bytes of data.
bool ends_like_alert(std::string_view tail) {
  using namespace std::string_view_literals;
  constexpr std::size_t kHeaderBytes = 5;
  for (; tail.size() > kHeaderBytes; tail.remove_prefix(1)) {
    if ((tail.starts_with("\x15\x03\x03\x00"sv) || tail.starts_with("\x17\x03\x03\x00\x13"sv)) &&
        static_cast<unsigned char>(tail[kHeaderBytes - 1]) == tail.size() - kHeaderBytes)
      return true;
  }
  return false;
}

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

/// From this machine's answer to the publisher's first packet, until the next one came.
Duration handshake_of(const tcp_info& info) {
  // An answer that was sent again is not timed. The first waits a second, and each after it twice as long.
  const std::uint32_t repeats = std::min(info.tcpi_total_retrans, 8U);
  return repeats > 0 ? std::chrono::seconds(2U << repeats)
                     : Duration(std::chrono::microseconds(info.tcpi_rtt));
}

std::optional<FeedTime> stamp_of(const msghdr& message) {
  const cmsghdr* control = CMSG_FIRSTHDR(&message);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) return std::nullopt;
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
  return FeedTime(std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec));
}

}  // namespace

void DatedSocket::stamp_arrivals(int listener) {
  setsockopt(listener, SOL_SOCKET, SO_TIMESTAMPNS, &kOn, sizeof kOn);
}

DatedSocket::DatedSocket(Socket socket, bool carries_tls) : socket_(std::move(socket)) {
  state_->carries_tls = carries_tls;
  state_->descriptor = socket_.native_handle();
  // It may have waited long for a server that was paused. Nothing has been sent since the handshake.
  const Instant now = os::local_now();
  const tcp_info info = info_of(socket_.native_handle());
  const Instant established = now - std::chrono::milliseconds(info.tcpi_last_data_sent);
  round_trip_ = handshake_ = handshake_of(info);
  open_until_ = std::min(established + kTick, now) - handshake_;
}

void DatedSocket::close() {
  const std::scoped_lock lock(state_->mutex);
  state_->descriptor = -1;
  Error ignored;
  socket_.close(ignored);
}

bool DatedSocket::State::closed() {
  const std::scoped_lock lock(mutex);
  pollfd watched{.fd = descriptor, .events = POLLRDHUP};
  return descriptor < 0 || poll(&watched, 1, 0) > 0;
}

bool DatedSocket::State::may_be_closed() {
  if (closed()) return true;
  const std::scoped_lock lock(mutex);
  int waiting = 0;
  if (!carries_tls) return false;
  if (ioctl(descriptor, SIOCINQ, &waiting) != 0) return true;
  const auto unread = static_cast<std::size_t>(waiting);
  if (std::exchange(examined, read + unread) == read + unread) return ends_in_alert;
  std::string tail = last_read;
  std::string input(unread, '\0');
  const ssize_t size = unread == 0 ? 0 : recv(descriptor, input.data(), unread, MSG_PEEK | MSG_DONTWAIT);
  if (size > 0) append_to_tail(tail, {input.data(), static_cast<std::size_t>(size)});
  ends_in_alert = ends_like_alert(tail);
  return ends_in_alert;
}

std::size_t DatedSocket::State::receive(msghdr& message, Error& error) {
  const std::scoped_lock lock(mutex);
  const ssize_t result = recvmsg(descriptor, &message, MSG_DONTWAIT);
  if (result <= 0) {
    error = result == 0 ? boost::asio::error::eof : Error(errno, boost::system::system_category());
    return 0;
  }
  const auto size = static_cast<std::size_t>(result);
  read += size;
  if (carries_tls) append_to_tail(last_read, {static_cast<const char*>(message.msg_iov->iov_base), size});
  return size;
}

void DatedSocket::note_all_decrypted() {
  const std::scoped_lock lock(state_->mutex);
  state_->last_read.clear();
  if (state_->examined == state_->read) state_->ends_in_alert = false;
}

Instant DatedSocket::last_arrival() {
  const Instant now = os::local_now();
  return now - std::chrono::milliseconds(info_of(socket_.native_handle()).tcpi_last_data_recv);
}

std::size_t DatedSocket::receive(boost::asio::mutable_buffer into, Error& error) {
  iovec bytes{into.data(), into.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{
      .msg_iov = &bytes, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const std::size_t size = state_->receive(message, error);
  if (size == 0) return 0;
  // After an outage, the rest of a backlog and the close behind it wait for this acknowledgement.
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &kOn, sizeof kOn);
  note_arrival(stamp_of(message));
  review_sendings();
  Error ignored;
  const auto unread = [&] { return socket_.available(ignored); };
  open_until_ = std::max(open_until_, backlog_.note_read(size, os::local_now(), unread));
  return size;
}

void DatedSocket::note_arrival(std::optional<FeedTime> stamp) {
  const Duration age = stamp ? os::wall_now() - *stamp : Duration::zero();
  const Instant now = os::local_now();
  // The stamp is exact, but by the wall clock, which may have been set since.
  const Instant roughly = last_arrival();
  const Instant latest = roughly + kTick + (os::local_now() - now);  // This thread may have been held up.
  Error ignored;
  const Instant earliest = socket_.available(ignored) > 0 ? received_ : std::max(received_, roughly - kTick);
  const bool first = received_ == Instant();
  received_ = std::max(earliest, std::min({now - age, latest, now}));
  if (first) open_until_ = std::min(open_until_, received_ - handshake_);
}

void DatedSocket::note_sending() {
  const Instant now = os::local_now();
  // A publisher that has closed only its sending half takes replies too, and its close may wait behind input.
  Error ignored;
  if (socket_.available(ignored) > 0 || state_->may_be_closed()) return;
  if (untaken_.size() == 2) untaken_.pop_back();
  untaken_.push_back({now, written_});
}

void DatedSocket::review_sendings() {
  int waiting = 0;
  if (untaken_.empty() || ioctl(socket_.native_handle(), SIOCOUTQ, &waiting) != 0) return;
  // `written_` lacks a sending whose completion has not run yet, which only understates what was taken.
  while (!untaken_.empty() && untaken_.front().first_byte + static_cast<std::uint64_t>(waiting) < written_) {
    open_until_ = std::max(open_until_, untaken_.front().began);
    round_trip_ = std::min(round_trip_, os::local_now() - untaken_.front().began);
    untaken_.erase(untaken_.begin());
  }
}

}  // namespace kestrel::resp
