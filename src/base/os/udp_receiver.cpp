#include "base/os/udp_receiver.h"

#include <fmt/format.h>
#include <linux/net_tstamp.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <forward_list>
#include <mutex>
#include <utility>

#include "base/os/clock.h"
#include "base/os/socket_control.h"
#include "base/os/udp_diagnosis.h"

namespace kestrel::os {
namespace {

constexpr std::size_t kSlots = 8;
constexpr std::size_t kSlotBytes = std::size_t{64} * 1024;  // A coalesced batch can be this large.
constexpr std::size_t kMaxDrain = 4096;
constexpr std::size_t kMostSenders = 16;
constexpr Duration kSilence = std::chrono::seconds(1);
constexpr Duration kBetweenCharges = std::chrono::milliseconds(900);
constexpr int kOn = 1;
constexpr int kOff = 0;
/// Not SO_TIMESTAMPNS, which gives a datagram that missed its stamp the time at which it is read.
constexpr int kStamping = SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE;

struct alignas(cmsghdr) Control {
  std::array<char,
             CMSG_SPACE(3 * sizeof(timespec)) + CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(in_pktinfo))>
      bytes;
};

/// The room for one drain. Sockets borrow it in turn, since a terminal has two for each channel.
class BorrowedSlots {
 public:
  BorrowedSlots() {
    const std::lock_guard lock(pool().mutex);
    if (pool().spare.empty()) pool().spare.push_front(std::make_unique_for_overwrite<Room>());
    own_.splice_after(own_.before_begin(), pool().spare, pool().spare.before_begin());
  }
  BorrowedSlots(const BorrowedSlots&) = delete;
  BorrowedSlots& operator=(const BorrowedSlots&) = delete;
  ~BorrowedSlots() {
    const std::lock_guard lock(pool().mutex);
    pool().spare.splice_after(pool().spare.before_begin(), own_);
  }

  [[nodiscard]] std::uint8_t* at(std::size_t slot) const { return own_.front()->data() + slot * kSlotBytes; }

 private:
  using Room = std::array<std::uint8_t, kSlots * kSlotBytes>;
  using Rooms = std::forward_list<std::unique_ptr<Room>>;
  struct Pool {
    std::mutex mutex;
    Rooms spare;
  };

  /// It is never destroyed, since a terminal may still be receiving while its process exits.
  static Pool& pool() {
    static Pool& shared = *new Pool;  // NOLINT(*-owning-memory,*-non-const-global-variables)
    return shared;
  }

  Rooms own_;
};

/// A timer that never fires, and whose reads fail with ECANCELED once after each step of the wall clock.
Descriptor open_step_alarm() {
  Descriptor alarm(timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK | TFD_CLOEXEC), "cannot create a timer");
  // The year 2242. The greatest time would overflow in a library that shifts the clock.
  const itimerspec never{.it_value = {.tv_sec = time_t{1} << 33U}};
  if (timerfd_settime(alarm.get(), TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &never, nullptr) != 0) {
    throw_errno("cannot watch the wall clock");
  }
  return alarm;
}

/// Twice what was granted, since the kernel adds as much again for its own bookkeeping.
int buffer_limit(const Descriptor& socket) {
  int doubled = 0;
  socklen_t length = sizeof doubled;
  getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &doubled, &length);
  return doubled;
}

std::uint32_t memory_figure(const Descriptor& socket, std::size_t which) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t length = sizeof memory;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &length);
  return memory.at(which);
}

std::optional<std::string> size_buffer(const Descriptor& socket, std::size_t wanted) {
  const int asked = static_cast<int>(std::min<std::size_t>(wanted, INT_MAX / 2));
  set_option(socket, SOL_SOCKET, SO_RCVBUF, asked, "receive buffer");
  const int doubled = buffer_limit(socket);
  if (static_cast<std::size_t>(doubled / 2) >= wanted) return std::nullopt;
  return fmt::format(
      "wanted a receive buffer of {} bytes and was granted {}, so short pauses may lose packets: "
      "raise it with 'sysctl -w net.core.rmem_max={}'",
      wanted, doubled / 2, asked);
}

void bind_to(const Descriptor& socket, UdpAddress local) {
  const sockaddr_in address = local.to_socket_address();
  if (local.is_multicast()) set_option(socket, SOL_SOCKET, SO_REUSEADDR, kOn, "address reuse");
  // Binding the group itself, and only our own memberships, keeps out other groups on the same port.
  set_option(socket, IPPROTO_IP, IP_MULTICAST_ALL, kOff, "multicast filter");
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return;
  const std::error_code cause(errno, std::generic_category());
  const std::string reason = fmt::format("cannot listen on {}: {}. This machine's interfaces are: {}",
                                         local.text(), cause.message(), list_interfaces());
  if (cause == std::errc::address_in_use) throw PortTaken(reason);
  throw InputError(reason);
}

template <typename Content>
std::optional<Content> find_control(msghdr& message, int level, int type) {
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != level || header->cmsg_type != type) continue;
    Content content{};
    std::memcpy(&content, CMSG_DATA(header), sizeof content);
    return content;
  }
  return std::nullopt;
}

}  // namespace

UdpReceiver::UdpReceiver(const ListenSettings& settings)
    : step_alarm_(open_step_alarm()),
      clock_(local_now()),
      socket_(open_udp_socket()),
      buffer_warning_(size_buffer(socket_, settings.buffer_bytes)),
      routed_(settings.interface.empty()),
      silence_check_due_(local_now() + kSilence) {
  set_option(socket_, SOL_SOCKET, SO_TIMESTAMPING, kStamping, "arrival stamps");
  set_option(socket_, SOL_UDP, UDP_GRO, kOn, "batching");
  bind_to(socket_, settings.address);
  if (settings.address.is_multicast()) {
    membership_.emplace(socket_, settings.address, settings.interface, settings.sources);
    return;
  }
  if (settings.address.host == INADDR_ANY)
    set_option(socket_, IPPROTO_IP, IP_PKTINFO, kOn, "local addresses");
  find_interface(settings.interface);  // It is not used, but a wrong name is a mistake.
  if (!settings.sources.empty())
    throw InputError(fmt::format("only a group can have sources, and {} is not one", address().text()));
}

std::size_t UdpReceiver::drain(const Handler& handler, const std::function<bool()>& stop) {
  const std::uint64_t before = counters_.datagrams;
  const Instant began = local_now();
  const bool checks_charge = began >= charge_check_due_;
  if (checks_charge) charge_check_due_ = began + kBetweenCharges;
  const std::size_t queued_bytes = checks_charge ? memory_figure(socket_, SK_MEMINFO_RMEM_ALLOC) : 0;
  std::size_t queued = 0;
  bool stopped = false;
  const BorrowedSlots slots;
  std::array<Control, kSlots> controls{};
  std::array<iovec, kSlots> buffers{};
  std::array<sockaddr_in, kSlots> senders{};
  std::array<mmsghdr, kSlots> messages{};
  for (std::size_t takes = 0; takes < kMaxDrain / kSlots && counters_.datagrams - before < kMaxDrain;
       ++takes) {
    for (std::size_t slot = 0; slot < kSlots; ++slot) {
      buffers[slot] = {slots.at(slot), kSlotBytes};
      messages[slot].msg_hdr = {.msg_name = &senders[slot],
                                .msg_namelen = sizeof(sockaddr_in),
                                .msg_iov = &buffers[slot],
                                .msg_iovlen = 1,
                                .msg_control = &controls[slot],
                                .msg_controllen = sizeof(Control)};
    }
    const int result = recvmmsg(socket_.get(), messages.data(), kSlots, MSG_DONTWAIT, nullptr);
    if (result < 0 && errno != EAGAIN) break;
    const auto taken = static_cast<std::size_t>(std::max(result, 0));
    clock_.observe(read_clocks());
    for (mmsghdr& message : std::span(messages).first(taken)) {
      if (!membership_) note_sender(message.msg_hdr);
      const std::uint64_t earlier = counters_.datagrams;
      if (deliver(message, handler) <= began) queued += counters_.datagrams - earlier;
    }
    if (taken > 0) last_sender_ = {.host = ntohl(senders[taken - 1].sin_addr.s_addr)};
    stopped = taken == kSlots && stop && stop();
    if (taken < kSlots) clock_.emptied();
    if (taken < kSlots || stopped) break;
  }
  if (!stopped) learn_charge(queued_bytes, queued);
  watch_for_silence(counters_.datagrams > before);
  return counters_.datagrams - before;
}

void UdpReceiver::note_sender(msghdr& message) {
  const auto& from = *static_cast<const sockaddr_in*>(message.msg_name);
  const std::pair sender(
      UdpAddress{.host = ntohl(from.sin_addr.s_addr), .port = ntohs(from.sin_port)},
      find_control<in_pktinfo>(message, IPPROTO_IP, IP_PKTINFO).value_or(in_pktinfo()).ipi_spec_dst.s_addr);
  if (senders_.size() < kMostSenders && std::ranges::count(senders_, sender) == 0) senders_.push_back(sender);
}

void UdpReceiver::reply(ByteView datagram) {
  for (const auto& [sender, local] : std::exchange(senders_, {})) {
    sockaddr_in to = sender.to_socket_address();
    iovec bytes{const_cast<std::uint8_t*>(datagram.data()), datagram.size()};
    msghdr message{.msg_name = &to, .msg_namelen = sizeof to, .msg_iov = &bytes, .msg_iovlen = 1};
    // The routes may choose another of the machine's addresses, which a firewall would take for a stranger's.
    const in_pktinfo source{.ipi_spec_dst = {local}};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof source)> control{};
    if (local != INADDR_ANY) attach_control(message, control, IPPROTO_IP, IP_PKTINFO, source);
    sendmsg(socket_.get(), &message, 0);
  }
}

void UdpReceiver::watch_for_silence(bool heard) {
  const Instant now = local_now();
  if (!heard && now < silence_check_due_) return;
  silence_check_due_ = now + kSilence;
  if (heard) {
    heard_on_ = membership_ ? membership_->interface_index() : 0;
    silence_warning_.reset();
    return;
  }
  try {
    silence_warning_ = rejoin_and_diagnose();
  } catch (const std::runtime_error& error) {
    silence_warning_ = fmt::format("waiting to listen to {} again: {}", address().text(), error.what());
  }
}

std::optional<std::string> UdpReceiver::rejoin_and_diagnose() {
  const UdpAddress local = address();
  if (!membership_) {
    if (local.host >> 24U == IN_LOOPBACKNET) return std::nullopt;
    const std::string interface = interface_with(local);
    if (!heard_on_) return diagnose_silence(local, interface, false);
    if (local.host == INADDR_ANY) return std::nullopt;
    if (interface.empty()) throw InputError("this machine no longer has that address");
    return diagnose_stop(local, interface, last_sender_, {});
  }
  membership_->renew();
  const std::string interface = interface_name(membership_->interface_index());
  if (heard_on_ == membership_->interface_index())
    return diagnose_stop(local, interface, last_sender_, membership_->sources());
  return diagnose_silence(local, interface, routed_, membership_->sources());
}

void UdpReceiver::rejoin_with(UdpReceiver& other) {
  if (!membership_ || !other.membership_) return;
  other.membership_->leave();
  for (UdpReceiver* each : {this, &other}) {
    each->silence_check_due_ = {};
    each->watch_for_silence(false);
  }
}

ClockReading UdpReceiver::read_clocks() const {
  // A pause between the two clocks would shift every arrival, so read until there was none.
  constexpr Duration kTogether = std::chrono::microseconds(200);
  ClockReading reading;
  for (int attempt = 0; attempt < 8; ++attempt) {
    reading.local = local_now();
    reading.wall = wall_now();
    if (local_now() - reading.local < kTogether) break;
  }
  std::uint64_t expirations = 0;
  reading.stepped = read(step_alarm_.get(), &expirations, sizeof expirations) < 0 && errno == ECANCELED;
  return reading;
}

std::optional<Instant> UdpReceiver::deliver(mmsghdr& message, const Handler& handler) {
  const auto stamp = find_control<timespec>(message.msg_hdr, SOL_SOCKET, SCM_TIMESTAMPING);
  // The kernel takes a moment to start stamping for the first socket that asks.
  const auto arrival =
      stamp ? clock_.arrival(FeedTime(std::chrono::seconds(stamp->tv_sec) + Duration(stamp->tv_nsec)))
            : clock_.earliest();
  const auto segment =
      static_cast<std::size_t>(find_control<int>(message.msg_hdr, SOL_UDP, UDP_GRO).value_or(INT_MAX));
  ByteView rest(static_cast<const std::uint8_t*>(message.msg_hdr.msg_iov->iov_base), message.msg_len);
  while (!rest.empty()) {
    const ByteView datagram = rest.first(std::min(segment, rest.size()));
    rest = rest.subspan(datagram.size());
    ++(arrival ? counters_.datagrams : counters_.untimed);
    if (arrival) handler(datagram, *arrival);
  }
  return arrival;
}

void wait_for_any(const std::vector<int>& descriptors, Duration timeout) {
  std::vector<pollfd> readable;
  readable.reserve(descriptors.size());
  for (const int descriptor : descriptors) readable.push_back({.fd = descriptor, .events = POLLIN});
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  poll(readable.data(), readable.size(),
       static_cast<int>(std::clamp<std::int64_t>(milliseconds, 0, INT_MAX)));
}

UdpAddress UdpReceiver::address() const {
  sockaddr_in bound{};
  socklen_t length = sizeof bound;
  getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&bound), &length);
  return {.host = ntohl(bound.sin_addr.s_addr), .port = ntohs(bound.sin_port)};
}

// A rise counts at once, and a fall slowly.
void UdpReceiver::learn_charge(std::size_t queued_bytes, std::size_t datagrams) {
  constexpr std::size_t kLeastSample = 64;
  if (queued_bytes == 0 || datagrams < kLeastSample || datagrams >= kMaxDrain) return;
  charge_ = std::max(queued_bytes / datagrams, charge_ - charge_ / 4);
}

std::size_t UdpReceiver::capacity() const {
  return static_cast<std::size_t>(buffer_limit(socket_)) / charge_;
}

SocketCounters UdpReceiver::counters() const {
  SocketCounters counters = counters_;
  counters.kernel_drops = memory_figure(socket_, SK_MEMINFO_DROPS);
  return counters;
}

}  // namespace kestrel::os
