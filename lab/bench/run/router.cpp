#include "lab/bench/run/router.h"

#include <fcntl.h>
#include <net/if.h>
// clang-format off
#include <linux/if_tun.h>
// clang-format on
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "base/os/clock.h"

namespace kestrel::lab::bench {
namespace {

// With the offloads, TCP hands over up to 64 KiB at once, after a header that the receiving device
// understands.
constexpr std::size_t kOffloadHeaderBytes = 10;
constexpr std::size_t kLargestTunnelPacket = kOffloadHeaderBytes + 65'536;
constexpr std::size_t kLastByteOfDestination = kOffloadHeaderBytes + 19;
constexpr std::size_t kMostPacketsInFlight = 50'000;
constexpr int kPacketsInOneTurn = 32;

}  // namespace

os::Descriptor open_tunnel(std::string_view name) {
  os::Descriptor tunnel(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "sites need /dev/net/tun");
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  if (ioctl(tunnel.get(), TUNSETIFF, &request) != 0 ||
      ioctl(tunnel.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) != 0)
    os::throw_errno("cannot make a TUN device");
  return tunnel;
}

Router::Router(Sites sites, std::vector<os::Descriptor> tunnels)
    : sites_(std::move(sites)),
      tunnels_(std::move(tunnels)),
      blocked_(tunnels_.size() * tunnels_.size()),
      received_(kLargestTunnelPacket, '\0'),
      thread_([this](const std::stop_token& stop) { carry(stop); }) {}

void Router::carry(const std::stop_token& stop) {
  constexpr Duration kLongestSleep = std::chrono::milliseconds(50);
  std::vector<pollfd> devices;
  for (const os::Descriptor& tunnel : tunnels_) devices.push_back({tunnel.get(), POLLIN});
  while (!stop.stop_requested()) {
    const Instant time = os::local_now();
    for (; !in_flight_.empty() && in_flight_.begin()->first <= time; in_flight_.erase(in_flight_.begin())) {
      const auto& [host, packet] = in_flight_.begin()->second;
      std::ignore = write(tunnels_[host].get(), packet.data(), packet.size());  // A failure is a lost packet.
    }
    const Duration until_next =
        in_flight_.empty() ? kLongestSleep : in_flight_.begin()->first - os::local_now();
    const timespec sleep{0, std::clamp(until_next, Duration::zero(), kLongestSleep).count()};
    if (ppoll(devices.data(), devices.size(), &sleep, nullptr) <= 0) continue;
    for (std::size_t host = 0; host < devices.size(); ++host) {
      if (devices[host].revents != 0) take_from(host);
    }
  }
}

void Router::take_from(std::size_t host) {
  for (int taken = 0; taken < kPacketsInOneTurn; ++taken) {
    const ssize_t size = read(tunnels_[host].get(), received_.data(), received_.size());
    if (std::cmp_less_equal(size, kLastByteOfDestination)) return;
    const bool is_ipv4 = static_cast<std::uint8_t>(received_[kOffloadHeaderBytes]) / 16 == 4;
    const std::size_t to = static_cast<std::uint8_t>(received_[kLastByteOfDestination] - 1);
    if (!is_ipv4 || to >= tunnels_.size() || blocked_[host * tunnels_.size() + to] ||
        in_flight_.size() >= kMostPacketsInFlight)
      continue;
    in_flight_.emplace(os::local_now() + sites_.delay(host, to), std::pair(to, received_.substr(0, size)));
  }
}

}  // namespace kestrel::lab::bench
