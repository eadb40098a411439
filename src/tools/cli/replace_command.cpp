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
    check_enough_run(roster);
    const bool halted = !roster.has_quorum();
    explain(halted);
    if (!confirmed) {
      fmt::print("Nothing has been changed. To go ahead, add --confirm-off.\n");
      return 1;
    }
    go_on_without_them(settings, halted);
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

  /// A silent voter can complete a majority of the servers, while too few run to take it off.
  void check_enough_run(const cluster::Roster& roster) const {
    const auto& rows = roster.rows();
    const auto running = std::ranges::count_if(rows, [](const auto& row) { return row.status.has_value(); });
    if (!roster.has_quorum() || std::cmp_greater_equal(running, cluster::majority_of(rows.size()))) return;
    const auto voters = std::ranges::count(rows, "voter", &cluster::Roster::Row::seat);
    for (const auto& row : rows) {
      if (row.seat != "voter" || std::ranges::count(names, row.name) == 0 ||
          std::cmp_greater(voters, cluster::majority_of(rows.size())))
        continue;
      throw InputError(fmt::format(
          "{} still counts, since too few others run. Start a replacement, and run this again", row.name));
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

  /// The quorum may go at any step, so each begins with a new look at the servers.
  void go_on_without_them(const cluster::ClusterSettings& settings, bool halted) const {
    std::size_t removed = 0;
    for (Instant deadline = os::local_now() + kQuorumPatience; os::local_now() < deadline;) {
      cluster::Roster roster(settings);
      check_enough_run(roster);
      if (!roster.has_quorum()) {
        if (!std::exchange(halted, true)) explain(halted);
        for (const std::string& name : names) roster.go_on_without(name);
      } else if (removed == names.size()) {
        return;
      } else if (remove_voter(roster, names[removed])) {
        ++removed;
        deadline = os::local_now() + kQuorumPatience;
        continue;
      }
      os::sleep_until(os::local_now() + kPollInterval);
    }
    throw std::runtime_error(
        "the log has no steady quorum. `kestrel members` says what each server waits for. Then run this "
        "again");
  }

  static bool remove_voter(cluster::Roster& roster, const std::string& name) {
    const cluster::Removal removal = roster.remove_voter(name);
    if (removal == cluster::Removal::kDone) fmt::print("{} no longer counts in the quorum.\n", name);
    // A voter that cannot be spared yet can be once the server that is joining has joined.
    if (removal == cluster::Removal::kNotNeeded)
      return roster.rows()[roster.find_silent(name)].seat != "voter";
    return removal == cluster::Removal::kDone;
  }
};

const Subcommand<Replace> kReplace("replace",
                                   "Go on without a server that is gone, and prepare to replace it");

}  // namespace
}  // namespace kestrel::cli
