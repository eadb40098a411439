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

DatedSocket::DatedSocket(Socket socket, Acceptance acceptance)
    : socket_(std::move(socket)), accepted_(acceptance.by) {
  state_->descriptor = socket_.native_handle();
  // It may have waited long for a server that was paused. Nothing has been sent since the handshake.
  const Instant now = os::local_now();
  const tcp_info info = info_of(socket_.native_handle());
  const Instant established = now - std::chrono::milliseconds(info.tcpi_last_data_sent);
  round_trip_ = handshake_ = handshake_of(info);
  opened_by_ = std::min(established + kTick, acceptance.by) - handshake_;
  open_until_ = std::max(established - kTick, acceptance.after) - handshake_;
}

Opening DatedSocket::opening() const {
  return {accepted_, std::max(opened_by_, open_until_), os::wall_now() - (os::local_now() - accepted_)};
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
  if (!alerts) return false;
  if (ioctl(descriptor, SIOCINQ, &waiting) != 0) return true;
  if (const auto unread = static_cast<std::size_t>(waiting); unread > examined) {
    Bytes input(unread);
    const ssize_t size = recv(descriptor, input.data(), unread, MSG_PEEK | MSG_DONTWAIT);
    if (size > 0) examine({input.data(), static_cast<std::size_t>(size)});
  }
  return alerts->has_found();
}

void DatedSocket::State::examine(ByteView input) {
  if (alerts && input.size() > examined) alerts->take(input.subspan(examined));
  examined = std::max(examined, input.size());
}

std::size_t DatedSocket::State::receive(msghdr& message, Error& error) {
  const std::scoped_lock lock(mutex);
  const ssize_t result = recvmsg(descriptor, &message, MSG_DONTWAIT);
  if (result <= 0) {
    error = result == 0 ? boost::asio::error::eof : Error(errno, boost::system::system_category());
    return 0;
  }
  const auto size = static_cast<std::size_t>(result);
  examine({static_cast<const std::uint8_t*>(message.msg_iov->iov_base), size});
  examined -= size;
  return size;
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
  if (!first) return;
  opened_by_ = std::min(opened_by_, received_ - handshake_);
  open_until_ = std::min(open_until_, received_ - handshake_);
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
