// `kestrel handover`: moves the broadcast to another server, with no gap on air.
#include <fmt/core.h>

#include "tools/admin/operator_calls.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

struct Handover {
  std::filesystem::path file;
  std::string successor;

  void declare(CLI::App& app) {
    app.add_option("config,--config", file, "Any server's server.toml")->required();
    app.add_option("--to", successor, "The server to broadcast. By default, the next one that is ready");
  }

  [[nodiscard]] int run() const {
    fmt::print("{} is broadcasting.\n", admin::hand_over(settings::load_server_config(file), successor));
    return 0;
  }
};

const Subcommand<Handover> kHandover("handover", "Move the broadcast to another server");

}  // namespace
}  // namespace kestrel::cli
