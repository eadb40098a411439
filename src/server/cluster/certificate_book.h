// The certificates with which servers have voted, so that those of a server which has left can be refused.
// The log and each disk hold the book, and mend each other, so it outlasts a restore and an empty disk.
#pragma once

#include <mutex>
#include <set>

#include "server/cluster/cluster_settings.h"
#include "server/etcd_log/etcd_client.h"

namespace kestrel::cluster {

class CertificateBook {
 public:
  /// `settings` are the supervisor's, whose list changes.
  explicit CertificateBook(const ClusterSettings& settings);

  /// Gives the log what it lacks, and the disk likewise if that is `writable`.
  void exchange(etcd_log::EtcdClient& member, bool writable);
  /// Call when the list has changed.
  void review();
  /// Any thread may call this.
  [[nodiscard]] Serials revoked() const;

 private:
  const ClusterSettings& settings_;
  std::set<std::string> notes_;  ///< Each is SERIAL/NAME/HOST or SERIAL/revoked.
  std::size_t stored_ = 0;
  mutable std::mutex mutex_;
  Serials revoked_;
};

}  // namespace kestrel::cluster
