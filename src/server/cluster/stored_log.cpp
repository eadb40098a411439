#include "server/cluster/stored_log.h"

#include <fmt/format.h>

#include "server/cluster/bolt_reader.h"
#include "server/cluster/etcd_disk.pb.h"
#include "server/cluster/wal_reader.h"

namespace kestrel::cluster {

namespace {

void replay_entries(WalContents& wal, AppliedPairs& applied) {
  for (const WalContents::Entry& entry : wal.entries) {
    if (entry.index <= applied.index) continue;
    if (entry.index != applied.index + 1) break;
    // What does not parse is a request of etcd's older API, with which members announce themselves.
    disk::RaftRequest request;
    if (request.ParseFromString(entry.request)) etcd_log::replay(request.transaction(), applied.pairs);
    applied.index = entry.index;
  }
  if (applied.index < wal.last_index) wal.damage = fmt::format("raft entry {} is missing", applied.index + 1);
}

/// The database has no checksums of its own.
void check_entries(StoredLog& log, const etcd_log::LogState& state) {
  log.position.head = state.trimmed;
  try {
    for (; log.position.head < state.head.version; ++log.position.head) {
      if (!log.entry(log.position.head + 1)) throw FormatError("an entry is missing from the log");
    }
  } catch (const FormatError& error) {
    log.damage = error.what();
  }
}

}  // namespace

std::optional<Bytes> StoredLog::entry(Version version) const {
  const auto found = pairs.find(etcd_log::entry_key(version));
  return found == pairs.end() ? std::nullopt : etcd_log::join_entry(version, found->second, pairs);
}

StoredLog read_stored_log(const std::filesystem::path& member_folder) {
  const std::filesystem::path snapshots = member_folder / "member" / "snap";
  AppliedPairs applied = read_database(snapshots / "db");
  WalContents wal = read_wal(member_folder / "member" / "wal", applied.index);
  // A leader's snapshot is saved under its index, then noted in the write-ahead log, then renamed.
  const std::filesystem::path received = snapshots / fmt::format("{:016x}.snap.db", wal.snapshot_index);
  if (wal.snapshot_index > applied.index && exists(received)) applied = read_database(received);
  replay_entries(wal, applied);

  const auto voters = read_snapshot_voters(snapshots, wal);
  const etcd_log::LogState state = etcd_log::read_state(applied.pairs);
  StoredLog log{{state.head.lineage, state.generation, wal.last_term, applied.index},
                std::move(applied.pairs),
                wal.damage,
                voters ? read_members(applied.members, *voters, wal) : StoredMembers()};
  check_entries(log, state);
  return log;
}

}  // namespace kestrel::cluster
