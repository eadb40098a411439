// `kestrel backup`: copies a running feed's records to one file.
#include <fmt/core.h>

#include <future>

#include "base/os/stop_signal.h"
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
    const settings::ServerConfig config = settings::load_server_config(config_file);
    os::catch_stop_signals();
    std::stop_source stop;
    auto taking = std::async(std::launch::async, admin::take_backup, config, backup_file, stop.get_token());
    while (taking.wait_for(std::chrono::milliseconds(50)) != std::future_status::ready) {
      if (os::stop_requested()) stop.request_stop();
    }
    const checkpoint::Checkpoint backup = taking.get();
    fmt::print("Saved {} records at version {} of lineage {} to {}\n", backup.store.record_count(),
               backup.store.version(), backup.lineage, backup_file);
    return 0;
  }
};

const Subcommand<Backup> kBackup("backup", "Copy a running feed's records to one file");

}  // namespace
}  // namespace kestrel::cli
