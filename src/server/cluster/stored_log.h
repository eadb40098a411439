// The whole log in a stopped member's folder: what it had applied, and every entry after that, whether or
// not the member knew it to be committed. etcd's own --force-new-cluster drops those last ones.
#pragma once

#include <filesystem>

#include "server/cluster/member_status.h"
#include "server/cluster/stored_members.h"
#include "server/etcd_log/log_layout.h"

namespace kestrel::cluster {

struct StoredLog {
  LogPosition position;
  etcd_log::LogState state;
  etcd_log::KeyValues pairs;
  std::string damage;     ///< If set, the log is sound as far as `position.head`, but may have gone further.
  StoredMembers members;  ///< Empty if the disk cannot say who votes.
  Version committed = 0;  ///< As far as the member knew.
  bool opened = false;    ///< A majority had joined it. Only a LogFolder can tell.

  /// Gives nothing if the entry is not kept.
  [[nodiscard]] std::optional<Bytes> entry(Version version) const;
};

/// Moves out the first pairs, as many as etcd takes in one transaction.
etcd_log::KeyValues take_batch(etcd_log::KeyValues& pairs);

/// Throws FormatError or std::system_error if nothing can be read, or if the member never got a whole copy.
StoredLog read_stored_log(const std::filesystem::path& member_folder);

}  // namespace kestrel::cluster
