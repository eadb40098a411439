#include "tools/admin/upgrade_steps.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/os/file.h"
#include "server/settings/peer_key.h"
#include "tools/admin/memory.h"
#include "tools/admin/word_lists.h"

namespace kestrel::admin {
namespace {

namespace fs = std::filesystem;

using UpgradeSteps = std::vector<std::string>;

void add_listeners_steps(const settings::ServerConfig& server, UpgradeSteps& steps) {
  std::vector<std::string> places;
  for (const config::HostPort& each : server.air.destinations) places.push_back(each.to_string());
  if (!places.empty())
    steps.push_back(
        fmt::format("Upgrade any relay at or beyond {}, the furthest first.", fmt::join(places, ", ")));
  for (const settings::Witness& witness : server.witnesses) {
    if (witness.behind) steps.push_back(fmt::format("Upgrade the witness {}.", witness.name));
  }
}

/// A rebuild or a restore under an earlier release may have left a certificate behind, and no trace of it.
bool needs_new_certificates(const settings::ServerConfig& server) {
  return server.tls && !exists(settings::servers_tls_folder(*server.tls));
}

void add_servers_steps(const settings::ServerConfig& server, const Memory& feed, UpgradeSteps& steps) {
  steps.push_back(fmt::format("Take a backup with the old program. It is the only way back.{}",
                              feed.state.seats.exists() ? " It holds the seats' secrets, so guard it." : ""));
  if (needs_new_certificates(server)) {
    steps.emplace_back(
        "Run `kestrel certify --renew --config server.toml --authority FOLDER --out new`, and replace each "
        "server's `tls` folder in the next step.");
  }
  steps.push_back(fmt::format(
      "Stop {}. Upgrade the servers and the machines that run `kestrel load`, and start the servers.",
      fmt::join(server.list().names(), ", ")));
}

void add_records_steps(const checkpoint::Checkpoint& state, UpgradeSteps& steps) {
  const auto rules = nlohmann::json::parse(state.store.schema().valuation, nullptr, false);
  if (rules.is_object() && !rules.contains("multiplier") && !rules.contains("default_multiplier")) {
    steps.emplace_back(
        "Run `kestrel schema --multiplier FIELD --config server.toml`, or give 1 if the feed has no "
        "contracts and "
        "no bonds in percent. Totals are unconfirmed until then.");
  }
  std::vector<std::string> sources;
  for (const loads::SourceNumber number : state.loads.sources.numbers()) {
    if (!state.loads.sources[number].is_retired) sources.push_back(state.loads.sources[number].name);
  }
  if (sources.empty()) return;
  steps.push_back(fmt::format(
      "Before the next load of {}, check its source as the changelog says. A roll now marks every absent key "
      "outside `foreign_prefixes`, deletes none, and leaves streamed fields alone.",
      fmt::join(sources, " or ")));
}

void add_access_steps(const Memory& feed, UpgradeSteps& steps) {
  std::vector<std::string> timed;
  for (const auto& [id, publisher] : feed.state.controls.publishers.rows) {
    if (!publisher.removed() && !publisher.occasional) timed.push_back(publisher.name);
  }
  if (!timed.empty())
    steps.push_back(
        fmt::format("Have {} send at least three signs of life in each deadline.", fmt::join(timed, ", ")));
  if (feed.state.controls.publishers.rows.size() > 1) {
    steps.emplace_back(
        "If one publisher has taken over another's keys or fields, run `kestrel publisher set OLD --heirs "
        "NEW`.");
  }
  if (feed.state.seats.exists()) steps.emplace_back("Save the output of `kestrel seats list` again.");
}

}  // namespace

UpgradeSteps feed_steps(const fs::path& server_file) {
  settings::ServerConfig server = settings::load_server_config(server_file);
  server.follow_stored_list();
  const std::optional<checkpoint::Checkpoint> state = disk_state(server);
  if (!state) {
    throw InputError(
        fmt::format("{} cannot be read. Run this on a server, as its user", server.data_folder.string()));
  }
  const Memory feed = memory_of(*state);
  UpgradeSteps steps;
  add_listeners_steps(server, steps);
  add_servers_steps(server, feed, steps);
  add_records_steps(*state, steps);
  add_access_steps(feed, steps);
  if (feed.state.seats.exists() && would_leak_words(state->store.schema())) {
    steps.emplace_back(
        "Run `kestrel rebuild` with the schema as it is. Until then every seat gets common words of all "
        "channels' records.");
  }
  steps.emplace_back("Upgrade the terminals, at any time from now on.");
  return steps;
}

}  // namespace kestrel::admin
