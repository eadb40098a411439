// The list of servers in the log, and the rule for changing it. model/voters.pml checks that rule.
#pragma once

#include "server/cluster/member_status.h"
#include "server/etcd_log/etcd_client.h"
#include "server/etcd_log/transaction.h"

namespace kestrel::cluster {

/// Empty if the list has never changed, or if the member does not answer. Throws FormatError.
config::ServerList read_logged_servers(etcd_log::EtcdClient& member);
/// Writes `next` only over the revision before it. Says whether the log is known to hold it. Those that
/// have no such place in `present` are noted as off, and with the certificate of that `serial`, if there is
/// one.
bool commit_servers(etcd_log::EtcdClient& member, const config::ServerList& next, Duration timeout,
                    const config::ServerList& present = {}, const std::string& serial = "");
/// The list in a stopped member's log. Empty if it has none, or a damaged one.
config::ServerList servers_in(const etcd_log::KeyValues& pairs);
/// For a seed: gives its log that list, unless it has a sound one that is later.
void carry_servers(const config::ServerList& list, etcd_log::KeyValues& pairs);

/// Those of `list` that vote, have it on their disks, and keep their place in `next`.
ServerSet steady_servers(const config::ServerList& list, const config::ServerList& next,
                         const MemberStatuses& statuses);
/// So many must be steady for that change. They are a quorum before and after it, and no seed can then do
/// without all of those who know that the lists before `list` are out of date.
std::size_t steady_servers_needed(const config::ServerList& list, const config::ServerList& next);

}  // namespace kestrel::cluster
