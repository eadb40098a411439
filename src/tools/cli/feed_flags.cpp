#include "tools/cli/feed_flags.h"

#include <fmt/format.h>

#include "base/os/clock.h"
#include "base/record/text.h"
#include "server/settings/listed_publishers.h"
#include "server/settings/server_config.h"

namespace kestrel::cli {
namespace {

constexpr Duration kProgressInterval = std::chrono::seconds(5);

void print_note(std::string_view note) { fmt::print(stderr, "{}\n", note); }

void print_plan(const loader::LoadSummary& summary, Duration air_time) {
  const auto print = [](std::string_view what, const loader::LoadSummary::Keys& keys, bool always) {
    if (always || keys.count > 0)
      fmt::print("{:>9} {}{}{}\n", keys.count, what, keys.count == 0 ? "" : ": ", keys.sample());
  };
  print("to list", summary.listed, true);
  print("to change", summary.changed, true);
  for (const loader::LoadSummary::FieldChanges& field : summary.fields) {
    if (field.changed > 0) fmt::print("{:>19} in {}\n", field.changed, in_quotes(field.name));
  }
  print("to unmark", summary.unmarked, false);
  print("to join this source", summary.joined, false);
  print("to mark as dropped", summary.marked, true);
  print("to mark, though they may be another's", summary.spared, false);
  print("to delete", summary.deleted, true);
  print("kept, as they are not this source's alone", summary.kept, false);
  print("passed over, as the feed lacks them", summary.unknown, false);
  for (const loader::LoadSummary::FieldChanges& field : summary.fields) {
    if (field.left == 0) continue;
    fmt::print("{:>9} values of {} differ and stay, as {}\n", field.left, in_quotes(field.name),
               field.why_left);
  }
  fmt::print("{:>9} unchanged\nThat takes about {:.0f} s of air at this pace\n", summary.unchanged,
             seconds(air_time));
  std::ignore = std::fflush(stdout);
}

}  // namespace

void FeedFlags::declare(CLI::App& app) {
  constexpr const char* kReach = "How to reach the feed";
  const auto add = [&app](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->group(kReach);
  };
  auto* config = add("--config", config_file_, "Any server's server.toml");
  add("--server", servers_, "Or each server's host:port for publishers, with commas between")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(config);
  add("--authority", access_.authority, "The feed's authority.pem, to use TLS")->excludes(config);
  add("--publisher", access_.publisher, "The publisher to act as");
  add("--credential-file", credential_file_, "A file that holds its credential");
  add("--patience", patience_seconds_, "Give up after this many seconds without a working server")
      ->check(CLI::Range(0.0, 86400.0))
      ->capture_default_str();
}

CLI::Option* FeedFlags::declare_sending(CLI::App& app) {
  app.add_option(
         "--air-percent", sending_.air_percent,
         fmt::format("How much of the link's rate to take. Otherwise one batch if it fits, or else {}",
                     loader::kUsualAirPercent))
      ->check(CLI::Range(0.1, 100.0));
  return app.add_flag("--dry-run", sending_.dry_run, "Say what would change, and change nothing");
}

void FeedFlags::take_config(loader::FeedAccess& chosen) const {
  const settings::ServerConfig config = settings::load_server_config(config_file_);
  for (const settings::ServerAddress& server : config.servers)
    chosen.servers.push_back({server.host, server.resp_port});
  if (config.tls) chosen.authority = config.tls->authority;
  if (!chosen.publisher.empty() && credential_file_.empty())
    chosen.credential = settings::credential_near(config_file_, config.publishers, chosen.publisher);
}

loader::LiveFeed FeedFlags::open() const {
  loader::FeedAccess chosen = access_;
  chosen.patience = from_seconds(patience_seconds_);
  for (const std::string& server : servers_) chosen.servers.push_back(config::HostPort::parse(server));
  if (!config_file_.empty()) take_config(chosen);
  if (!credential_file_.empty()) chosen.credential = settings::read_credential(credential_file_);
  return {chosen, print_note};
}

loader::Sending FeedFlags::sending() const {
  loader::Sending sending = sending_;
  const auto next_report = std::make_shared<Instant>();
  sending.on_note = print_note;
  sending.on_plan = [next_report](const loader::LoadSummary& summary, Duration air_time) {
    print_plan(summary, air_time);
    *next_report = os::local_now() + kProgressInterval;
  };
  sending.on_progress = [next_report](std::size_t done, std::size_t total) {
    if (os::local_now() < *next_report) return;
    *next_report = os::local_now() + kProgressInterval;
    print_note(fmt::format("{} of {} done", done, total));
  };
  return sending;
}

std::filesystem::path FeedFlags::bundle() const {
  return config_file_.empty() ? std::filesystem::path()
                              : std::filesystem::absolute(config_file_).parent_path();
}

void FeedFlags::print_done(std::string_view done) const {
  fmt::print("{}\n", sending_.dry_run ? "Dry run: nothing was changed" : done);
}

}  // namespace kestrel::cli
