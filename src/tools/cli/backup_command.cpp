// `kestrel backup`: copies a running feed's records to one file.
#include <fmt/core.h>

#include "tools/admin/backup.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

struct Backup {
  std::string config_file;
  std::string backup_file;

  void declare(CLI::App& app) {
    app.add_option("--config", config_file, "Any server's server.toml")->required();
    app.add_option("file", backup_file, "The new file to write")->required()->check(CLI::NonexistentPath);
  }

  [[nodiscard]] int run() const {
    const checkpoint::Checkpoint backup =
        admin::take_backup(settings::load_server_config(config_file), backup_file);
    fmt::print("Saved {} records at version {} of lineage {} to {}\n", backup.store.record_count(),
               backup.store.version(), backup.lineage, backup_file);
    return 0;
  }
};

const Subcommand<Backup> kBackup("backup", "Copy a running feed's records to one file");

}  // namespace
}  // namespace kestrel::cli
