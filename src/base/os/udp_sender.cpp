#include "base/os/udp_sender.h"

#include <fmt/format.h>
#include <linux/errqueue.h>
#include <linux/sockios.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>

#include "base/os/channel_group.h"
#include "base/os/clock.h"
#include "base/os/socket_control.h"
#include "base/record/assert.h"
#include "base/record/keys_channel.h"

namespace kestrel::os {
namespace {

// The kernel's limits on one UDP_SEGMENT call.
constexpr std::size_t kMaxBatchDatagrams = 64;
constexpr std::size_t kMaxBatchBytes = 65'000;

constexpr int kSendBufferBytes = 4 * 1024 * 1024;
constexpr std::size_t kMostReplyBytes = 1500;
constexpr int kMostReplies = 512;
constexpr Duration kBetweenChoices = std::chrono::milliseconds(100);

/// How many datagrams from the front can go together: those of one size, and then perhaps a shorter one.
std::size_t batch_length(std::span<const Bytes> datagrams) {
  const std::size_t size = datagrams.front().size();
  if (size == 0) return 1;
  const std::size_t most = std::min({datagrams.size(), kMaxBatchDatagrams, kMaxBatchBytes / size});
  std::size_t count = 1;
  while (count < most && datagrams[count].size() == size) ++count;
  if (count < most && !datagrams[count].empty() && datagrams[count].size() < size) ++count;
  return count;
}

/// Gives whether there were any, and leaves in `bounce` the last that says a datagram found no receiver.
bool take_queued_errors(const Descriptor& socket, int& bounce) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(sock_extended_err) + sizeof(sockaddr_in))> control{};
  for (bool any = false;; any = true) {
    msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
    if (recvmsg(socket.get(), &message, MSG_ERRQUEUE) < 0) return any;
    sock_extended_err error{};
    if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) std::memcpy(&error, CMSG_DATA(header), sizeof error);
    // After "fragmentation needed" the kernel makes smaller packets by itself.
    if (error.ee_origin == SO_EE_ORIGIN_ICMP && error.ee_errno != EMSGSIZE)
      bounce = static_cast<int>(error.ee_errno);
  }
}

/// Gives errno, or zero.
int send_segments(const Descriptor& socket, UdpAddress destination, std::span<const Bytes> batch,
                  int& bounce) {
  std::array<iovec, kMaxBatchDatagrams> pieces{};
  for (std::size_t index = 0; index < batch.size(); ++index) {
    pieces[index] = {const_cast<std::uint8_t*>(batch[index].data()), batch[index].size()};
  }
  sockaddr_in address = destination.to_socket_address();
  msghdr message{.msg_name = &address,
                 .msg_namelen = sizeof address,
                 .msg_iov = pieces.data(),
                 .msg_iovlen = batch.size()};
  const auto segment = static_cast<std::uint16_t>(batch.front().size());
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof segment)> control{};
  if (batch.size() > 1) attach_control(message, control, SOL_UDP, UDP_SEGMENT, segment);
  if (sendmsg(socket.get(), &message, 0) >= 0) return 0;
  const int error = errno;
  // With IP_RECVERR, an ICMP error about an earlier datagram fails this call, which must not cost these ones.
  if (!take_queued_errors(socket, bounce)) return error;
  return sendmsg(socket.get(), &message, 0) < 0 ? errno : 0;
}

}  // namespace

UdpSender::UdpSender(const SenderSettings& settings)
    : is_report_(settings.is_report),
      channel_of_(settings.channel_of),
      channel_step_(settings.channel_step),
      interface_(settings.interface) {
  for (const UdpAddress& destination : settings.destinations) {
    if (destination.port == 0) throw InputError(fmt::format("cannot send to {}: port 0", destination.text()));
    Descriptor socket = open_udp_socket();
    set_option(socket, SOL_SOCKET, SO_SNDBUF, kSendBufferBytes, "send buffer");
    set_option(socket, IPPROTO_IP, IP_TOS, settings.dscp << 2, "DSCP");  // The low two bits are for ECN.
    set_option(socket, IPPROTO_IP, IP_MULTICAST_TTL, settings.hops, "multicast hops");
    // No ICMP error comes back from a group or over a one-way link, so a narrower hop must fragment.
    set_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT, "fragmenting");
    // Otherwise the kernel reports success for a datagram that the interface's queue has dropped.
    set_option(socket, IPPROTO_IP, IP_RECVERR, 1, "reports of errors");
    lines_.push_back({destination, std::move(socket)});
  }
  choose_interface();
}

void UdpSender::choose_interface() {
  const ip_mreqn interface = find_interface(interface_);
  for (const Line& line : lines_)
    set_option(line.socket, IPPROTO_IP, IP_MULTICAST_IF, interface, "multicast interface");
}

void UdpSender::choose_interface_again() {
  if (local_now() < next_choice_) return;
  next_choice_ = local_now() + kBetweenChoices;
  try {
    choose_interface();
  } catch (const std::runtime_error& error) {
    counters_.last_error = error.what();
  }
}

bool UdpSender::send(std::span<const Bytes> datagrams) {
  const std::uint64_t failed_before = counters_.failed;
  while (!datagrams.empty()) {
    std::span<const Bytes> batch = datagrams.first(batch_length(datagrams));
    const auto goes_elsewhere = [&, way = way_of(batch.front())](ByteView next) {
      return way_of(next) != way;
    };
    batch = {batch.begin(), std::ranges::find_if(batch, goes_elsewhere)};
    for (const Line& line : lines_) send_batch(line, batch);
    datagrams = datagrams.subspan(batch.size());
  }
  if (counters_.failed == failed_before) return true;
  choose_interface_again();
  return false;
}

void UdpSender::redirect(UdpAddress destination) {
  KESTREL_ASSERT(lines_.size() == 1);
  lines_.front().destination = destination;
  take_reply();
  bounce_ = 0;
}

Bytes UdpSender::take_reply() {
  std::array<std::uint8_t, kMostReplyBytes> buffer{};
  Bytes latest;
  for (const Line& line : lines_) {
    for (int taken = 0; taken < kMostReplies; ++taken) {
      const ssize_t size = recv(line.socket.get(), buffer.data(), buffer.size(), 0);
      if (size < 0 && errno == EAGAIN) break;
      // An ICMP error fails whichever call comes first.
      if (size < 0) take_queued_errors(line.socket, bounce_);
      if (size >= 0) latest.assign(buffer.begin(), buffer.begin() + size);
    }
  }
  return latest;
}

bool UdpSender::holds_packets() const {
  return std::ranges::any_of(lines_, [](const Line& line) {
    int bytes = 0;
    return ioctl(line.socket.get(), SIOCOUTQ, &bytes) == 0 && bytes > 0;
  });
}

std::pair<std::uint8_t, bool> UdpSender::way_of(ByteView datagram) const {
  const std::uint8_t channel =
      channel_of_ != nullptr ? channel_of_(datagram).value_or(kRestChannel) : kRestChannel;
  return {channel <= kKeysChannel ? channel : kRestChannel, is_report_ != nullptr && is_report_(datagram)};
}

UdpAddress UdpSender::address_for(const Line& line, ByteView datagram) const {
  const auto [channel, apart] = way_of(datagram);
  const UdpAddress address = channel_group(line.destination, channel, channel_step_);
  return apart && address.is_multicast() ? address.for_reports() : address;
}

void UdpSender::send_batch(const Line& line, std::span<const Bytes> batch) {
  const int error = send_segments(line.socket, address_for(line, batch.front()), batch, bounce_);
  if (error == 0) {
    counters_.datagrams += batch.size();
  } else if (batch.size() > 1 && (error == EIO || error == EINVAL || error == EMSGSIZE)) {
    // The kernel does not segment for a route without checksum offload, or with a smaller MTU.
    for (const Bytes& datagram : batch) send_batch(line, {&datagram, 1});
  } else {
    counters_.failed += batch.size();
    counters_.last_code = error;
    counters_.last_error =
        fmt::format("cannot send to {}: {}", line.destination.text(), std::generic_category().message(error));
  }
}

}  // namespace kestrel::os
