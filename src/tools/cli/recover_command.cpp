// `kestrel recover`: starts a feed again from one surviving disk, as a new lineage.
#include <fmt/chrono.h>
#include <fmt/core.h>

#include "server/cluster/roster.h"
#include "server/peers/part_settings.h"
#include "server/sequencer/server_state.h"
#include "tools/admin/data_folder.h"
#include "tools/admin/restore.h"
#include "tools/admin/salvage.h"
#include "tools/cli/lineage_flags.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

/// A damaged log may claim any rank, and a checkpoint may be later than its own disk's log.
bool holds_more(const cluster::LogPosition& other, const admin::Salvage& found) {
  const Version version = found.state.store.version();
  const bool ends_as_its_log = found.log_is_sound && found.log->head == version;
  if (ends_as_its_log) return other.rank() > found.log->rank();
  return std::pair(other.branch, other.head) > std::pair(found.state.lineage, version);
}

void require_no_quorum(const cluster::Roster& roster) {
  if (roster.has_quorum())
    throw InputError("the servers have a quorum, so there is nothing to recover. Start any that is stopped");
}

/// Recovery discards every other log, so it must not pass over a better one, or over a later checkpoint.
void check_others(const settings::ServerConfig& config, const cluster::Roster& roster,
                  const admin::Salvage& found) {
  std::optional<std::pair<std::string, cluster::LogPosition>> better;
  for (const auto& [name, seat, status] : roster.rows()) {
    // An earlier run that was cut short has left this same state there, under a later lineage.
    const bool has_this_state = status && status->restored && status->position &&
                                status->position->head == found.state.store.version();
    if (name == config.name || has_this_state) continue;
    const cluster::Checkpointed other = status ? status->traces.checkpointed : cluster::Checkpointed();
    if (other > cluster::Checkpointed{found.state.lineage, found.state.store.version()}) {
      throw InputError(
          fmt::format("{} holds a later checkpoint, of version {}. Recover there, or leave it stopped if "
                      "that cannot be used",
                      name, other.version));
    }
    if (cluster::has_damaged_log(status)) {
      throw InputError(fmt::format(
          "{} holds a damaged log, which may go further. Stop it, and run `kestrel recover` there to see. "
          "It may be of a history that was discarded, so recover on the one with the higher lineage. Only "
          "if the lineages are equal, take the later version",
          name));
    }
    if (status && status->phase != cluster::Phase::kSurveyed) {
      throw InputError(fmt::format(
          "{} has not read its disk, which may hold more. Restart it, and see what `kestrel members` then "
          "names. Leave it stopped only if that disk cannot be used",
          name));
    }
    if (!status || !status->position) {
      fmt::print("{} {}.\n", name, status ? "has no log" : "has not said what it holds, which may be more");
    } else if (holds_more(*status->position, found)) {
      if (!better || status->position->rank() > better->second.rank()) better = {name, *status->position};
    }
  }
  if (better) {
    throw InputError(fmt::format("{} holds a better log, up to version {}. Recover there", better->first,
                                 better->second.head));
  }
}

void describe_salvage(const settings::ServerConfig& config, const admin::Salvage& found) {
  for (const std::string& problem : found.problems) fmt::print("Note: {}.\n", problem);
  const std::time_t time =
      std::chrono::floor<std::chrono::seconds>(found.state.time).time_since_epoch().count();
  fmt::print("{} holds {} records at version {}, committed at {:%F %T} UTC.\n", config.name,
             found.state.store.record_count(), found.state.store.version(), fmt::gmtime(time));
  fmt::print("Its lineage is {}. Between disks, the higher lineage counts first, and then the version.\n",
             found.state.lineage);
  fmt::print(
      "Any later update is lost, even if it was acknowledged or aired, and publishers must send it again.\n"
      "Their sequence numbers are forgotten. Every terminal drops its cache.\n");
}

struct Recover {
  std::filesystem::path file;
  std::optional<Version> accepted;
  LineageFlags flags;

  void declare(CLI::App& app) {
    app.add_option("config,--config", file, "The server.toml of the survivor, which must be stopped")
        ->required();
    app.add_option("--accept-loss-after", accepted,
                   "Go ahead, from the version that a run without this names");
    flags.declare(app);
  }

  [[nodiscard]] int run() const {
    const settings::ServerConfig config = settings::load_server_config(file);
    admin::check_data_folder(config);
    const cluster::Roster roster(peers::cluster_settings_of(config), cluster::kSilenceTimeout);
    require_no_quorum(roster);
    admin::Salvage found = admin::salvage(config);
    check_others(config, roster, found);
    describe_salvage(config, found);
    const Version version = found.state.store.version();
    if (accepted != version) {
      if (!sequencer::decode_server_state(found.state.server_state).controls.publishers.is_open())
        fmt::print("Name the publishers whose credentials are still good, as --publishers.\n");
      fmt::print("Nothing has been changed. To go ahead, add --accept-loss-after {}\n", version);
      return 1;
    }
    admin::Restoration restoration(config, flags.confirmed_off());
    if (const settings::ServerConfig& later = restoration.config(); later.list() != config.list()) {
      const cluster::Roster all(peers::cluster_settings_of(later), cluster::kSilenceTimeout);
      require_no_quorum(all);
      check_others(later, all, found);
      restoration.rely_on(all.statuses());
    } else {
      restoration.rely_on(roster.statuses());
    }
    admin::SettledState settled =
        restoration.settle(std::move(found.state), admin::Past::kMayBeLost, flags.word(config, file));
    const Lineage lineage = restoration.begin(settled);
    fmt::print("Recovered as lineage {}.\n{}", lineage, settled.lines);
    fmt::print("{}", restoration.finish());
    return 0;
  }
};

const Subcommand<Recover> kRecover("recover",
                                   "Start again from one disk after a double loss, as a new lineage");

}  // namespace
}  // namespace kestrel::cli
