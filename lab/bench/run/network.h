// The bench's own network. Nothing that a run sends can leave it.
#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "base/os/descriptor.h"

namespace kestrel::lab::bench {

/// Moves this process into a new network namespace, with loopback up. Without the privilege, it first makes
/// a user namespace. Call before any thread has started.
void enter_private_network();

/// The servers' hosts. They share the bench's namespace, or each has one of its own and can be cut off.
class Network {
 public:
  /// `log` takes what the `ip` command says.
  Network(std::size_t hosts, bool separate, std::filesystem::path log);

  [[nodiscard]] std::size_t size() const { return hosts_; }
  [[nodiscard]] bool separate() const { return !namespaces_.empty(); }
  [[nodiscard]] std::string address(std::size_t host) const;

  /// Sockets and processes that `action` makes belong to that host.
  void on_host(std::size_t host, const std::function<void()>& action) const;

  /// Packets in this one direction vanish without an error, or pass again.
  void set_blocked(std::size_t from, std::size_t to, bool blocked) const;

 private:
  void ip(const std::string& arguments) const;
  void attach(const std::string& interface, const std::string& address) const;

  std::size_t hosts_;
  std::filesystem::path log_;
  os::Descriptor home_;
  std::vector<os::Descriptor> namespaces_;
};

}  // namespace kestrel::lab::bench
