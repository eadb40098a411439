#include "server/cluster/stored_members.h"

#include <map>
#include <nlohmann/json.hpp>

#include "base/record/bytes.h"
#include "server/cluster/etcd_disk.pb.h"

namespace kestrel::cluster {

namespace {

using etcdserverpb::Member;
using Members = std::map<std::uint64_t, Member>;

Member parse_member(const nlohmann::json& record) {
  Member member;
  // Damage can turn the id into a real number. `get` would cast that, however large.
  member.set_id(record.at("id").get_ref<const std::uint64_t&>());
  member.set_name(record.value("name", ""));
  member.set_is_learner(record.value("isLearner", false));
  for (const auto& url : record.at("peerURLs")) member.add_peer_urls(url.get<std::string>());
  return member;
}

/// An id is added, promoted and removed at most once, so a change that has been applied may be applied again.
void apply_change(const std::string& bytes, bool committed, Members& members, StoredMembers& last) {
  disk::MembershipChange change;
  if (!change.ParseFromString(bytes)) throw FormatError("a change of membership cannot be parsed");
  members.erase(last.leaving);
  last = {.pending = !committed};
  if (change.type() == disk::MembershipChange::REMOVE) {
    last.leaving = change.member();
    if (committed) members.erase(change.member());
  } else if (const auto record = nlohmann::json::parse(change.record()); !record.value("isPromote", false)) {
    members.try_emplace(change.member(), parse_member(record));
  } else if (members.contains(change.member())) {
    members[change.member()].set_is_learner(false);
    last.promoted = change.member();
  }
}

}  // namespace

StoredMembers read_members(std::span<const std::string> applied,
                           const std::set<std::uint64_t>& snapshot_voters, const WalContents& wal) {
  Members members;
  StoredMembers stored;
  try {
    for (const std::string& record : applied) {
      Member member = parse_member(nlohmann::json::parse(record));
      if (snapshot_voters.contains(member.id())) member.set_is_learner(false);
      members[member.id()] = member;
    }
    // Raft's own files have checksums, and they name every voter, if only by its id.
    for (const std::uint64_t voter : snapshot_voters) members[voter].set_id(voter);
    for (const auto& [index, change] : wal.membership_changes)
      apply_change(change, index <= wal.committed_index, members, stored);
  } catch (const nlohmann::json::exception& error) {
    throw FormatError(std::string("a member's record cannot be parsed: ") + error.what());
  }
  for (const auto& [id, member] : members) *stored.list.add_members() = member;
  return stored;
}

}  // namespace kestrel::cluster
