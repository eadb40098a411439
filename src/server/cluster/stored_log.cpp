#include "server/cluster/stored_log.h"

#include <fmt/format.h>

#include <ranges>

#include "server/cluster/bolt_reader.h"
#include "server/cluster/etcd_disk.pb.h"
#include "server/cluster/wal_reader.h"

namespace kestrel::cluster {

namespace {

/// What does not parse is a request of etcd's older API, with which members announce themselves.
etcdserverpb::TxnRequest transaction_of(const WalContents::Entry& entry) {
  disk::RaftRequest request;
  return request.ParseFromString(entry.request) ? std::move(*request.mutable_transaction())
                                                : etcdserverpb::TxnRequest();
}

void replay_entries(const WalContents& wal, std::uint64_t last, AppliedPairs& applied) {
  for (const WalContents::Entry& entry : wal.entries) {
    if (entry.index <= applied.index) continue;
    if (entry.index != applied.index + 1 || entry.index > last) break;
    etcd_log::replay(transaction_of(entry), applied.pairs);
    applied.index = entry.index;
  }
}

/// Moves the head on through the sound entries, and throws unless they are those that the state names.
void check_entries(StoredLog& log) {
  Version& head = log.position.head;
  for (Epoch epoch = 0; log.entry(head + 1); ++head) {
    const Epoch next = etcd_log::EntryLabel::read(log.pairs.at(etcd_log::entry_key(head + 1))).epoch;
    if (next < std::exchange(epoch, next) || next > log.state.head.epoch)
      log.damage = fmt::format("entry {} is of an impossible epoch", head + 1);
  }
  if (head != log.state.head.version)
    throw FormatError(fmt::format("the entries end at {}, and the head is {}", head, log.state.head.version));
}

/// A database can lose its newest writes whole, or claim a raft entry that it has not applied. The
/// write-ahead log, which has checksums, then holds a step onwards that is later than the one which led to
/// this state.
void check_last_step(const WalContents& wal, const etcd_log::KeyValues& pairs) {
  for (const WalContents::Entry& entry : std::views::reverse(wal.entries)) {
    const etcdserverpb::TxnRequest transaction = transaction_of(entry);
    for (const auto& operation : transaction.success()) {
      const std::string& key = operation.put().key();
      if (key != etcd_log::kHeadKey && key != etcd_log::kEpochKey) continue;
      if (transaction.compare().empty()) return;  // A seed wrote it.
      if (etcd_log::would_succeed(transaction, pairs))
        throw FormatError(fmt::format("the database lacks raft entry {}", entry.index));
      if (key == etcd_log::kHeadKey && pairs.at(key) == operation.put().value()) return;
    }
  }
}

/// The database has no checksums of its own.
void check_database(StoredLog& log, const WalContents& wal) {
  try {
    check_entries(log);
    etcd_log::check_not_stuck(etcd_log::read_state(log.pairs), log.pairs);
    check_last_step(wal, log.pairs);
  } catch (const FormatError& error) {
    log.damage = error.what();
  }
}

}  // namespace

std::optional<Bytes> StoredLog::entry(Version version) const {
  const auto found = pairs.find(etcd_log::entry_key(version));
  return found == pairs.end() ? std::nullopt : etcd_log::join_entry(version, found->second, pairs);
}

etcd_log::KeyValues take_batch(etcd_log::KeyValues& pairs) {
  // Within etcd's limits of 128 operations and 1.5 MB.
  constexpr std::size_t kMostPairs = 120;
  constexpr std::size_t kEnoughBytes = 1'000'000;
  etcd_log::KeyValues batch;
  for (std::size_t bytes = 0; !pairs.empty() && bytes < kEnoughBytes && batch.size() < kMostPairs;) {
    bytes += pairs.begin()->second.size();
    batch.insert(pairs.extract(pairs.begin()));
  }
  return batch;
}

StoredLog read_stored_log(const std::filesystem::path& member_folder) {
  const std::filesystem::path snapshots = member_folder / "member" / "snap";
  AppliedPairs applied = read_database(snapshots / "db");
  WalContents wal = read_wal(member_folder / "member" / "wal");
  // A leader's snapshot is saved under its index, then noted in the write-ahead log, then renamed.
  const std::filesystem::path received = snapshots / fmt::format("{:016x}.snap.db", wal.snapshot_index);
  if (wal.snapshot_index > applied.index && exists(received)) applied = read_database(received);
  replay_entries(wal, wal.committed_index, applied);
  const std::string committed = etcd_log::find_checked(applied.pairs, etcd_log::kHeadKey).value_or("0");
  replay_entries(wal, UINT64_MAX, applied);
  if (applied.index < wal.last_index) wal.damage = fmt::format("raft entry {} is missing", applied.index + 1);

  const auto voters = read_snapshot_voters(snapshots, wal);
  const etcd_log::LogState state = etcd_log::read_unchecked_state(applied.pairs);
  StoredLog log{{.lineage = state.head.origin,
                 .generation = state.generation,
                 .term = wal.last_term,
                 .index = std::min(applied.index, wal.last_index),
                 .head = state.trimmed,
                 .branch = state.head.lineage,
                 .name = state.head.name},
                state,
                std::move(applied.pairs),
                wal.damage,
                voters ? read_members(applied.members, *voters, wal) : StoredMembers(),
                std::strtoull(committed.c_str(), nullptr, 10)};
  for (const auto& [key, value] : log.pairs) log.position.bytes += key.size() + value.size();
  check_database(log, wal);
  return log;
}

}  // namespace kestrel::cluster
