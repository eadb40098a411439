// What a server's core is told of its machine at each step, since it reads no clock, disk or socket.
#pragma once

#include <optional>

#include "base/record/basics.h"
#include "server/failover/reach.h"

namespace kestrel::engine {

/// The newest checkpoint that this process has written or read back whole.
struct HeldCheckpoint {
  Lineage lineage = 0;
  Version version = 0;
  std::uintmax_t bytes = 0;
};

struct Gauges {
  Instant now;
  FeedTime wall;              ///< At `now`.
  bool synchronised = false;  ///< The kernel's word on `wall`.
  bool disk_full = false;
  failover::Reach reach;
  std::optional<HeldCheckpoint> checkpoint;
  bool writing_checkpoint = false;
  bool log_reachable = false;  ///< These are as etcd_log::ReplicatedLog gives them.
  Instant commit_timed_at;     ///< It is read first, so that an older figure never passes for a newer one.
  Duration commit_time{};
  double quota_used = 0;
  std::uint64_t log_memory_bytes = 0;
  bool slow_disk = false;
  Version log_trimmed = 0;
  std::vector<std::string> servers_off;
  std::vector<std::string> unstarted_servers;
  Duration sender_lag{};  ///< Since the maker of packets last finished a turn.

  /// Whether this disk lacks entries that follow its checkpoint.
  [[nodiscard]] bool has_hole() const { return checkpoint && checkpoint->version < log_trimmed; }
};

}  // namespace kestrel::engine
