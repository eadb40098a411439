// The certificates that servers have been given, so that those of a server which has left can be refused.
// The log and each disk hold the book, and mend each other, so it outlasts a restore and an empty disk.
#pragma once

#include <atomic>
#include <mutex>

#include "server/cluster/certificate_notes.h"
#include "server/cluster/cluster_settings.h"
#include "server/etcd_log/etcd_client.h"
#include "server/etcd_log/transaction.h"

namespace kestrel::cluster {

inline constexpr const char* kOwnCertificateRevoked =
    "its certificate has been revoked. If it is still meant to be a server, replace its tls folder with "
    "one from `kestrel certify`, and restart it";

/// Adds the grant to a change of the list.
void put_certificate(etcd_log::EtcdClient& member, etcd_log::EtcdTransaction& change, const Grant& grant);
/// Says whether the log is known to hold the grant.
bool commit_certificate(etcd_log::EtcdClient& member, const Grant& grant, Duration timeout);

class CertificateBook {
 public:
  /// `settings` are the supervisor's, whose list changes.
  explicit CertificateBook(const ClusterSettings& settings);

  /// Gives the log what it lacks, and the disk likewise if that is `writable`.
  void exchange(etcd_log::EtcdClient& member, bool writable);
  /// A voter refuses these. So does this server, until it has read the log for itself.
  void hear_of(const Serials& revoked);
  /// Call when the list has changed.
  void review();
  /// Any thread may call these two.
  [[nodiscard]] Serials revoked() const;
  /// The log or the disk says that this server's own certificate is revoked, so the others refuse its calls.
  [[nodiscard]] bool shuts_self_out() const { return shuts_self_out_; }

 private:
  const ClusterSettings& settings_;
  CertificateNotes notes_;
  std::size_t stored_ = notes_.texts().size();
  Serials heard_;
  std::atomic<bool> shuts_self_out_ = false;
  mutable std::mutex mutex_;
  Serials revoked_;
};

}  // namespace kestrel::cluster
