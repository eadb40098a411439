// kestrel-lab bench and check.
#include "lab/command.h"

#include "lab/air_options.h"
#include "lab/bench/run/bench.h"
#include "lab/bench/run/faults.h"
#include "lab/bench/run/options.h"

namespace kestrel::lab::bench {
namespace {

/// A broken promise shows in the exit code too.
void report(const check::Result& result, bool as_json) {
  check::print_result(result, as_json);
  if (result["violations"] != 0) throw CLI::RuntimeError(2);
}

void add_bunches(CLI::App& command, Bunches& bunches, CLI::Option* faults) {
  auto* count = command.add_option("--lose-bunches", bunches.count, "Lose all the air this many times")
                    ->check(CLI::Range(1, 100'000))
                    ->excludes(faults);
  add_seconds(command, "--first-bunch-at", bunches.first_at, "When the first is lost, if not at 30 s")
      ->needs(count);
  add_seconds(command, "--bunch-every", bunches.every, "How far apart they are on average, if not 15 s")
      ->needs(count);
  command.add_option("--bunch-ms", bunches.milliseconds, "The shortest and the longest, if not 300,700")
      ->delimiter(',')
      ->check(CLI::Range(1.0, 60'000.0))
      ->needs(count);
  command.add_option("--bunch-seed", bunches.seed, "Draws their times and lengths")->needs(count);
}

void add_bench(CLI::App& app) {
  auto settings = std::make_shared<BenchSettings>();
  CLI::App& command =
      *app.add_subcommand("bench", "Play a workload on real processes, and check every answer");
  add_workload(command, settings->workload);
  add_plan_options(command, settings->plan);
  command.add_option("--servers", settings->servers, "How many servers")->check(CLI::IsMember({3, 5}));
  auto* sites = add_sites(command, settings->sites, settings->round_trips_ms);
  add_publishers(command, settings->publishers);
  command.add_option("--skew-ms", settings->most_skew_ms, "Each channel has a further delay of up to this")
      ->check(CLI::Range(0.0, 2000.0));
  command.add_flag("--encrypted", settings->encrypted,
                   "The feed has 300,000 seats, of which 1,400 are cut off");
  command.add_option("--per-core", settings->terminals_per_core, "The most terminals to a core at 40 Mbit/s")
      ->check(CLI::Range(1, 1000));
  command.add_option("--history-share", settings->history_share, "The share of the air for old versions")
      ->check(CLI::Range(0.0, 0.5));
  add_air_options(command, settings->air);
  auto* faults =
      command.add_option("--faults", settings->fault_seed, "Add kills, pauses, cuts and disk rollbacks");
  faults->type_name("SEED");
  command.add_option("--only", settings->fault_kinds, "Make only these kinds of fault")
      ->check(CLI::IsMember(Faults::names()))
      ->delimiter(',')
      ->needs(faults);
  add_seconds(command, "--kill-broadcaster-at", settings->kill_broadcaster_at, "Kill the broadcaster once")
      ->excludes(faults);
  add_seconds(command, "--lose-site-at", settings->lose_site_at, "The broadcaster's site goes dark for good")
      ->needs(sites)
      ->excludes(faults);
  auto* pause = add_seconds(command, "--pause-terminals-at", settings->pause_terminals_at,
                            "Pause all the terminals once")
                    ->excludes(faults);
  add_seconds(command, "--pause-for", settings->pause, "How long that pause lasts, if not 12 s")
      ->needs(pause);
  add_bunches(command, settings->bunches, faults);
  command.add_option("--record-air", settings->air_file, "Also record the air in this file");
  command.add_option("--feed", settings->saved_feed,
                     "Save the new feed in this folder, or start from the one there");
  command.add_option("--keep", settings->keep, "Keep the recording and the logs in this new folder");
  const auto* json = command.add_flag("--json")->description("Print the result as JSON");
  command.callback([settings, json] { report(run_bench(*settings), json->count() > 0); });
}

void add_check(CLI::App& app) {
  auto workload = std::make_shared<std::filesystem::path>();
  auto run = std::make_shared<recording::RunFolder>();
  CLI::App& command = *app.add_subcommand("check", "Judge a recorded run");
  add_workload(command, *workload);
  add_run(command, *run)->check(CLI::ExistingDirectory);
  const auto* json = command.add_flag("--json")->description("Print the result as JSON");
  command.callback([workload, run, json] { report(check::check_run(*workload, *run), json->count() > 0); });
}

const Registration kBench(add_bench);
const Registration kCheck(add_check);

}  // namespace
}  // namespace kestrel::lab::bench
