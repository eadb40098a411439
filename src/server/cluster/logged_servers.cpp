#include "server/cluster/logged_servers.h"

#include "server/cluster/certificate_book.h"
#include "server/cluster/servers_off.h"
#include "server/etcd_log/member_reads.h"

namespace kestrel::cluster {
namespace {

constexpr std::string_view kServersKey = "servers";

config::ServerList servers_among(const etcd_log::KeyValues& pairs) {
  if (!pairs.contains(kServersKey)) return {};
  const std::optional<std::string> list = etcd_log::find_checked(pairs, kServersKey);
  if (!list) throw FormatError("the log's list of servers fails its checksum");
  return config::decode_server_list(*list);
}

etcd_log::EtcdTransaction writing_of(const config::ServerList& list) {
  etcd_log::EtcdTransaction transaction;
  etcd_log::put_checked(transaction, kServersKey, config::encode_server_list(list));
  return transaction;
}

}  // namespace

config::ServerList read_logged_servers(etcd_log::EtcdClient& member) {
  const etcd_log::KeySpan with_checksum{std::string(kServersKey), std::string(kServersKey) + "/"};
  return servers_among(etcd_log::read_pairs(member, etcd_log::EtcdTransaction().read(with_checksum)));
}

bool commit_servers(etcd_log::EtcdClient& member, const config::ServerList& next, Duration timeout,
                    const config::ServerList& present, const std::string& serial) {
  const config::ServerList last = read_logged_servers(member);
  if (last.revision + 1 != next.revision) return last == next;
  etcd_log::EtcdTransaction change = writing_of(next);
  for (const config::ServerAddress& server : next.servers) {
    if (present.holds(server)) continue;
    put_off(change, server.name);
    if (!serial.empty()) put_certificate(member, change, {server, serial});
    if (!present.place_of(server.name)) put_unstarted(change, server.name);
  }
  if (last.revision == 0) {
    change.require_absent(kServersKey);
  } else {
    etcd_log::require_checked(change, kServersKey, config::encode_server_list(last));
  }
  int copies = 0;
  return member.commit(change.request(), timeout, copies) && read_logged_servers(member) == next;
}

config::ServerList servers_in(const etcd_log::KeyValues& pairs) {
  try {
    return servers_among(pairs);
  } catch (const FormatError&) {
    return {};
  }
}

void carry_servers(const config::ServerList& list, etcd_log::KeyValues& pairs) {
  if (servers_in(pairs).revision > list.revision) return;
  pairs.erase(std::string(kServersKey));
  if (list.revision > 0) etcd_log::replay(writing_of(list).request(), pairs);
}

ServerSet steady_servers(const config::ServerList& list, const config::ServerList& next,
                         const MemberStatuses& statuses) {
  ServerSet steady;
  for (std::size_t server = 0; server < statuses.size(); ++server) {
    const std::optional<MemberStatus>& status = statuses[server];
    steady[server] = status && status->writes && !status->damaged && status->list == list &&
                     status->list_stored && next.holds(list.servers[server]);
  }
  return steady;
}

std::size_t steady_servers_needed(const config::ServerList& list, const config::ServerList& next) {
  return majority_of(std::max(list.servers.size(), next.servers.size()));
}

}  // namespace kestrel::cluster
