#include "lab/bench/run/bench.h"

#include <fmt/format.h>

#include <csignal>

#include "base/os/scratch_folder.h"
#include "base/os/stop_signal.h"
#include "lab/bench/recording/process_usage.h"
#include "lab/bench/run/faults.h"
#include "lab/bench/run/machine.h"
#include "lab/workload/generate/consolidated.h"

namespace kestrel::lab::bench {
namespace {

using namespace std::chrono_literals;

Sites sites_of(const BenchSettings& settings) {
  Sites sites(settings.sites.empty() ? std::vector{settings.servers.value_or(3)} : settings.sites,
              settings.round_trips_ms);
  if (settings.servers ? sites.servers() != settings.servers : sites.servers() != 3 && sites.servers() != 5) {
    throw InputError(fmt::format("--sites has {} servers, and the feed has {}", sites.servers(),
                                 settings.servers ? std::to_string(*settings.servers) : "3 or 5"));
  }
  if (settings.lose_site_at && 2 * std::ranges::max(settings.sites) > sites.servers())
    throw InputError("--lose-site-at needs sites of which none has most of the servers");
  return sites;
}

std::vector<Duration> draw_skews(const workload::LinkProfile& link, double most_ms) {
  std::vector<Duration> skews;
  for (const ChannelIndex channel : link.channels.all()) {
    std::mt19937_64 random(workload::combine(link.seed, channel));
    skews.emplace_back(std::chrono::milliseconds(random() % (static_cast<std::uint64_t>(most_ms) + 1)));
  }
  return skews;
}

void fit_to_machine(BenchSettings& settings, const workload::LinkProfile& link, std::size_t servers,
                    check::Result& notes) {
  const Machine machine = Machine::measure();
  const std::size_t asked = settings.plan.terminals == 0 ? link.terminals : settings.plan.terminals;
  const std::size_t fit = machine.terminals_that_fit(link, file_size(settings.workload / "records.csv"),
                                                     servers, settings.terminals_per_core);
  settings.plan.terminals = std::min({asked, link.terminals, fit});
  if (settings.plan.terminals == asked) return;
  const std::string note = fmt::format(
      "{} terminals were asked for and {} are played: the workload has {}, and {} fit on {} cores with {} MB "
      "free",
      asked, settings.plan.terminals, link.terminals, fit, machine.cores, machine.free_bytes / 1'000'000);
  tell(note);
  notes.push_back(note);
}

/// When each begins, and how long it lasts.
std::vector<std::pair<Duration, Duration>> draw_bunches(const Bunches& bunches) {
  std::mt19937_64 random(bunches.seed);
  const auto share = [&] { return std::generate_canonical<double, 53>(random); };
  std::vector<std::pair<Duration, Duration>> drawn;
  for (Duration at = bunches.first_at; drawn.size() < bunches.count;) {
    const auto [shortest, longest] = bunches.milliseconds;
    drawn.emplace_back(at, from_seconds(std::lerp(shortest, longest, share()) / 1000));
    at += from_seconds(2 * share() * seconds(bunches.every));
  }
  return drawn;
}

void make_faults(const BenchSettings& settings, Stage& stage, recording::Time start, Duration asking) {
  Faults faults(stage, settings.fault_seed.value_or(0));
  std::multimap<Duration, std::function<void()>> timed;
  if (settings.kill_broadcaster_at)
    timed.emplace(*settings.kill_broadcaster_at, [&] { faults.make("kill-broadcaster"); });
  if (settings.lose_site_at) timed.emplace(*settings.lose_site_at, [&] { faults.lose_site(); });
  if (settings.pause_terminals_at)
    timed.emplace(*settings.pause_terminals_at,
                  [&] { faults.pause_terminals(stage.desks().running(), settings.pause); });
  for (const auto& bunch : draw_bunches(settings.bunches))
    timed.emplace(bunch.first, [&faults, bunch] { faults.lose_bunch(bunch.second); });
  for (const auto& [time, make] : timed) {
    stage.pass(start + time - recording::now());
    make();
  }
  if (settings.fault_seed) {
    stage.pass(start + std::min<Duration>(asking / 3, 10s) - recording::now());
    faults.make_until(start + asking, settings.fault_kinds.empty() ? Faults::names() : settings.fault_kinds);
  }
}

/// Gives the figures that only the machine that runs the servers can know.
check::Result record_run(const BenchSettings& settings, Stage& stage, Duration asking) {
  const Duration processor_before = stage.servers().processor_time();
  tell(fmt::format("playing {} terminals for {:.0f} s", settings.plan.terminals, seconds(asking)));
  const recording::Time start = stage.begin();
  std::optional<Process> recorder;
  if (!settings.air_file.empty()) {
    recorder.emplace(
        CommandLine{sibling_program("kestrel"), "inspect", "--config", stage.servers().terminal_file(),
                    "--seconds", "86400", "--record", settings.air_file},
        stage.run().path / "inspect.out");
  }
  make_faults(settings, stage, start, asking);
  stage.finish();
  if (recorder) {
    recorder->signal(SIGINT);
    if (recorder->exit_status(true) != 0) stage.record_trouble(recorder->obituary());
  }
  const double span = seconds(recording::now() - start);
  const Servers& servers = stage.servers();
  const std::optional<Duration> creating = servers.creating_time();
  return {{"servers",
           {{"count", servers.size()},
            {"rss_mb", static_cast<double>(servers.peak_resident_bytes()) / 1e6},
            {"cpu_share", seconds(servers.processor_time() - processor_before) / span},
            {"create_s", creating ? check::Result(seconds(*creating)) : check::Result()},
            {"start_up_s", seconds(stage.start_up_time())}}},
          {"lab",
           {{"cores", seconds(stage.own_time()) / span},
            {"publishers_cores", seconds(stage.publishers_time()) / span},
            {"rss_mb", static_cast<double>(recording::usage_of(getpid()).peak_resident_bytes) / 1e6}}}};
}

void add_notes(const check::Result& result, Duration asking, check::Result& notes) {
  if (os::stop_requested()) {
    notes.push_back("the run was interrupted");
  } else if (result["run_s"] < seconds(asking)) {
    notes.push_back("the updates ran out before every read was due");
  }
  if (result["wait_s"]["all"]["count"] == 0) notes.push_back("no terminal was on for 60 s before a read");
  if (const auto& publishing = result["publishing"];
      publishing["sent_late_ms"]["p99"] > 1000 ||
      (publishing["behind_s"] > 1 && publishing["updates_never_sent"] > 0)) {
    notes.push_back("the publishers fell behind, so the feed was offered less than the workload's rate");
  }
  if (result["air"]["missed_by_the_link"] != 0)
    notes.push_back("the bench's link lost packets for want of time");
  if (const auto& drops = result["terminals"]["kernel_drops"]; drops != 0)
    notes.push_back(fmt::format(
        "terminals fell behind or were paused, and the kernel dropped {} of their datagrams", drops.dump()));
  if (result["wait_s"]["all"]["max"] >= 1e9) notes.push_back("some reads were never answered");
}

}  // namespace

check::Result run_bench(BenchSettings settings) {
  settings.workload = absolute(settings.workload);
  const workload::LinkProfile link = workload::read_link_profile(settings.workload);
  const Sites sites = sites_of(settings);
  const std::vector<Duration> skews = draw_skews(link, settings.most_skew_ms);
  check::Result notes = check::Result::array();
  fit_to_machine(settings, link, sites.servers(), notes);
  if (const auto [least, most] = std::ranges::minmax(skews); settings.most_skew_ms > 0)
    notes.push_back(fmt::format("the channels had skews of {} to {} ms", least / 1ms, most / 1ms));
  enter_private_network();
  os::catch_stop_signals();

  const os::ScratchFolder scratch;
  const recording::RunFolder run{settings.keep.empty() ? scratch.path() : absolute(settings.keep)};
  create_directories(run.path);
  if (!is_empty(run.path)) throw InputError(run.path.string() + " is not empty");
  const recording::Time began = recording::now();
  const Duration asking = recording::write_plans(settings.workload, run, settings.plan);
  const auto updates = generate::open_updates(settings.workload);
  const Duration preparing = recording::now() - began;

  tell("creating the feed and starting its servers");
  auto stage = std::make_unique<Stage>(
      StageSettings{
          .workload = settings.workload,
          .sites = sites,
          .separate_hosts = settings.fault_seed || settings.kill_broadcaster_at || sites.count() > 1,
          .history_share = settings.history_share,
          .air = settings.air,
          .publishers = settings.publishers > 0
                            ? settings.publishers
                            : std::max(publisher::publishers_needed(*updates), sites.count()),
          .skews = skews,
          .saved_feed = settings.saved_feed,
          .encrypted = settings.encrypted},
      *updates, run);
  const check::Result measured = record_run(settings, *stage, asking);
  const recording::Time start = stage->start();
  stage.reset();

  tell("checking every answer");
  check::Result result = check::check_run(settings.workload, *updates, run);
  result.update(measured, true);
  result["lab"]["preparing_s"] = seconds(preparing);
  result["lab"]["verdict_after_s"] = seconds(recording::now() - start) - result["run_s"].get<double>();
  add_notes(result, asking, notes);
  if (result["violations"] != 0 && settings.keep.empty()) {
    const std::string kept = scratch.path().string() + "-failed";
    std::filesystem::rename(scratch.path(), kept);
    notes.push_back("the recording and the logs are in " + kept);
  }
  result["notes"] = notes;
  return result;
}

}  // namespace kestrel::lab::bench
