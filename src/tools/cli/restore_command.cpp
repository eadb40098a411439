// `kestrel restore`: starts a feed again from a backup, as a new lineage.
#include <fmt/format.h>

#include "tools/admin/backup.h"
#include "tools/admin/data_folder.h"
#include "tools/admin/restore.h"
#include "tools/cli/lineage_flags.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

/// A backup cannot know whether the releases that it offers have been withdrawn since. Gives a line to print.
std::string withdraw_releases(store::ChannelStores& store) {
  Schema schema = store.schema();
  if (std::exchange(schema.releases, "").empty()) return "";
  store.extend_schema(schema);
  return "The feed offers no release to its sites until you send one again.\n";
}

struct Restore {
  std::string config_file;
  std::string backup_file;
  LineageFlags flags;
  bool rehearsal = false;
  bool dry_run = false;
  bool certificates_confirmed = false;

  void declare(CLI::App& app) {
    app.add_option("--config", config_file, "The server.toml of the server on this machine")->required();
    app.add_option("backup", backup_file, "A file that `kestrel backup` wrote")->required();
    flags.declare(app);
    app.add_flag("--confirm-certificates", certificates_confirmed,
                 "You vouch that no server has left since the backup, or that the certificates are newer");
    app.add_flag("--rehearsal", rehearsal, "Restore another feed's backup, under this feed's id and keys");
    app.add_flag("--dry-run", dry_run, "Say what each server would give up, and change nothing");
    app.footer("It acts at once on every server that runs. All updates after the backup are discarded.");
  }

  [[nodiscard]] int run() const {
    const settings::ServerConfig config = settings::load_server_config(config_file);
    admin::check_data_folder(config);
    checkpoint::Checkpoint backup =
        (rehearsal ? admin::read_backup_for_rehearsal : admin::read_backup)(backup_file, config.feed);
    const admin::OperatorsWord word = flags.word(config, config_file);
    const std::string held =
        fmt::format("{} records at version {}", backup.store.record_count(), backup.store.version());
    admin::Restoration restoration(config, flags.confirmed_off(), config::decode_server_list(backup.servers),
                                   dry_run);
    const std::string withdrawn = withdraw_releases(backup.store);
    admin::SettledState settled = restoration.settle(
        std::move(backup), rehearsal ? admin::Past::kOfAnotherFeed : admin::Past::kMayBeLost, word);
    settled.lines += withdrawn;
    if (!rehearsal && !certificates_confirmed) restoration.require_known_revocations(settled.state);
    fmt::print("{}", restoration.describe());
    if (dry_run) {
      fmt::print("{}The backup holds {}. Nothing has been changed.\n", settled.lines, held);
      return 0;
    }
    const Lineage lineage = restoration.begin(settled);
    fmt::print("Restored {}, as lineage {}. Later updates are gone.\n{}", held, lineage, settled.lines);
    fmt::print("{}", restoration.finish());
    return 0;
  }
};

const Subcommand<Restore> kRestore("restore", "Start a feed again from a backup, as a new lineage");

}  // namespace
}  // namespace kestrel::cli
