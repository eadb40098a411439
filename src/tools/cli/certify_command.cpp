// `kestrel certify`: makes the TLS files for a server that moves to another address.
#include <fmt/core.h>

#include "tools/admin/create_feed.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

struct Certify {
  std::string host;
  std::filesystem::path authority_folder;
  std::string folder;

  void declare(CLI::App& app) {
    app.add_option("host", host, "The server's new address or name")->required();
    app.add_option("--authority", authority_folder, "The folder with authority.pem and authority.key")
        ->required();
    app.add_option("--out", folder, "A new folder, to replace the bundle's tls folder")->required();
  }

  [[nodiscard]] int run() const {
    admin::check_unused(folder);
    admin::write_certificates(folder, admin::issue_certificate(authority_folder, {.host = host}));
    fmt::print("Wrote the TLS files for {} to {}\n", host, folder);
    return 0;
  }
};

const Subcommand<Certify> kCertify("certify", "Make the TLS files for a server at a new address");

}  // namespace
}  // namespace kestrel::cli
