// Who votes, according to a stopped member's disk.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "server/cluster/wal_reader.h"
#include "server/etcd_log/etcd.pb.h"

namespace kestrel::cluster {

struct StoredMembers {
  etcdserverpb::MemberListResponse
      list;                    ///< After every change in the log, but with the one that is leaving.
  std::uint64_t promoted = 0;  ///< The member that the last change promotes.
  std::uint64_t leaving = 0;   ///< The one that it removes, unless that is known to be committed.
  bool pending = false;        ///< The last change is not known to be committed.
};

/// `applied` holds the members in the database, where etcd 3.5.1 to 3.5.19 never record a promotion. Raft's
/// own files do: each is among `snapshot_voters` or still in the log. Throws FormatError.
StoredMembers read_members(std::span<const std::string> applied,
                           const std::set<std::uint64_t>& snapshot_voters, const WalContents& wal);

}  // namespace kestrel::cluster
