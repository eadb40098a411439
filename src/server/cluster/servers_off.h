// The servers that are known to be off, as the log holds them. Acknowledgements do not wait for their sites.
// A server is noted by its own word as it stops, or by the operator's, and takes that back once it votes.
#pragma once

#include "server/etcd_log/etcd_client.h"
#include "server/etcd_log/transaction.h"

namespace kestrel::cluster {

void put_off(etcd_log::EtcdTransaction& transaction, const std::string& server);
/// One that has been added and has never voted. It does not count towards the size of a majority.
void put_unstarted(etcd_log::EtcdTransaction& transaction, const std::string& server);
/// These two say whether the change is known to have committed.
bool commit_off(etcd_log::EtcdClient& member, const std::string& server, Duration timeout);
bool commit_return(etcd_log::EtcdClient& member, const std::string& server, Duration timeout);
/// None if the member does not answer. A damaged note counts for nothing.
std::vector<std::string> read_servers_off(etcd_log::EtcdClient& member);
std::vector<std::string> read_unstarted_servers(etcd_log::EtcdClient& member);

}  // namespace kestrel::cluster
