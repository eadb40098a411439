#include "tools/admin/upgrade_steps.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/config/settings_table.h"
#include "base/config/terminal_config.h"
#include "base/os/file.h"
#include "server/cluster/certificate_notes.h"
#include "server/settings/peer_key.h"
#include "terminal/valuation/layout_store.h"
#include "tools/admin/memory.h"

namespace kestrel::admin {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kUpgradedRelease = "0.6.0";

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

bool needs_new_certificates(const settings::ServerConfig& server) {
  return server.tls && !exists(settings::servers_tls_folder(*server.tls)) &&
         cluster::has_untracked_certificates(
             std::string(as_text(os::read_file(server.tls->authority))),
             cluster::CertificateNotes::read(server.certificates_file()).revoked(),
             server.list().revision > 0);
}

void add_servers_steps(const settings::ServerConfig& server, const Memory& feed, UpgradeSteps& steps) {
  steps.push_back(fmt::format("Take a backup with the program of {}. It is the only way back.{}",
                              kUpgradedRelease,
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
  steps.emplace_back("Upgrade the terminals, at any time from now on.");
  return steps;
}

bool holds_layouts(const fs::path& folder) {
  std::error_code unlisted;
  return std::ranges::any_of(fs::recursive_directory_iterator(folder, unlisted),
                             [](const fs::path& file) { return file.extension() == ".toml"; });
}

UpgradeSteps desk_steps(const fs::path& terminal_file) {
  const config::TerminalConfig terminal = config::load_terminal_config(terminal_file);
  UpgradeSteps steps{
      "Wait until the feed's servers have been upgraded.",
      "Upgrade the command, the daemon and the libraries together, and restart what uses them."};
  // The packaged service's folder is closed to other users, so it may have some.
  if (holds_layouts(valuation::own_layout_folder()) || holds_layouts(terminal.state_folder / "layouts") ||
      is_symlink(fs::path("/var/lib/kestrel-terminal"))) {
    steps.emplace_back(
        "Confirm each portfolio once under a name, with `kestrel value --portfolio NAME` or on the page, and "
        "give "
        "that name in scripts.");
  }
  return steps;
}

UpgradeSteps steps_for(const fs::path& path) {
  if (!is_directory(path))
    return config::SettingsTable::load(path).has("lines") ? desk_steps(path) : feed_steps(path);
  if (exists(path / "server.toml")) return feed_steps(path / "server.toml");
  for (const fs::path& bundle : fs::directory_iterator(path)) {
    if (std::error_code closed; exists(bundle / "server.toml", closed))
      return feed_steps(bundle / "server.toml");
  }
  if (exists(path / "terminal.toml")) return desk_steps(path / "terminal.toml");
  throw InputError(path.string() + " has no server.toml, bundle or terminal.toml");
}

}  // namespace

std::string upgrade_steps_text(const fs::path& path) {
  std::string text = fmt::format("To upgrade from {}:\n", kUpgradedRelease);
  for (int number = 0; const std::string& step : steps_for(path))
    text += fmt::format("{:2}. {}\n", ++number, step);
  return text + "No folder shows what your scripts and programs call, so read the changelog for those.\n";
}

}  // namespace kestrel::admin
