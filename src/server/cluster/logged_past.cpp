#include "server/cluster/logged_past.h"

#include "server/etcd_log/member_reads.h"

namespace kestrel::cluster {
namespace {

constexpr std::string_view kHistoryKey = "history";
constexpr std::string_view kSeededForKey = "seeded-for";
/// Every status carries them.
constexpr std::size_t kMostNotedLineages = 200;

std::string held_key(const std::string& server) { return "held/" + server + "/version"; }

}  // namespace

std::vector<Ancestor> history_in(const etcd_log::KeyValues& pairs, const etcd_log::LogHead& head) {
  const std::optional<std::string> noted = etcd_log::find_checked(pairs, kHistoryKey);
  std::vector<Ancestor> history = noted ? etcd_log::parse_ancestors(*noted) : std::vector<Ancestor>();
  history.push_back({head.lineage, UINT64_MAX, head.name});
  return history;
}

std::vector<Ancestor> read_history(etcd_log::EtcdClient& member, const etcd_log::LogHead& head) {
  const etcd_log::KeySpan with_checksum{std::string(kHistoryKey), std::string(kHistoryKey) + "/"};
  return history_in(etcd_log::read_pairs(member, etcd_log::EtcdTransaction().read(with_checksum)), head);
}

void end_lineage(const etcd_log::LogHead& head, etcd_log::KeyValues& pairs) {
  std::vector<Ancestor> history = history_in(pairs, head);
  history.back().last = head.version;
  if (history.size() > kMostNotedLineages) history.erase(history.begin());
  etcd_log::EtcdTransaction note;
  etcd_log::put_checked(note, kHistoryKey, etcd_log::spell_ancestors(history));
  etcd_log::replay(note.request(), pairs);
}

void note_seeded_for(std::size_t servers, etcd_log::KeyValues& pairs) {
  etcd_log::EtcdTransaction note;
  etcd_log::put_checked(note, kSeededForKey, etcd_log::spell_number(servers));
  etcd_log::replay(note.request(), pairs);
}

std::uint32_t seeded_for_in(const etcd_log::KeyValues& pairs) {
  const std::optional<std::string> servers = etcd_log::find_checked(pairs, kSeededForKey);
  return servers ? static_cast<std::uint32_t>(std::strtoul(servers->c_str(), nullptr, 10)) : 0;
}

bool commit_held(etcd_log::EtcdClient& member, const std::string& server, Version version, Duration timeout) {
  etcd_log::EtcdTransaction note;
  etcd_log::put_checked(note, held_key(server), etcd_log::spell_number(version));
  int copies = 0;
  return member.commit(note.request(), timeout, copies).has_value();
}

std::array<Version, config::kMostServers> held_in(const etcd_log::KeyValues& pairs,
                                                  const config::ServerList& list) {
  std::array<Version, config::kMostServers> held{};
  for (std::size_t server = 0; server < list.servers.size(); ++server) {
    if (const auto version = etcd_log::find_checked(pairs, held_key(list.servers[server].name)))
      held.at(server) = std::strtoull(version->c_str(), nullptr, 10);
  }
  return held;
}

}  // namespace kestrel::cluster
