#include "tools/admin/server_changes.h"

#include <fmt/format.h>

#include "server/cluster/logged_servers.h"
#include "server/cluster/member_start.h"
#include "server/engine/saving_rule.h"
#include "server/peers/part_settings.h"
#include "server/sequencer/controls.h"
#include "server/status/server_reports.h"
#include "tools/admin/patience.h"

namespace kestrel::admin {
namespace {

constexpr Duration kStepPatience = std::chrono::seconds(30);

/// The log alone is not enough: the server that goes may hold the only checkpoint that it continues from.
bool holds_records(const status::Report& report, const cluster::MemberStatus& member) {
  return report.at("ready") == true && !report.at("checkpoint").is_null() &&
         report.at("checkpoint").get<Version>() >= member.trimmed;
}

/// A list passes the same gate as a write. Empty if it would be saved once these servers had stored it.
std::string why_unsaved(const engine::SavingRule& rule, const config::ServerList& list,
                        cluster::ServerSet holders) {
  engine::HeldVersions held;
  for (std::size_t server = 0; server < list.servers.size(); ++server)
    held[list.servers[server].name] = holders[server] ? 1 : 0;
  return rule.saved(held) > 0 ? "" : rule.explain(held, 1);
}

/// The rule as it stands once `next` has taken the place of `list`.
engine::SavingRule rule_under(const config::ServerList& next, const config::ServerList& list,
                              const cluster::MemberStatuses& statuses) {
  engine::SavingRule rule{next.servers};
  for (const std::optional<cluster::MemberStatus>& status : statuses) {
    if (status && status->writes && !status->follows) rule.off = status->servers_off;
  }
  for (const config::ServerAddress& server : next.servers) {
    if (!list.holds(server)) rule.off.push_back(server.name);
  }
  return rule;
}

/// A server that does not answer may have an uplink, but nobody could broadcast until it was back.
void require_uplink(const config::ServerList& list, const config::ServerList& next,
                    const std::vector<status::Report>& reports) {
  std::string leaving;
  for (std::size_t server = 0; server < reports.size(); ++server) {
    if (!reports[server].contains("uplink") || reports[server]["uplink"].at("kind") == "none") continue;
    if (next.holds(list.servers[server])) return;
    leaving = list.servers[server].name;
  }
  if (!leaving.empty() && !next.place_of(leaving))
    throw InputError(leaving +
                     " is the last running server with an uplink. Give another one an uplink first");
}

}  // namespace

ServerChange::ServerChange(settings::ServerConfig config)
    : config_(std::move(config)),
      list_(std::ranges::max(
          config::read_server_list(config_.server_list_file()), config_.list(), {},
          [](const config::ServerList& each) { return std::pair(each.revision, !each.servers.empty()); })) {
  for (std::optional<config::ServerList> asked; asked != list_;) {
    asked = list_;
    const cluster::MemberStatuses statuses =
        cluster::SupervisorLinks(cluster_of(list_)).ask_all(cluster::kSilenceTimeout);
    if (std::ranges::none_of(statuses, &std::optional<cluster::MemberStatus>::has_value))
      throw NobodyAnswers(fmt::format("none of {} answers", fmt::join(list_.names(), ", ")));
    for (const std::optional<cluster::MemberStatus>& status : statuses) {
      if (status && status->refuses_asker)
        throw InputError(
            "the feed no longer takes this bundle's certificate: use a present server's --config");
      if (status && status->list.revision > list_.revision) list_ = status->list;
    }
  }
}

cluster::ClusterSettings ServerChange::cluster_of(const config::ServerList& list) const {
  cluster::ClusterSettings settings = peers::cluster_settings_of(config_);
  settings.members = list.servers;
  settings.revision = list.revision;
  return settings;
}

bool ServerChange::answers(const std::string& name) const {
  return cluster::SupervisorLinks(cluster_of(list_))
      .ask(list_.place_of(name).value(), cluster::kSilenceTimeout)
      .has_value();
}

std::string ServerChange::obstacle_to(const config::ServerList& next) const {
  const cluster::MemberStatuses statuses =
      cluster::SupervisorLinks(cluster_of(list_)).ask_all(cluster::kSilenceTimeout);
  const std::vector<status::Report> reports = status::gather_reports(config_, list_.servers);
  if (std::ranges::any_of(reports, [](const status::Report& each) {
        return each.value("frozen", false) && each.value("ready", false);
      }))
    throw InputError(std::string(sequencer::kFrozenForRebuild));
  cluster::ServerSet steady = cluster::steady_servers(list_, next, statuses);
  std::string troubles;
  std::size_t answering = 0;
  for (std::size_t server = 0; server < statuses.size(); ++server) {
    const std::optional<cluster::MemberStatus>& status = statuses[server];
    if (!next.holds(list_.servers[server])) continue;
    answering += status ? 1 : 0;
    steady[server] = status && steady[server] && holds_records(reports[server], *status);
    if (steady[server]) continue;
    std::string trouble = "does not answer";
    if (status)
      trouble = status->list == list_ ? "is not ready" : "has other [[servers]] than these settings";
    troubles += fmt::format(", {} {}", list_.servers[server].name, trouble);
  }
  const std::size_t needed = cluster::steady_servers_needed(list_, next);
  if (steady.count() >= needed) {
    require_uplink(list_, next, reports);
    const std::string shortage = why_unsaved(rule_under(next, list_, statuses), list_, steady);
    return shortage.empty() ? "" : shortage + ". Nothing has been changed";
  }
  std::string obstacle =
      fmt::format("this needs {} other servers that vote and are ready, but{}. Nothing has been changed",
                  needed, troubles.substr(1));
  if (answering < needed) throw InputError(obstacle);
  return obstacle;
}

void ServerChange::relieve(std::size_t server) const {
  cluster::SupervisorLinks links(cluster_of(list_));
  // One that stops answering has left too.
  if (!holds_within(kStepPatience, list_.servers[server].name + " to hand over its work",
                    [&] { return links.ask_to_leave(server) || !links.ask(server); }))
    throw InputError(list_.servers[server].name +
                     " has not handed over its work. Stop it, and run this again");
}

void ServerChange::check_size(const std::vector<settings::ServerAddress>& servers) const {
  const auto [fewer, more] = std::minmax({servers.size(), list_.servers.size()});
  if (fewer >= config::kFewestServers && more <= config::kMostServers) return;
  throw InputError(
      fmt::format("a feed must have {} to {} servers before and after a change, and this one has {}",
                  config::kFewestServers, config::kMostServers, list_.servers.size()));
}

void ServerChange::commit(std::vector<settings::ServerAddress> servers, const std::string& serial) {
  check_size(servers);
  if (servers == list_.servers) return;
  const config::ServerList next{list_.revision + 1, std::move(servers)};
  // A server that has only just joined, or heard of the last change, needs a moment.
  std::string obstacle;
  std::string awaited;
  const auto is_clear = [&] {
    obstacle = obstacle_to(next);
    awaited = "the servers: " + obstacle;
    return obstacle.empty();
  };
  if (!holds_within(kStepPatience, awaited, is_clear)) throw InputError(obstacle);
  for (std::size_t server = 0; server < list_.servers.size(); ++server) {
    if (!next.holds(list_.servers[server])) relieve(server);
  }
  cluster::SupervisorLinks links(cluster_of(list_));
  const auto commits = [&] {
    const cluster::MemberStatuses statuses = links.ask_all();
    const bool steady =
        cluster::steady_servers(list_, next, statuses).count() >= cluster::steady_servers_needed(list_, next);
    for (std::size_t server = 0; server < statuses.size(); ++server) {
      const std::optional<cluster::MemberStatus>& status = statuses[server];
      if (!status) continue;
      if (status->list == next || status->refuses_asker ||
          (steady && status->writes && links.change_servers(server, next, serial)))
        return true;
      if (status->list.revision >= next.revision)
        throw std::runtime_error("the servers have changed meanwhile: see `kestrel server list`");
    }
    return false;
  };
  if (!holds_within(kStepPatience, "the log to take the change", commits))
    throw std::runtime_error("the log has not confirmed the change. Run this again");
  list_ = next;
}

void ServerChange::note(const cluster::Grant& grant) const {
  cluster::SupervisorLinks links(cluster_of(list_));
  bool logged = false;
  const auto is_noted = [&] {
    const cluster::MemberStatuses statuses = links.ask_all();
    bool stored = true;
    for (std::size_t server = 0; server < statuses.size(); ++server) {
      const std::optional<cluster::MemberStatus>& status = statuses[server];
      // The grant may have revoked the very certificate that this command runs with.
      logged = logged || (status && status->refuses_asker);
      if (!status || !status->writes) continue;
      const std::optional<bool> noted = links.note_certificate(server, grant);
      logged = logged || noted.has_value();
      stored = stored && (noted.value_or(false) || status->disk == cluster::Disk::kUnwritable);
    }
    return logged && stored;
  };
  if (holds_within(kStepPatience, "every voter to note the certificate", is_noted)) return;
  throw std::runtime_error(
      "the bundle has been written, but the servers have not confirmed its certificate, so they may never "
      "revoke it. Once the feed runs, make another with a present server's --config, and destroy this one");
}

void ServerChange::await_effect() const {
  const cluster::ClusterSettings settings = cluster_of(list_);
  cluster::SupervisorLinks links(settings);
  std::string shortage;
  const auto has_taken_effect = [&] {
    const cluster::MemberStatuses statuses = links.ask_all();
    cluster::ServerSet holders = cluster::steady_servers(list_, list_, statuses);
    // If the change has revoked this command's certificate, a refusal is all that shows who has made it.
    std::size_t refusals = 0;
    for (std::size_t server = 0; server < statuses.size(); ++server) {
      if (!statuses[server] || !statuses[server]->refuses_asker) continue;
      ++refusals;
      holders[server] = statuses[server]->list_stored;
    }
    shortage = why_unsaved(rule_under(list_, list_, statuses), list_, holders);
    if (!shortage.empty()) return false;
    const auto writes = [](const std::optional<cluster::MemberStatus>& each) { return each && each->writes; };
    const auto lags = [&](const std::optional<cluster::MemberStatus>& each) {
      return each && each->writes && each->list.revision < list_.revision;
    };
    const auto writer = std::ranges::find_if(statuses, writes);
    if (writer == statuses.end()) return refusals > 0;
    if (std::ranges::any_of(statuses, lags)) return false;
    const auto members = links.list_members(writer - statuses.begin());
    return members && cluster::find_stray(*members, settings) == nullptr;
  };
  if (holds_within(kStepPatience, "every voter to follow the change", has_taken_effect)) return;
  if (!shortage.empty())
    throw std::runtime_error("the change has been made, but may yet be lost: " + shortage);
  throw std::runtime_error("the change is committed, but has yet to take effect: see `kestrel members`");
}

}  // namespace kestrel::admin
