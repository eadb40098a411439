#include "server/cluster/servers_off.h"

#include "server/etcd_log/member_reads.h"

namespace kestrel::cluster {
namespace {

std::string off_key(const std::string& server) { return "off/" + server; }
std::string unstarted_key(const std::string& server) { return "unstarted/" + server; }

std::vector<std::string> read_notes(etcd_log::EtcdClient& member, const std::string& kind) {
  const std::string prefix = kind + "/";
  std::vector<std::string> servers;
  for (const auto& [key, server] :
       etcd_log::read_pairs(member, etcd_log::EtcdTransaction().read({prefix, kind + "0"}))) {
    if (key == prefix + server) servers.push_back(server);
  }
  return servers;
}

}  // namespace

void put_off(etcd_log::EtcdTransaction& transaction, const std::string& server) {
  transaction.put(off_key(server), server);
}

void put_unstarted(etcd_log::EtcdTransaction& transaction, const std::string& server) {
  transaction.put(unstarted_key(server), server);
}

bool commit_off(etcd_log::EtcdClient& member, const std::string& server, Duration timeout) {
  etcd_log::EtcdTransaction note;
  put_off(note, server);
  int copies = 0;
  return member.commit(note.request(), timeout, copies).has_value();
}

bool commit_return(etcd_log::EtcdClient& member, const std::string& server, Duration timeout) {
  etcd_log::EtcdTransaction erasure;
  erasure.erase({off_key(server)}).erase({unstarted_key(server)});
  return member.transact(erasure.request(), timeout).has_value();
}

std::vector<std::string> read_servers_off(etcd_log::EtcdClient& member) { return read_notes(member, "off"); }

std::vector<std::string> read_unstarted_servers(etcd_log::EtcdClient& member) {
  return read_notes(member, "unstarted");
}

}  // namespace kestrel::cluster
