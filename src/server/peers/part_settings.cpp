#include "server/peers/part_settings.h"

#include "base/os/file.h"
#include "server/settings/peer_key.h"

namespace kestrel::peers {
namespace {

cluster::PeerCertificates certificates_of(const settings::ServerConfig& config) {
  if (!config.tls) return cluster::certify_by_secret(settings::read_peer_key(config), config.self().host);
  const auto text = [](const std::filesystem::path& file) {
    return std::string(as_text(os::read_file(file)));
  };
  return {text(config.tls->authority), {text(config.tls->certificate), text(config.tls->key)}};
}

}  // namespace

cluster::ClusterSettings cluster_settings_of(const settings::ServerConfig& config) {
  cluster::ClusterSettings settings{
      .feed = config.feed, .listen_host = config.listen_host, .folder = config.log_folder()};
  for (const settings::ServerAddress& server : config.servers) {
    if (server.name == config.name) settings.self = settings.members.size();
    settings.members.push_back({server.name, server.host, server.etcd_peer_port, server.supervisor_port});
  }
  settings.certificates = certificates_of(config);
  return settings;
}

resp::RespSettings resp_settings_of(const settings::ServerConfig& config) {
  resp::RespSettings settings{
      .address = config.listen_host, .port = config.self().resp_port, .feed = config.feed};
  if (config.tls) {
    settings.tls_certificate = config.tls->certificate;
    settings.tls_key = config.tls->key;
  }
  if (!config.on_loopback()) settings.publishers.emplace();
  return settings;
}

}  // namespace kestrel::peers
