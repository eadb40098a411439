// `kestrel replace`: keeps the feed going without a server that is gone, until its replacement starts.
#include <fmt/format.h>

#include <set>

#include "base/os/clock.h"
#include "server/cluster/roster.h"
#include "server/peers/part_settings.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

constexpr Duration kQuorumPatience = std::chrono::seconds(60);
constexpr Duration kPollInterval = std::chrono::milliseconds(500);

struct Replace {
  std::filesystem::path file;
  std::vector<std::string> names;
  bool confirmed = false;

  void declare(CLI::App& app) {
    app.add_option("--config", file, "Any server's server.toml")->required();
    app.add_option("servers", names, "The servers that are gone")->required();
    app.add_flag("--confirm-off", confirmed, "Vouch that they are switched off, and not merely cut off");
  }

  [[nodiscard]] int run() const {
    const cluster::ClusterSettings settings = peers::cluster_settings_of(settings::load_server_config(file));
    const cluster::Roster roster(settings);
    check_names(roster);
    const bool halted = !roster.has_quorum();
    explain(halted);
    if (!confirmed) {
      fmt::print("Nothing has been changed. To go ahead, add --confirm-off.\n");
      return 1;
    }
    if (halted) regain_quorum(settings);
    for (const std::string& name : names) remove_voter(settings, name);
    fmt::print(
        "The log has a quorum. To bring in a replacement, copy the lost server's bundle to a machine with "
        "its\n"
        "address, leave out the folder `data`, and start it. It joins by itself.\n");
    return 0;
  }

  void check_names(const cluster::Roster& roster) const {
    std::set<std::size_t> gone;
    for (const std::string& name : names) gone.insert(roster.find_silent(name));
    const std::size_t servers = roster.rows().size();
    if (gone.size() >= cluster::majority_of(servers)) {
      throw InputError(
          fmt::format("{} of the {} servers must run. Start replacements, then see `kestrel members`",
                      cluster::majority_of(servers), servers));
    }
  }

  void explain(bool halted) const {
    if (!halted) return fmt::print("The others have a quorum, so nothing can be lost.\n");
    fmt::print(
        "The log has no quorum. The others will start it again from the best of their own disks.\n"
        "If those disks are as the servers left them, nothing is lost. If one was put back from a copy,\n"
        "updates that only it and {} held are lost without notice: use `kestrel recover` first.\n",
        fmt::join(names, " or "));
  }

  static void remove_voter(const cluster::ClusterSettings& settings, const std::string& name) {
    for (const Instant deadline = os::local_now() + kQuorumPatience; os::local_now() < deadline;) {
      const cluster::Removal removal = cluster::Roster(settings).remove_voter(name);
      if (removal == cluster::Removal::kDone) fmt::print("{} no longer counts in the quorum.\n", name);
      if (removal != cluster::Removal::kUnconfirmed) return;
      os::sleep_until(os::local_now() + kPollInterval);
    }
    throw std::runtime_error(name +
                             " may still count in the quorum. See `kestrel members`, and run this again");
  }

  void regain_quorum(const cluster::ClusterSettings& settings) const {
    for (const Instant deadline = os::local_now() + kQuorumPatience; os::local_now() < deadline;) {
      cluster::Roster roster(settings);
      if (roster.has_quorum()) return;
      for (const std::string& name : names) roster.go_on_without(name);
      os::sleep_until(os::local_now() + kPollInterval);
    }
    throw std::runtime_error(
        "the log still has no quorum. `kestrel members` says what each server waits for");
  }
};

const Subcommand<Replace> kReplace("replace",
                                   "Go on without a server that is gone, and prepare to replace it");

}  // namespace
}  // namespace kestrel::cli
