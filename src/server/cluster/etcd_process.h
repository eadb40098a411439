// One run of etcd, as a child that dies with the thread that started it.
#pragma once

#include <sys/types.h>

#include "server/cluster/cluster_settings.h"
#include "server/cluster/log_folder.h"
#include "server/etcd_log/etcd.pb.h"

namespace kestrel::cluster {

struct EtcdProgram {
  std::filesystem::path path;
  std::uint32_t minor = 0;  ///< Of its version, 3.x.
};

struct EtcdLaunch {
  EtcdProgram program;
  std::filesystem::path folder;  ///< New and empty.
  std::string members;           ///< As name=url,name=url, this member included.
  std::string own_urls;          ///< As url,url.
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
  /// Leaves out its database's pages, which the system can drop. Zero if the system does not say.
  [[nodiscard]] std::uint64_t memory_bytes() const;
  [[nodiscard]] pid_t id() const { return id_; }
  /// Whether it has been sent a snapshot, and has put that in the place of its database.
  [[nodiscard]] bool has_taken_snapshot() const;
  struct Copy {
    std::uintmax_t bytes = 0;  ///< Of its database, and of any snapshot so far.
    bool receives_snapshot = false;
  };
  [[nodiscard]] Copy copy() const;
  /// Kills it and starts it again in its folder. Only for a learner, since a voter's disk is never trusted.
  void restart();
  /// Has it take no new connection with those certificates. Throws std::system_error.
  void refuse(const Serials& revoked);
  [[nodiscard]] const Serials& refused() const { return refused_; }

 private:
  void end();

  std::vector<std::string> command_;
  std::filesystem::path folder_;
  const os::Descriptor& lock_;
  os::Descriptor output_;
  pid_t id_ = 0;
  Serials refused_;
};

/// Searches PATH, and asks for the version, which may change while a server runs. Throws InputError unless it
/// is one whose files we can read.
EtcdProgram find_etcd();
/// Throws InputError if this server would listen on loopback, by its name, while others are elsewhere.
void require_reachable_name(const ClusterSettings& settings);
std::string peer_url(const ClusterSettings& settings, std::size_t server);
/// A joining etcd compares the members' lists of URLs with each other. For two lists of one length it
/// resolves the names, and waits 30 s for one that is gone. So a new member gets a number of URLs that none
/// of `members` has: `url`, and copies that differ in a user name, which etcd ignores.
std::vector<std::string> spell_for_joining(const std::string& url,
                                           const etcdserverpb::MemberListResponse& members);
/// The IPv4 address on which this server listens. Throws InputError.
std::string listen_address(const ClusterSettings& settings, std::uint16_t port);

}  // namespace kestrel::cluster
