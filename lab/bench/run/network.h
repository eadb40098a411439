// The bench's own network. Nothing that a run sends can leave it.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "lab/bench/run/router.h"

namespace kestrel::lab::bench {

/// Moves this process into a new network namespace, with loopback up. Without the privilege, it first makes
/// a user namespace. Call before any thread has started.
void enter_private_network();

/// The servers' hosts. They share the bench's namespace, or each has one of its own and can be cut off.
/// Hosts in different sites reach each other through a Router. The bench itself is at no distance from any.
class Network {
 public:
  /// `log` takes what the `ip` command says.
  Network(Sites sites, bool separate, std::filesystem::path log);

  [[nodiscard]] std::size_t size() const { return sites_.servers(); }
  [[nodiscard]] const Sites& sites() const { return sites_; }
  [[nodiscard]] bool separate() const { return !namespaces_.empty(); }
  [[nodiscard]] std::string address(std::size_t host) const;
  /// By which another process can enter a separate host's namespace.
  [[nodiscard]] std::string namespace_file(std::size_t host) const;

  /// Sockets and processes that `action` makes belong to that host.
  void on_host(std::size_t host, const std::function<void()>& action) const;

  /// Packets in this one direction vanish without an error, or pass again.
  void set_blocked(std::size_t from, std::size_t to, bool blocked) const;
  /// Nothing passes to or from the host again.
  void unplug(std::size_t host) const;

 private:
  void ip(const std::string& arguments) const;
  void attach(const std::string& interface, const std::string& address) const;
  void join_sites();

  Sites sites_;
  std::filesystem::path log_;
  os::Descriptor home_;
  std::vector<os::Descriptor> namespaces_;
  std::unique_ptr<Router> router_;
};

}  // namespace kestrel::lab::bench
