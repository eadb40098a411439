// `kestrel members`: who votes in the log, and what each supervisor is doing.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "server/cluster/disk_rule.h"
#include "server/cluster/roster.h"
#include "server/peers/part_settings.h"
#include "server/status/server_reports.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

using Json = nlohmann::ordered_json;

Json row_as_json(const cluster::Roster::Row& row) {
  const cluster::MemberStatus status =
      row.status.value_or(cluster::MemberStatus{.description = "does not answer"});
  Json voters = Json::array();
  for (std::size_t server = 0; server < status.list.servers.size(); ++server) {
    if (status.voters.latest[server]) voters.push_back(status.list.servers[server].name);
  }
  return {{"name", row.name},
          {"reachable", row.status.has_value()},
          {"seat", row.seat},
          {"writes", status.writes},
          {"leads", status.writes && !status.follows},
          {"etcd", status.etcd_minor != 0 ? Json(fmt::format("3.{}", status.etcd_minor)) : Json()},
          {"version_on_disk", status.position ? Json(status.position->head) : Json()},
          {"damaged_log", cluster::has_damaged_log(row.status)},
          {"voters", voters},
          {"unbroken", status.unbroken || status.phase == cluster::Phase::kVoting},
          {"state", status.description}};
}

void print_table(const Json& members) {
  constexpr std::string_view kLine = "{:<12} {:<8} {:<7} {:>10}  {}\n";
  fmt::print(kLine, "SERVER", "VOTE", "WRITES", "ON DISK", "STATE");
  for (const Json& member : members) {
    const Json& version = member["version_on_disk"];
    fmt::print(kLine, member["name"].get<std::string>(), member["seat"].get<std::string>(),
               member["writes"] == true ? "yes" : "no", version.is_null() ? "" : version.dump(),
               member["state"].get<std::string>());
  }
}

/// The supervisors of another release seem silent, though they may have a quorum.
void refuse_other_release(const settings::ServerConfig& config) {
  for (const status::Report& report : status::gather_reports(config)) {
    if (status::runs_other_release(report)) throw InputError(report["error"].get<std::string>());
  }
}

struct Members {
  std::filesystem::path file;
  bool json = false;

  void declare(CLI::App& app) {
    app.add_option("config,--config", file, "Any server's server.toml")->required();
    app.add_flag("--json", json, "Print JSON");
    app.footer("The exit status is 0 only if every server votes and can write.");
  }

  [[nodiscard]] int run() const {
    const settings::ServerConfig config = settings::load_server_config(file);
    const cluster::Roster roster(peers::cluster_settings_of(config));
    if (std::ranges::none_of(roster.rows(), [](const auto& row) { return row.status.has_value(); }))
      refuse_other_release(config);
    Json members = Json::array();
    for (const cluster::Roster::Row& row : roster.rows()) members.push_back(row_as_json(row));
    const std::optional<std::size_t> best = cluster::best_disk(roster.statuses());
    if (json) {
      const Json all{{"quorum", roster.has_quorum()},
                     {"best_disk", best ? Json(roster.rows()[*best].name) : Json()},
                     {"members", members}};
      fmt::print("{}\n", all.dump(-1, ' ', false, Json::error_handler_t::replace));
    } else {
      print_table(members);
      fmt::print("The log has {} quorum.\n", roster.has_quorum() ? "a" : "NO");
      for (const cluster::Roster::Row& row : roster.rows()) {
        if (cluster::has_damaged_log(row.status)) {
          fmt::print(
              "{} has a damaged log, which may hold the most. `kestrel recover` there shows how much.\n",
              row.name);
        }
        if (!roster.has_quorum() && row.status && row.status->phase == cluster::Phase::kVoting &&
            !row.status->writes)
          fmt::print(
              "{} waits for the others. If they are lost for good, restart it to see what its disk holds.\n",
              row.name);
      }
      // Once all answer, their own states say what to do.
      if (best && std::ranges::any_of(roster.rows(), [](const auto& row) { return !row.status; }))
        fmt::print("Of the servers that answer, {} has the best disk.\n", roster.rows()[*best].name);
    }
    return std::ranges::all_of(members, [](const Json& member) { return member["writes"] == true; }) ? 0 : 1;
  }
};

const Subcommand<Members> kMembers("members", "Show who votes in the log, and what each server waits for");

}  // namespace
}  // namespace kestrel::cli
