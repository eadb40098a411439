// Reads the write-ahead log of a stopped etcd member, and raft's snapshot that it goes on from.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace kestrel::cluster {

struct WalContents {
  struct Entry {
    std::uint64_t index = 0;
    std::string request;  ///< Empty if the entry is raft's own.
  };

  std::vector<Entry> entries;  ///< In rising order, without those that a later leader overwrote.
  std::map<std::uint64_t, std::string> membership_changes;  ///< By index, however early.
  std::uint64_t last_term = 0;
  std::uint64_t last_index = 0;
  std::uint64_t committed_index = 0;  ///< As far as the member knew.
  std::uint64_t snapshot_index = 0;   ///< Of the newest snapshot, whether taken here or sent by a leader.
  std::uint64_t snapshot_term = 0;
  std::string damage;  ///< Why reading ended early. A torn last write is not damage.
};

/// Checks every record.
WalContents read_wal(const std::filesystem::path& folder);

/// The ids of the members that voted at the log's newest snapshot. Nothing if its file is missing or damaged.
std::optional<std::set<std::uint64_t>> read_snapshot_voters(const std::filesystem::path& folder,
                                                            const WalContents& wal);

}  // namespace kestrel::cluster
