#include "lab/bench/run/network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <boost/algorithm/string/split.hpp>
#include <fstream>

#include "base/os/udp_address.h"
#include "lab/bench/run/process.h"

namespace kestrel::lab::bench {
namespace {

void write_setting(const std::string& file, const std::string& text) {
  std::ofstream stream(file);
  if (!(stream << text << std::flush)) os::throw_errno("cannot write " + file);
}

void raise_loopback() {
  const os::Descriptor socket = os::open_udp_socket();
  ifreq request{};
  std::memcpy(request.ifr_name, "lo", 2);
  request.ifr_flags = IFF_UP | IFF_LOOPBACK | IFF_MULTICAST;
  if (ioctl(socket.get(), SIOCSIFFLAGS, &request) != 0) os::throw_errno("cannot bring loopback up");
}

os::Descriptor current_namespace() {
  return {open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "cannot open the network namespace"};
}

void enter(const os::Descriptor& space) {
  if (setns(space.get(), CLONE_NEWNET) != 0) os::throw_errno("cannot change network namespace");
}

}  // namespace

void enter_private_network() {
  if (unshare(CLONE_NEWNET) != 0) {
    const auto user = getuid();
    const auto group = getgid();
    if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) {
      os::throw_errno("cannot make a network namespace, which needs root or unprivileged user namespaces");
    }
    write_setting("/proc/self/setgroups", "deny");
    write_setting("/proc/self/uid_map", fmt::format("0 {} 1", user));
    write_setting("/proc/self/gid_map", fmt::format("0 {} 1", group));
  }
  raise_loopback();
}

Network::Network(Sites sites, bool separate, std::filesystem::path log)
    : sites_(std::move(sites)), log_(std::move(log)), home_(current_namespace()) {
  if (!separate) return;
  ip("link add name switch type bridge");
  attach("switch", "127.1.0.254");
  for (std::size_t host = 0; host < size(); ++host) {
    if (unshare(CLONE_NEWNET) != 0) os::throw_errno("cannot make a network namespace");
    namespaces_.emplace_back(current_namespace());
    raise_loopback();
    enter(home_);
    ip(fmt::format("link add name port{} up master switch type veth peer name cable netns {}", host,
                   namespace_file(host)));
    on_host(host, [&] { attach("cable", address(host)); });
  }
  if (sites_.count() > 1) join_sites();
}

void Network::join_sites() {
  std::vector<os::Descriptor> tunnels;
  for (std::size_t host = 0; host < size(); ++host) {
    on_host(host, [&] {
      tunnels.push_back(open_tunnel("far"));
      ip("link set far txqueuelen 10000 up");
      for (std::size_t other = 0; other < size(); ++other) {
        if (sites_.site_of(other) != sites_.site_of(host))
          ip(fmt::format("route add {} dev far src {}", address(other), address(host)));
      }
    });
  }
  router_ = std::make_unique<Router>(sites_, std::move(tunnels));
}

std::string Network::namespace_file(std::size_t host) const {
  return fmt::format("/proc/{}/fd/{}", getpid(), namespaces_.at(host).get());
}

// The hosts keep loopback addresses, so that a fault run has the very settings of any other run.
void Network::attach(const std::string& interface, const std::string& address) const {
  write_setting("/proc/sys/net/ipv4/conf/all/route_localnet", "1");
  ip("address del 127.0.0.1/8 dev lo");
  ip("address add 127.0.0.1/32 dev lo");
  ip(fmt::format("address add {}/24 dev {} scope global", address, interface));
  ip(fmt::format("link set {} up", interface));
}

std::string Network::address(std::size_t host) const {
  return separate() ? fmt::format("127.1.0.{}", host + 1) : "127.0.0.1";
}

void Network::on_host(std::size_t host, const std::function<void()>& action) const {
  if (separate()) enter(namespaces_.at(host));
  try {
    action();
  } catch (...) {
    enter(home_);
    throw;
  }
  if (separate()) enter(home_);
}

// Within a site, the sender is given a hardware address for the receiver that nobody has.
void Network::set_blocked(std::size_t from, std::size_t to, bool blocked) const {
  if (sites_.site_of(from) != sites_.site_of(to)) return router_->set_blocked(from, to, blocked);
  on_host(from, [&] {
    ip(fmt::format("neighbour replace {} dev cable lladdr 02:00:00:00:00:ff nud permanent", address(to)));
    if (!blocked) ip(fmt::format("neighbour del {} dev cable", address(to)));
  });
}

void Network::unplug(std::size_t host) const {
  ip(fmt::format("link set port{} down", host));
  for (std::size_t other = 0; router_ && other < size(); ++other) {
    router_->set_blocked(host, other, true);
    router_->set_blocked(other, host, true);
  }
}

void Network::ip(const std::string& arguments) const {
  CommandLine command;
  boost::algorithm::split(command, "ip " + arguments, [](char letter) { return letter == ' '; });
  run_to_end(command, log_);
}

}  // namespace kestrel::lab::bench
