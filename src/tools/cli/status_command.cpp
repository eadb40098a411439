// `kestrel status`: who broadcasts, and how each server is doing.
#include <fmt/format.h>

#include "base/record/text.h"
#include "server/status/server_reports.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

using Json = status::Report;

void print_server(const Json& server) {
  const auto name = server["name"].get<std::string>();
  if (server["reachable"] == false)
    return fmt::print("{:<12} {}\n", name, server["error"].get<std::string>());
  fmt::print("{:<12} {:<12} {:>10} {:>10} {:>10}  {}{}\n", name, server["role"].get<std::string>(),
             server["version"].dump(), server["heard"].dump(),
             server["checkpoint"].is_null() ? "none" : server["checkpoint"].dump(),
             server["log"]["member"].get<std::string>(),
             server["site"].is_null() ? "" : fmt::format(" (site {})", server["site"].get<std::string>()));
}

void print_channels(const Json& channels) {
  constexpr std::string_view kRow = "{:<16} {:<21} {:>10} {:>9} {:>8} {:>8}  {}\n";
  fmt::print("\n");
  fmt::print(kRow, "CHANNEL", "ADDRESS", "RECORDS", "SIZE", "CYCLE", "BACKLOG", "STATE");
  for (const Json& channel : channels) {
    fmt::print(
        kRow, channel["name"].get<std::string>(), channel["address"].get<std::string>(),
        channel["records"].dump(), fmt::format("{:.1f} MB", channel["market_bytes"].get<double>() / 1e6),
        fmt::format("{:.1f} s", channel["cycle_s"].get<double>()),
        fmt::format("{:.2f} s", channel["backlog_s"].get<double>()), channel["state"].get<std::string>());
  }
}

void print_broadcaster(const Json& server) {
  const Json& air = server["air"];
  if (server["channels"].size() > 1) print_channels(server["channels"]);
  fmt::print("\n{} records, lineage {}, epoch {}. The cycle is {:.1f} s and the backlog {:.2f} s.\n",
             server["records"].dump(), server["lineage"].dump(), server["epoch"].dump(),
             air["cycle_s"].get<double>(), air["backlog_s"].get<double>());
  const double headroom = air["headroom_bytes"].get<double>() / 1e6;
  fmt::print("The market takes {:.1f} MB on air, {:.1f} MB {} a terminal's cache holds.\n",
             air["market_bytes"].get<double>() / 1e6, std::abs(headroom),
             headroom >= 0 ? "less than" : "MORE than");
  for (const auto& [section, what] :
       {std::pair("first", "Keys and group 1"), std::pair("other", "Whole records")}) {
    fmt::print("{} wait {:.1f} s on a first read, and {:.1f} s from power-on.\n", what,
               air["first_read_wait_s"][section].get<double>(),
               air["power_on_wait_s"][section].get<double>());
  }
  fmt::print("Gaps are repaired up to {:.1f} s in keys and group 1, and {:.1f} s in other groups.\n",
             air["repair_window_s"]["first"].get<double>(), air["repair_window_s"]["other"].get<double>());
  const auto silent = server["silent_publishers"].get<std::vector<std::string>>();
  if (!silent.empty()) fmt::print("Silent publishers: {}.\n", fmt::join(silent, ", "));
  for (const Json& load : server["unfinished_loads"]) {
    fmt::print("Unfinished load: {}, after {} batches, the last {:.0f} s ago.\n",
               in_quotes(load["name"].get<std::string>()), load["batches"].dump(),
               load["idle_s"].get<double>());
  }
}

void print_feed(const Json& feed) {
  fmt::print("{:<12} {:<12} {:>10} {:>10} {:>10}  {}\n", "SERVER", "ROLE", "VERSION", "HEARD", "CHECKPOINT",
             "LOG");
  for (const Json& server : feed["servers"]) print_server(server);
  for (const Json& server : feed["servers"]) {
    if (server["name"] == feed["broadcaster"]) print_broadcaster(server);
  }
  if (feed["broadcaster"].is_null()) fmt::print("\n");
  for (const Json& problem : feed["problems"]) fmt::print("{}\n", problem.get<std::string>());
  for (const Json& caution : feed["cautions"]) fmt::print("{}\n", caution.get<std::string>());
  fmt::print("The feed is {}.\n", feed["healthy"] == true ? "healthy" : "NOT healthy");
}

struct Status {
  std::filesystem::path file;
  bool json = false;

  void declare(CLI::App& app) {
    app.add_option("config,--config", file, "Any server's server.toml")->required();
    app.add_flag("--json", json, "Print everything, as JSON");
    app.footer("The exit status is 0 only if the feed is healthy.");
  }

  [[nodiscard]] int run() const {
    const Json feed = status::feed_status(status::gather_reports(settings::load_server_config(file)));
    json ? fmt::print("{}\n", status::to_text(feed, 2)) : print_feed(feed);
    return feed["healthy"] == true ? 0 : 1;
  }
};

const Subcommand<Status> kStatus("status", "Show who broadcasts, and how each server is doing");

}  // namespace
}  // namespace kestrel::cli
