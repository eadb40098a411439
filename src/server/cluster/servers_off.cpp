#include "server/cluster/servers_off.h"

#include "server/etcd_log/member_reads.h"

namespace kestrel::cluster {
namespace {

std::string off_key(const std::string& server) { return "off/" + server; }

}  // namespace

void put_off(etcd_log::EtcdTransaction& transaction, const std::string& server) {
  transaction.put(off_key(server), server);
}

bool commit_off(etcd_log::EtcdClient& member, const std::string& server, Duration timeout) {
  etcd_log::EtcdTransaction note;
  put_off(note, server);
  int copies = 0;
  return member.commit(note.request(), timeout, copies).has_value();
}

bool commit_return(etcd_log::EtcdClient& member, const std::string& server, Duration timeout) {
  return member.transact(etcd_log::EtcdTransaction().erase({off_key(server)}).request(), timeout).has_value();
}

std::vector<std::string> read_servers_off(etcd_log::EtcdClient& member) {
  std::vector<std::string> servers;
  for (const auto& [key, server] :
       etcd_log::read_pairs(member, etcd_log::EtcdTransaction().read({"off/", "off0"}))) {
    if (key == off_key(server)) servers.push_back(server);
  }
  return servers;
}

}  // namespace kestrel::cluster
