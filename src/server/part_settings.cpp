#include "server/part_settings.h"

namespace kestrel::server {

ClusterSettings cluster_settings_of(const ServerConfig& config) {
  ClusterSettings settings{
      .feed = config.feed, .listen_host = config.listen_host, .folder = config.log_folder()};
  for (const ServerAddress& server : config.servers) {
    if (server.name == config.name) settings.self = settings.members.size();
    settings.members.push_back({server.name, server.host, server.etcd_peer_port, server.supervisor_port});
  }
  if (config.tls) settings.certificates = {config.tls->authority, config.tls->certificate, config.tls->key};
  return settings;
}

RespSettings resp_settings_of(const ServerConfig& config) {
  RespSettings settings{.address = config.listen_host, .port = config.self().resp_port};
  if (config.tls) {
    settings.tls_certificate = config.tls->certificate;
    settings.tls_key = config.tls->key;
  }
  for (const PublisherConfig& publisher : config.publishers) {
    settings.publishers.push_back(
        {publisher.name, publisher.credential, publisher.key_prefixes, publisher.fields});
  }
  return settings;
}

}  // namespace kestrel::server
