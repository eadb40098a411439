// One run of etcd, as a child that dies with the thread that started it.
#pragma once

#include <sys/types.h>

#include "server/cluster/cluster_settings.h"
#include "server/cluster/log_folder.h"

namespace kestrel::cluster {

struct EtcdProgram {
  std::filesystem::path path;
  std::uint32_t minor = 0;  ///< Of its version, 3.x.
};

struct EtcdLaunch {
  EtcdProgram program;
  std::filesystem::path folder;  ///< New and empty.
  std::string members;           ///< As name=url,name=url, this member included.
  bool seeds = false;            ///< It starts a cluster rather than join one.
};

class EtcdProcess {
 public:
  EtcdProcess(const ClusterSettings& settings, const LogFolder& home, const EtcdLaunch& launch);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  /// Kills it and waits for its end.
  ~EtcdProcess();

  /// Also keeps its output file within bounds.
  bool is_running();

 private:
  os::Descriptor output_;
  pid_t id_ = 0;
};

/// Searches PATH, and asks for the version, which may change while a server runs. Throws InputError unless it
/// is one whose files we can read.
EtcdProgram find_etcd();
std::string peer_url(const ClusterSettings& settings, std::size_t server);
/// The IPv4 address on which this server listens. Throws InputError.
std::string listen_address(const ClusterSettings& settings, std::uint16_t port);

}  // namespace kestrel::cluster
