// `kestrel certify`: makes the TLS files for one server, or for all under a new authority of their own.
#include <fmt/core.h>

#include "base/os/file.h"
#include "tools/admin/certifier.h"
#include "tools/admin/create_feed.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

struct Certify {
  std::string host;
  std::filesystem::path authority_folder;
  std::filesystem::path config_file;
  std::filesystem::path folder;
  bool renews = false;

  void declare(CLI::App& app) {
    CLI::Option* one = app.add_option("host", host, "The server's address or name");
    app.add_option("--authority", authority_folder, "The folder with authority.pem and authority.key")
        ->required();
    CLI::Option* config = app.add_option("--config", config_file,
                                         "A current server.toml, in case that folder is an older copy");
    app.add_flag("--renew", renews,
                 "Certify every server in --config anew, and shut out all earlier certificates")
        ->needs(config)
        ->excludes(one);
    app.add_option(
           "--out", folder,
           "A new folder, to replace the bundle's tls folder. With --renew, it gets one for each server")
        ->required();
  }

  [[nodiscard]] int run() const {
    if (host.empty() && !renews) throw InputError("name the server's host, or give --renew");
    admin::check_unused(folder);
    admin::Certifier certifier(authority_folder);
    if (!config_file.empty()) {
      const settings::ServerConfig config = settings::load_server_config(config_file);
      if (!config.tls) throw InputError(config_file.string() + " is of a feed without TLS");
      certifier.follow(*config.tls);
      if (renews) return renew(certifier, config.servers);
    }
    certifier.certify(host).write(folder);
    fmt::print("Wrote the TLS files for {} to {}\n", host, folder.string());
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

const Subcommand<Certify> kCertify("certify", "Make the TLS files for a server, or renew those of all");

}  // namespace
}  // namespace kestrel::cli
