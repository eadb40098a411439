// `kestrel survive` has the smaller of two sites go on alone, and `kestrel reunite` takes the other back.
#include <fmt/chrono.h>
#include <fmt/core.h>

#include <set>

#include "server/cluster/disk_rule.h"
#include "tools/admin/data_folder.h"
#include "tools/admin/restore.h"
#include "tools/cli/lineage_flags.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

cluster::ServerSet own_site_of(const settings::ServerConfig& config) {
  cluster::ServerSet site;
  for (std::size_t server = 0; server < config.servers.size(); ++server)
    site[server] = config.servers[server].site == config.self().site;
  return site;
}

/// Throws InputError unless that is its own.
cluster::ServerSet smaller_site_of(const settings::ServerConfig& config) {
  std::set<std::string> sites;
  for (const settings::ServerAddress& server : config.servers) sites.insert(server.site);
  const cluster::ServerSet site = own_site_of(config);
  if (sites.size() != 2 || site.count() >= cluster::majority_of(config.servers.size())) {
    throw InputError(
        "this is only for the smaller of two sites. A majority of the servers goes on by itself, or after "
        "`kestrel replace`");
  }
  return site;
}

const cluster::MemberStatus& own_status_in(const cluster::MemberStatuses& statuses,
                                           const settings::ServerConfig& config) {
  const auto& own = statuses[&config.self() - config.servers.data()];
  if (!own) throw InputError(config.name + " does not answer. Start it, and run this again");
  return *own;
}

std::string verdict_on_loss(const cluster::MemberStatuses& statuses, cluster::ServerSet site) {
  const cluster::Loss loss = cluster::loss_without_the_silent(statuses, site);
  if (loss == cluster::Loss::kAny)
    return "Later updates may be lost, even if acknowledged: a log of this site is missing, damaged or out "
           "of date.\n";
  std::string lines =
      "Later updates may be lost, but only if the other site acknowledged them alone. It does that only "
      "after "
      "every server here was shut down, or was named in `--confirm-off` there.\n";
  if (loss == cluster::Loss::kNone)
    lines = "No acknowledged update is lost, since the other site could commit nothing without this one.\n";
  if (loss == cluster::Loss::kEarlier) {
    lines =
        "This site has begun a history of its own before, and keeps what it has acknowledged since. What the "
        "other site held then may be lost, even if acknowledged: only the first run could tell.\n";
  }
  if (std::ranges::any_of(statuses, [](const auto& each) { return each && !each->unbroken; })) {
    lines +=
        "A server here has restarted. So this holds only if its disk is no old copy, and the others were not "
        "told to go on without it.\n";
  }
  return lines;
}

cluster::ServerSet without_a_log(const cluster::MemberStatuses& statuses) {
  cluster::ServerSet servers;
  for (std::size_t server = 0; server < statuses.size(); ++server) {
    const std::optional<cluster::MemberStatus>& status = statuses[server];
    const bool has_log = status->lineage != 0 && !cluster::has_damaged_log(status) && !status->disproved &&
                         (status->position || status->phase != cluster::Phase::kSurveyed);
    servers[server] = !has_log;
  }
  return servers;
}

/// A survivor that has lost its log may have gone on alone. So may any majority, if all that this server
/// holds is a permit, or a log that began for both sites. Neither matters while the log still runs.
admin::Past past_of_survivors(admin::Restoration& restoration, const cluster::MemberStatus& own,
                              cluster::ServerSet site) {
  const std::size_t servers = restoration.statuses().size();
  const bool is_for_all =
      own.list.servers.size() == servers && (own.restored || own.traces.seeded_for == servers);
  const cluster::ServerSet empty = without_a_log(restoration.statuses());
  cluster::ServerSet lost;
  // A log of an earlier history may be a copy that has replaced this one's.
  for (std::size_t server = 0; server < servers; ++server)
    lost[server] = empty[server] || restoration.statuses()[server]->lineage < own.lineage;
  if (!is_for_all || lost.count() < cluster::majority_of(servers)) lost = empty & site;
  if (lost.none() || restoration.can_commit()) return admin::Past::kWhole;
  for (std::size_t server = 0; server < servers; ++server) {
    if (!lost[server]) continue;
    fmt::print("{} has {}, so later updates may be lost, even if acknowledged.\n",
               restoration.config().servers[server].name,
               empty[server] ? "no sound log" : "only an earlier history");
  }
  return admin::Past::kMayBeLost;
}

/// Both commands begin a new lineage from the best log of the servers that answer.
struct SiteCommand {
  std::filesystem::path file;
  LineageFlags flags;

  void declare(CLI::App& app) {
    app.add_option("config,--config", file, "The server.toml of the surviving server on this machine")
        ->required();
    flags.declare(app);
  }

  [[nodiscard]] admin::SettledState stop_log(admin::Restoration& restoration, admin::Past past) const {
    const settings::ServerConfig& config = restoration.config();
    admin::check_data_folder(config);
    admin::SettledState settled = restoration.stop_and_salvage(past, flags.word(config, file));
    const checkpoint::Checkpoint& state = settled.state;
    const std::time_t time = std::chrono::floor<std::chrono::seconds>(state.time).time_since_epoch().count();
    fmt::print("Site {} holds every update up to version {}, committed at {:%F %T} UTC.\n",
               config.self().site, state.store.version(), fmt::gmtime(time));
    return settled;
  }

  /// Whatever fails before the first order leaves the servers as they were.
  static void undoing_the_stop(admin::Restoration& restoration, const std::function<void()>& steps) {
    try {
      steps();
    } catch (const InputError& refusal) {
      throw InputError(refusal.what() + restoration.resume());
    } catch (const std::runtime_error& failure) {
      throw std::runtime_error(failure.what() + restoration.resume());
    }
  }

  static void go_on(admin::Restoration& restoration, admin::SettledState& settled) {
    const Lineage lineage = restoration.begin(settled);
    fmt::print("The new lineage is {}. Publishers must open new runs.\n{}", lineage, settled.lines);
    fmt::print("{}", restoration.finish());
  }
};

struct Survive : SiteCommand {
  [[nodiscard]] int run() const {
    const settings::ServerConfig loaded = settings::load_server_config(file);
    smaller_site_of(loaded);
    admin::Restoration restoration(loaded, flags.confirmed_off());
    const settings::ServerConfig& config = restoration.config();
    const cluster::ServerSet site = smaller_site_of(config);
    own_status_in(restoration.statuses(), config);
    for (std::size_t server = 0; server < config.servers.size(); ++server) {
      if (!site[server] && restoration.statuses()[server])
        throw InputError(config.servers[server].name + " is running, so its site is not lost");
    }
    if (restoration.can_commit()) throw InputError("this site's log has a quorum, so it goes on already");
    undoing_the_stop(restoration, [&] {
      admin::SettledState settled = stop_log(restoration, admin::Past::kMayBeLost);
      fmt::print("{}", verdict_on_loss(restoration.statuses(), site));
      std::fflush(stdout);  // A second run cannot give this verdict again.
      restoration.leave_out_the_silent();
      go_on(restoration, settled);
    });
    fmt::print(
        "Run this again if a server here restarts. Before the others start, move their `data` folders away. "
        "Then run `kestrel reunite` here.\n");
    return 0;
  }
};

struct Reunite : SiteCommand {
  [[nodiscard]] int run() const {
    admin::Restoration restoration(settings::load_server_config(file), flags.confirmed_off());
    const settings::ServerConfig& config = restoration.config();
    const cluster::MemberStatuses& statuses = restoration.statuses();
    const cluster::MemberStatus& own = own_status_in(statuses, config);
    const Lineage origin = own.lineage;
    const cluster::ServerSet site = own_site_of(config);
    // After a restart, only its log's voters show that it went on alone.
    const bool voted_alone =
        own.voters.latest.any() && (own.voters.latest & ~site).none() && origin != cluster::kFirstLineage;
    // A run that was cut short has given its order to this server, and not to every other. Once that log has
    // begun, only a majority is sure to have all of it.
    const auto holders =
        std::ranges::count_if(statuses, [&](const auto& each) { return each && each->lineage == origin; });
    const bool is_half_done =
        (own.restored || std::cmp_greater_equal(holders, cluster::majority_of(statuses.size()))) &&
        origin != cluster::kFirstLineage && own.list.servers.size() == statuses.size() &&
        std::ranges::any_of(statuses, [&](const auto& each) {
          return each && each->lineage < origin && each->phase == cluster::Phase::kSurveyed;
        });
    if (site.count() >= cluster::majority_of(statuses.size()) ||
        (own.list.servers.size() == statuses.size() && !voted_alone && !own.restored && !is_half_done))
      throw InputError("run this at the site where `kestrel survive` was run");
    for (std::size_t server = 0; server < statuses.size(); ++server) {
      const std::string& name = config.servers[server].name;
      if (!statuses[server]) throw InputError(name + " must run too, if only with an empty disk");
      const Lineage held = statuses[server]->lineage;
      if (!site[server] && (held > origin || (held == origin && !is_half_done)))
        throw InputError(name + " holds this history or a later one, so there is nothing to reunite");
    }
    const admin::Past past = past_of_survivors(restoration, own, site);
    undoing_the_stop(restoration, [&] { stop_and_go_on(restoration, past, origin); });
    return 0;
  }

  void stop_and_go_on(admin::Restoration& restoration, admin::Past past, Lineage origin) const {
    const settings::ServerConfig& config = restoration.config();
    const cluster::MemberStatuses& statuses = restoration.statuses();
    const cluster::ServerSet site = own_site_of(config);
    admin::SettledState settled = stop_log(restoration, past);
    const std::optional<std::size_t> holder = cluster::best_log(statuses);
    if (!holder || statuses[*holder]->position->lineage != origin)
      throw InputError("this site has no sound log, so updates may be lost: see `kestrel recover`");
    for (std::size_t server = 0; server < statuses.size(); ++server) {
      if (const auto& log = statuses[server]->position; log && !site[server]) {
        fmt::print("{} gives up its own history, which ends at version {}.\n", config.servers[server].name,
                   log->head);
      }
    }
    go_on(restoration, settled);
  }
};

const Subcommand<Survive> kSurvive("survive", "Go on at the smaller of two sites, as a new lineage");
const Subcommand<Reunite> kReunite("reunite", "Take the other site back after `survive`, as a new lineage");

}  // namespace
}  // namespace kestrel::cli
