// Who a feed's servers are, and where they listen.
#pragma once

#include <array>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

namespace kestrel::config {

/// The bounds of a list that can change.
inline constexpr std::size_t kFewestServers = 3;
inline constexpr std::size_t kMostServers = 5;

/// One of the feed's servers.
struct ServerAddress {
  std::string name;
  std::string host = "127.0.0.1";
  std::uint16_t resp_port = 0;
  std::uint16_t status_port = 0;  ///< HTTP.
  std::uint16_t peer_port = 0;    ///< Between `kestrel serve` processes.
  std::uint16_t etcd_peer_port = 0;
  std::uint16_t supervisor_port = 0;  ///< Between the supervisors of the etcd members.
  std::string site;                   ///< A place that can be lost whole. Empty for all, or for none.

  bool operator==(const ServerAddress&) const = default;
};

/// With their keys in the settings, in the order in which they follow the first.
inline constexpr std::array<std::pair<const char*, std::uint16_t ServerAddress::*>, 5> kServerPorts{{
    {"port", &ServerAddress::resp_port},
    {"status_port", &ServerAddress::status_port},
    {"peer_port", &ServerAddress::peer_port},
    {"etcd_peer_port", &ServerAddress::etcd_peer_port},
    {"supervisor_port", &ServerAddress::supervisor_port},
}};

std::optional<ServerAddress> find_server(const std::vector<ServerAddress>& servers, std::string_view name);

struct ServerList {
  /// Counts the changes that the log has committed. Until the first, each server goes by its settings.
  std::uint64_t revision = 0;
  std::vector<ServerAddress> servers;

  [[nodiscard]] bool holds(const ServerAddress& server) const {
    return find_server(servers, server.name) == server;
  }
  [[nodiscard]] std::optional<std::size_t> place_of(std::string_view name) const;
  [[nodiscard]] std::vector<std::string> names() const;

  bool operator==(const ServerList&) const = default;
};

std::string encode_server_list(const ServerList& list);
/// No bytes give an empty list. Throws FormatError.
ServerList decode_server_list(std::string_view bytes);

/// Empty if the file is missing, damaged or not for this user. The other servers then supply the list.
ServerList read_server_list(const std::filesystem::path& file);
void write_server_list(const std::filesystem::path& file, const ServerList& list);

/// The list of a running server, which its supervisor changes. Safe to call from any thread.
class ServerDirectory {
 public:
  explicit ServerDirectory(ServerList list) : list_(std::move(list)) {}

  [[nodiscard]] ServerList get() const {
    const std::scoped_lock lock(mutex_);
    return list_;
  }
  void set(ServerList list) {
    const std::scoped_lock lock(mutex_);
    list_ = std::move(list);
  }

 private:
  mutable std::mutex mutex_;
  ServerList list_;
};

}  // namespace kestrel::config
