// Runs a server's etcd member under the rule for old and empty disks, and gives the server its log.
#pragma once

#include <memory>

#include "server/cluster/cluster_settings.h"
#include "server/cluster/restore_order.h"
#include "server/etcd_log/replicated_log.h"

namespace kestrel::cluster {

class Supervisor {
 public:
  /// Returns at once and works on its own threads. Throws InputError if a port or the folder is taken, or if
  /// etcd is not installed. The member dies with this process.
  explicit Supervisor(ClusterSettings settings);
  /// Passes on etcd's leadership first, so that a planned stop costs no election.
  ~Supervisor();
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

  /// The same object for the supervisor's life. While the member is not a voter, its calls time out.
  etcd_log::ReplicatedLog& log();

  /// A sentence for the operator: what the member is doing, or what it waits for.
  [[nodiscard]] std::string describe() const;

  /// The state in the staging file, once a restore has ordered this server to go on from it. The owner must
  /// then stop the server, give its disk that checkpoint with a permit, and start it again.
  [[nodiscard]] std::optional<RestoreOrder> ordered_restore() const;

  /// A command is about to move or remove this server. The owner must hand over its work, and then say so.
  [[nodiscard]] bool must_leave() const;
  void note_left();
  /// The list no longer has this server at this address, or its certificate is revoked, so the member has
  /// stopped for good.
  [[nodiscard]] bool is_displaced() const;
  /// Another server has told this one of a list of servers that is later than its own.
  [[nodiscard]] bool has_heard_later_list() const;
  /// The certificates of the servers that have left.
  [[nodiscard]] Serials revoked() const;
  /// Call with the last version that the server has heard of. No log that lacks it goes on unasked.
  void note_aired(const Landmark& aired);
  /// The server is being shut down in good order. Otherwise its end is a crash, and its site is not known to
  /// be off.
  void note_shutdown();

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::cluster
