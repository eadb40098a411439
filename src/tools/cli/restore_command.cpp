// `kestrel restore`: starts a feed again from a backup, as a new lineage.
#include <fmt/format.h>

#include "tools/admin/backup.h"
#include "tools/admin/data_folder.h"
#include "tools/admin/restored_credentials.h"
#include "tools/cli/lineage_flags.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

struct Restore {
  std::string config_file;
  std::string backup_file;
  LineageFlags flags;
  bool rehearsal = false;

  void declare(CLI::App& app) {
    app.add_option("--config", config_file, "The server.toml of a stopped server")->required();
    app.add_option("backup", backup_file, "A file that `kestrel backup` wrote")->required();
    flags.declare(app);
    app.add_flag("--rehearsal", rehearsal, "Restore another feed's backup, under this feed's id and keys");
  }

  [[nodiscard]] int run() const {
    const settings::ServerConfig config = settings::load_server_config(config_file);
    admin::check_data_folder(config);
    checkpoint::Checkpoint backup =
        (rehearsal ? admin::read_backup_for_rehearsal : admin::read_backup)(backup_file, config.feed);
    peers::AirRank heard = flags.heard(config, config_file);
    if (heard.key_serial == 0) {
      throw InputError(
          "a backup cannot know whether the signing key has changed since. Give the feed's root.key as "
          "--root, or "
          "its `last_serial` as --key-serial");
    }
    if (!rehearsal) admin::keep_revocations_on_disk(config, backup);
    const std::string accepted = rehearsal ? "" : flags.settle_credentials(config, backup);
    const Lineage lineage = admin::restore(config, backup, heard);
    fmt::print("Restored {} records at version {} to {}, as lineage {}\n", backup.store.record_count(),
               backup.store.version(), config.name, lineage);
    fmt::print("{}", accepted);
    fmt::print(
        "Stop any server that still runs, then start them all. Updates after that version will be gone.\n"
        "If another is acknowledged from now on, the servers will ask for this command again\n");
    return 0;
  }
};

const Subcommand<Restore> kRestore("restore", "Start a feed again from a backup, as a new lineage");

}  // namespace
}  // namespace kestrel::cli
