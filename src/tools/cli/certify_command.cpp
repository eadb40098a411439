// `kestrel certify`: makes the TLS files for a server or an archive, or for all servers under a new
// authority.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "base/os/file.h"
#include "server/cluster/archive_certificate.h"
#include "server/settings/peer_key.h"
#include "tools/admin/archive_bundle.h"
#include "tools/admin/certifier.h"
#include "tools/admin/create_feed.h"
#include "tools/admin/server_changes.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

/// A bundle that is kept offline does not hear of moves.
std::vector<settings::ServerAddress> present_servers(const settings::ServerConfig& config) {
  try {
    return admin::ServerChange(config).list().servers;
  } catch (const admin::NobodyAnswers& silence) {
    spdlog::warn("{}, so these settings must name the servers as they are now", silence.what());
    return config.servers;
  }
}

struct Certify {
  std::string host;
  std::filesystem::path authority_folder;
  std::filesystem::path config_file;
  std::filesystem::path folder;
  bool renews = false;
  bool for_archive = false;

  void declare(CLI::App& app) {
    CLI::Option* one = app.add_option("host", host, "The server's address or name");
    app.add_option("--authority", authority_folder, "The folder with authority.pem and authority.key");
    CLI::Option* config = app.add_option("--config", config_file,
                                         "A current server.toml, in case that folder is an older copy");
    auto* renewing =
        app.add_flag("--renew", renews,
                     "Certify every server in --config anew, and shut out all earlier certificates")
            ->needs(config)
            ->excludes(one);
    app.add_flag("--archive", for_archive, "Make the bundle of an archive, which can only copy the log")
        ->needs(config)
        ->excludes(one, renewing);
    app.add_option(
           "--out", folder,
           "A new folder, to replace the bundle's tls folder. With --renew, it gets one for each server")
        ->required();
  }

  [[nodiscard]] int run() const {
    if (host.empty() && !renews && !for_archive)
      throw InputError("name the server's host, or give --renew or --archive");
    admin::check_unused(folder);
    if (for_archive) return certify_archive(settings::load_server_config(config_file));
    admin::Certifier certifier = authority();
    if (!config_file.empty()) {
      const settings::ServerConfig config = settings::load_server_config(config_file);
      if (!config.tls) throw InputError(config_file.string() + " is of a feed without TLS");
      certifier.follow(*config.tls);
      if (renews) return renew(certifier, present_servers(config));
    }
    certifier.certify(host).write(folder);
    fmt::print("Wrote the TLS files for {} to {}\n", host, folder.string());
    return 0;
  }

  [[nodiscard]] admin::Certifier authority() const {
    if (authority_folder.empty()) throw InputError("give --authority, the folder with authority.key");
    return admin::Certifier(authority_folder);
  }

  [[nodiscard]] int certify_archive(const settings::ServerConfig& config) const {
    admin::ArchiveBundle bundle{config.feed, present_servers(config)};
    if (config.tls) {
      admin::Certifier certifier = authority();
      certifier.follow(*config.tls);
      bundle.certificates = certifier.certify_archive();
    } else {
      bundle.certificates = cluster::certify_archive_by_secret(settings::read_peer_key(config));
    }
    fmt::print("Record with: kestrel archive FOLDER --config {}\n", bundle.write(folder).string());
    return 0;
  }

  [[nodiscard]] int renew(admin::Certifier& certifier,
                          const std::vector<settings::ServerAddress>& servers) const {
    certifier.renew();
    os::make_folder(folder);
    for (const settings::ServerAddress& server : servers) {
      certifier.certify(server.host).write(folder / server.name);
      fmt::print("Wrote the TLS files for {} at {} to {}\n", server.name, server.host,
                 (folder / server.name).string());
    }
    certifier.save_renewal();
    fmt::print(
        "Stop every server, replace its tls folder with its new one, and start them. Publishers need nothing "
        "new\n"
        "Do the same in each offline bundle, and keep authority.servers with every copy of authority.key\n");
    return 0;
  }
};

const Subcommand<Certify> kCertify("certify",
                                   "Make the TLS files for a server or an archive, or renew those of all");

}  // namespace
}  // namespace kestrel::cli
