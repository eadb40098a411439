// `kestrel load`: publishes a file of records to a live feed.
#include <fmt/format.h>

#include "base/os/clock.h"
#include "base/os/file.h"
#include "base/record/text.h"
#include "server/settings/server_config.h"
#include "tools/cli/import_flags.h"
#include "tools/cli/subcommand.h"
#include "tools/loader/bundle_ledger.h"
#include "tools/loader/load.h"

namespace kestrel::cli {
namespace {

constexpr Duration kProgressInterval = std::chrono::seconds(5);

void print_note(std::string_view note) { fmt::print(stderr, "{}\n", note); }

void print_keys(std::string_view what, const loader::LoadSummary::Keys& keys) {
  std::vector<std::string> shown;
  std::ranges::transform(keys.first, std::back_inserter(shown), in_quotes);
  if (keys.count > shown.size()) shown.emplace_back("...");
  fmt::print("{:>9} {}{}{}\n", keys.count, what, shown.empty() ? "" : ": ", fmt::join(shown, " "));
}

void print_plan(const loader::LoadSummary& summary) {
  print_keys("to list", summary.listed);
  print_keys("to change", summary.changed);
  print_keys("to delete", summary.deleted);
  if (summary.kept.count > 0) print_keys("kept, as others list them", summary.kept);
  fmt::print("{:>9} unchanged\nThat takes about {:.0f} s of air at this pace\n", summary.unchanged,
             seconds(summary.air_time));
  std::ignore = std::fflush(stdout);
}

struct Load {
  std::string file;
  std::string to_clear;
  bool import_ledger = false;
  std::string config_file;
  std::vector<std::string> servers;
  std::string credential_file;
  loader::FeedAccess access;
  double patience_seconds = seconds(access.patience);
  loader::LoadOptions options;
  importer::ImportOptions spelling;

  void declare(CLI::App& app) {
    auto* records = app.add_option("file", file, "CSV or the like: plain, gzip or zip. - is standard input");
    auto* replace = app.add_flag("--replace", options.replace,
                                 "Also delete the keys that earlier such files listed, and this one lacks");
    app.add_flag("--delete-others", options.delete_others,
                 "Delete every key that the file lacks, whoever listed it")
        ->needs(replace);
    app.add_option("--source", options.source,
                   "A name for the file's source, where columns and keys cannot tell");
    app.add_flag(
           "--take-over", options.take_over,
           "The file follows those that listed most of its keys, so their keys and its own are this source's")
        ->needs(replace);
    app.add_flag("--new-ending", options.new_ending,
                 "This source's files have this one's titles, remarks and trailer from now on")
        ->needs(replace);
    app.add_option("--prefix", options.prefixes, "Delete only keys that start with this. May be repeated")
        ->allow_extra_args(false)
        ->needs(replace);
    app.add_option("--max-delete-percent", options.max_delete_percent,
                   "Refuse to delete more of the live keys")
        ->check(CLI::Range(0.0, 100.0))
        ->capture_default_str()
        ->needs(replace);
    auto* dry_run = app.add_flag("--dry-run", options.dry_run, "Say what would change, and change nothing");
    app.add_option(
           "--air-percent", options.air_percent,
           fmt::format("How much of the link's rate to take. Otherwise one batch if it fits, or else {}",
                       loader::kUsualAirPercent))
        ->check(CLI::Range(0.1, 100.0));
    auto* clear = app.add_option("--clear", to_clear, "Instead, give up on the unfinished load of this name")
                      ->excludes(records, dry_run);
    app.add_flag("--import-ledger", import_ledger,
                 "Instead, move the bundle's key ledger from release 0.2.0 into the feed")
        ->excludes(records, dry_run, clear);
    declare_access(*app.add_option_group("How to reach the feed"));
    add_import_options(app, spelling);
  }

  void declare_access(CLI::App& app) {
    auto* config = app.add_option("--config", config_file, "Any server's server.toml");
    app.add_option("--server", servers, "Or each server's host:port for publishers, with commas between")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->excludes(config);
    app.add_option("--authority", access.authority, "The feed's authority.pem, to use TLS")->excludes(config);
    app.add_option("--publisher", access.publisher, "The publisher to act as");
    app.add_option("--credential-file", credential_file, "A file that holds its credential");
    app.add_option("--patience", patience_seconds, "Give up after this many seconds without a working server")
        ->check(CLI::Range(0.0, 86400.0))
        ->capture_default_str();
  }

  void take_config(loader::FeedAccess& chosen) const {
    const settings::ServerConfig config = settings::load_server_config(config_file);
    for (const settings::ServerAddress& server : config.servers)
      chosen.servers.push_back({server.host, server.resp_port});
    if (config.tls) chosen.authority = config.tls->authority;
    if (!chosen.publisher.empty() && credential_file.empty())
      chosen.credential = settings::credential_near(config_file, config.publishers, chosen.publisher);
  }

  [[nodiscard]] loader::FeedAccess chosen_access() const {
    loader::FeedAccess chosen = access;
    chosen.patience = from_seconds(patience_seconds);
    for (const std::string& server : servers) chosen.servers.push_back(config::HostPort::parse(server));
    if (!config_file.empty()) take_config(chosen);
    if (!credential_file.empty()) chosen.credential = settings::read_credential(credential_file);
    return chosen;
  }

  [[nodiscard]] loader::LoadOptions chosen_options() const {
    loader::LoadOptions chosen = options;
    if (config_file.empty()) return chosen;
    chosen.bundle_ledger = loader::bundle_ledger_path(std::filesystem::absolute(config_file).parent_path());
    return chosen;
  }

  [[nodiscard]] int run() const {
    if (import_ledger) {
      if (config_file.empty()) throw InputError("--import-ledger needs the bundle's --config");
      loader::import_ledger(chosen_access(), chosen_options(), print_note);
    } else if (!to_clear.empty()) {
      loader::clear_load(to_clear, chosen_access(), print_note);
      fmt::print("Cleared. Its records stay as they are, and answers no longer warn of it\n");
    } else {
      load();
    }
    return 0;
  }

  void load() const {
    if (file.empty()) throw InputError("name a file to load");
    const Instant start = os::local_now();
    Instant next_report = start + kProgressInterval;
    const auto on_plan = [&](const loader::LoadSummary& summary) {
      print_plan(summary);
      next_report = os::local_now() + kProgressInterval;
    };
    const auto on_progress = [&](std::size_t done, std::size_t total) {
      if (os::local_now() < next_report) return;
      next_report = os::local_now() + kProgressInterval;
      print_note(fmt::format("{} of {} done", done, total));
    };
    loader::load_file(file, spelling, chosen_access(), chosen_options(), {print_note, on_plan, on_progress});
    fmt::print("{}\n", options.dry_run ? "Dry run: nothing was changed"
                                       : fmt::format("Loaded in {:.1f} s", seconds(os::local_now() - start)));
  }
};

const Subcommand<Load> kLoad("load", "Publish a file of records to a live feed, or make the feed match it");

}  // namespace
}  // namespace kestrel::cli
