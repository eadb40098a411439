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
  const settings::TlsFiles files = settings::among_servers(*config.tls);
  return {text(files.authority), {text(files.certificate), text(files.key)}};
}

}  // namespace

cluster::ClusterSettings cluster_settings_of(const settings::ServerConfig& config) {
  return {.feed = config.feed,
          .members = config.servers,
          .revision = config.servers_revision,
          .self = static_cast<std::size_t>(&config.self() - config.servers.data()),
          .round_trip = config.round_trip,
          .listen_host = config.listen_host,
          .folder = config.log_folder(),
          .certificates = certificates_of(config),
          .keeps_certificate = config.tls.has_value(),
          .callers = [config] { return config.committed_list(); }};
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
