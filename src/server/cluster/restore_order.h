// What a restore tells a running server to start again from.
#pragma once

#include "server/cluster/member_status.h"

namespace kestrel::cluster {

struct RestoreOrder {
  Checkpointed state;
  /// The servers that the feed goes on without. No disk keeps this, since an old copy of that disk would then
  /// start a log of its own.
  std::vector<std::string> left_out;
  std::vector<std::string> recipients;  ///< Every server to which this restore gives a permit.
  config::ServerList servers;  ///< The latest list that the command found, with those that are left out.
  /// If the state was read from stopped logs: a server obeys only while it is in one of these stops.
  std::vector<std::uint64_t> stops;
  std::set<std::string> revoked;    ///< The certificates that the restored state knows to be.
  bool spares_running_log = false;  ///< A server whose member runs does not obey. Only the command sets this.
};

}  // namespace kestrel::cluster
