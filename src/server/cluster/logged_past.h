// What a log notes of its own past, by which disks that do not belong with it are known.
#pragma once

#include "server/cluster/member_status.h"
#include "server/etcd_log/etcd_client.h"
#include "server/etcd_log/log_layout.h"

namespace kestrel::cluster {

/// The latest lineages of the log with that head. The last is its own, and has no end.
std::vector<Ancestor> history_in(const etcd_log::KeyValues& pairs, const etcd_log::LogHead& head);
std::vector<Ancestor> read_history(etcd_log::EtcdClient& member, const etcd_log::LogHead& head);
/// Notes that the head's lineage ends there. Call before the log branches.
void end_lineage(const etcd_log::LogHead& head, etcd_log::KeyValues& pairs);

/// Notes how many servers are listed as the generation begins.
void note_seeded_for(std::size_t servers, etcd_log::KeyValues& pairs);
/// Zero if the log has no such note.
std::uint32_t seeded_for_in(const etcd_log::KeyValues& pairs);

/// Notes that the server's disk has that version. Says whether the note has committed.
bool commit_held(etcd_log::EtcdClient& member, const std::string& server, Version version, Duration timeout);
/// By each server's place in the list.
std::array<Version, config::kMostServers> held_in(const etcd_log::KeyValues& pairs,
                                                  const config::ServerList& list);

}  // namespace kestrel::cluster
