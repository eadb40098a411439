#include "tools/admin/certifier.h"

#include <spdlog/spdlog.h>

#include "base/config/settings_table.h"
#include "base/os/file.h"
#include "server/cluster/archive_certificate.h"
#include "server/settings/peer_key.h"

namespace kestrel::admin {
namespace {

constexpr std::string_view kAuthorityFile = "authority.pem";
constexpr std::string_view kAuthorityKeyFile = "authority.key";
constexpr std::string_view kServersAuthorityFile = "authority.servers";

std::optional<std::string> read_any_pem(const std::filesystem::path& file) {
  return exists(file) ? std::optional(read_pem(file)) : std::nullopt;
}

settings::TlsFiles write_pems(const std::filesystem::path& folder,
                              const cluster::PeerCertificates& certificates) {
  settings::TlsFiles files = settings::tls_files_in(folder);
  os::make_folder(folder);
  os::write_file(files.authority, as_bytes(certificates.authority));
  os::write_file(files.certificate, as_bytes(certificates.own.certificate));
  os::write_file(files.key, as_bytes(certificates.own.key), os::kPrivateFile);
  return files;
}

}  // namespace

std::string read_pem(const std::filesystem::path& file) { return std::string(as_text(os::read_file(file))); }

std::string TlsFolder::serial() const {
  return cluster::serial_of(among_servers.value_or(for_publishers).own.certificate);
}

void TlsFolder::write(const std::filesystem::path& folder) const {
  const settings::TlsFiles files = write_pems(folder, for_publishers);
  if (among_servers) write_pems(settings::servers_tls_folder(files), *among_servers);
}

Certifier::Certifier(FeedId feed)
    : authority_(cluster::make_authority("Kestrel Feed " + config::feed_id_text(feed))) {}

Certifier::Certifier(const std::filesystem::path& folder)
    : folder_(folder),
      authority_{read_pem(folder / kAuthorityFile), read_pem(folder / kAuthorityKeyFile)},
      servers_authority_(read_any_pem(folder / kServersAuthorityFile)) {}

void Certifier::follow(const settings::TlsFiles& bundle) {
  if (read_pem(bundle.authority).find(authority_.certificate) == std::string::npos)
    throw InputError(folder_.string() + " holds another authority than the servers'");
  servers_authority_ = read_any_pem(settings::tls_files_in(settings::servers_tls_folder(bundle)).authority);
}

void Certifier::renew() { servers_authority_ = cluster::draw_servers_authority(authority_).certificate; }

TlsFolder Certifier::certify(const std::string& host) const {
  TlsFolder issued{{authority_.certificate, cluster::certify_host(authority_, host)}};
  if (servers_authority_)
    issued.among_servers = {*servers_authority_,
                            cluster::certify_host({*servers_authority_, authority_.key}, host)};
  return issued;
}

cluster::PeerCertificates Certifier::certify_archive() const {
  return cluster::certify_archive({servers_authority_.value_or(authority_.certificate), authority_.key});
}

void Certifier::save(const std::filesystem::path& folder) const {
  os::write_file(folder / kAuthorityFile, as_bytes(authority_.certificate));
  os::write_file(folder / kAuthorityKeyFile, as_bytes(authority_.key), os::kPrivateFile);
  os::write_file(folder / kServersAuthorityFile, as_bytes(servers_authority_.value()));
}

void Certifier::save_renewal() const try {
  if (folder_.empty()) return;
  if (servers_authority_) {
    os::write_file(folder_ / kServersAuthorityFile, as_bytes(*servers_authority_));
  } else {
    remove(folder_ / kServersAuthorityFile);
  }
} catch (const std::system_error& error) {
  spdlog::warn("{}. With that folder, `kestrel certify` needs a new bundle's server.toml as --config",
               error.what());
}

bool has_authority_in(const std::filesystem::path& folder) { return exists(folder / kAuthorityKeyFile); }

std::string serial_in(const settings::TlsFiles& files) {
  return cluster::serial_of(read_pem(settings::among_servers(files).certificate));
}

}  // namespace kestrel::admin
