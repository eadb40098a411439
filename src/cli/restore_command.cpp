// `kestrel restore`: starts a feed again from a backup, as a new lineage.
#include <fmt/core.h>

#include "cli/subcommand.h"
#include "os/clock.h"
#include "setup/backup.h"

namespace kestrel {
namespace {

struct Restore {
  std::string config_file;
  std::string backup_file;
  Lineage above = 0;

  void declare(CLI::App& app) {
    app.add_option("--config", config_file, "The server.toml of a stopped server")->required();
    app.add_option("backup", backup_file, "A file that `kestrel backup` wrote")->required();
    app.add_option("--above-lineage", above,
                   "A lineage that terminals have heard, if this machine's clock is behind it")
        ->check(CLI::Range(Lineage{0}, Lineage{1} << 62U));
  }

  [[nodiscard]] int run() const {
    const ServerConfig config = load_server_config(config_file);
    const Checkpoint backup = read_backup(backup_file, config.feed);
    const Lineage lineage = restore(config, backup, std::max(above + 1, lineage_at(wall_now())));
    fmt::print("Restored {} records at version {} to {}, as lineage {}\n", backup.store.record_count(),
               backup.store.version(), config.name, lineage);
    fmt::print(
        "Stop any server that still runs, then start them all. Updates after that version will be gone\n");
    return 0;
  }
};

const Subcommand<Restore> kRestore("restore", "Start a feed again from a backup, as a new lineage");

}  // namespace
}  // namespace kestrel
