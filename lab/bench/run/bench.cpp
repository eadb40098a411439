#include "lab/bench/run/bench.h"

#include <fmt/format.h>

#include <csignal>

#include "base/os/scratch_folder.h"
#include "base/os/stop_signal.h"
#include "lab/bench/run/faults.h"
#include "lab/bench/run/machine.h"

namespace kestrel::lab::bench {
namespace {

using namespace std::chrono_literals;

void fit_to_machine(BenchSettings& settings, check::Result& notes) {
  const workload::LinkProfile link = workload::read_link_profile(settings.workload);
  const Machine machine = Machine::measure();
  const std::size_t asked = settings.plan.terminals == 0 ? link.terminals : settings.plan.terminals;
  const std::size_t fit = machine.terminals_that_fit(link, file_size(settings.workload / "records.csv"),
                                                     settings.servers, settings.terminals_per_core);
  settings.plan.terminals = std::min({asked, link.terminals, fit});
  if (settings.plan.terminals == asked) return;
  const std::string note = fmt::format(
      "{} terminals were asked for and {} are played: the workload has {}, and {} fit on {} cores with {} MB "
      "free",
      asked, settings.plan.terminals, link.terminals, fit, machine.cores, machine.free_bytes / 1'000'000);
  tell(note);
  notes.push_back(note);
}

void make_faults(const BenchSettings& settings, Stage& stage, recording::Time start, Duration asking) {
  Faults faults(stage, settings.fault_seed.value_or(0));
  std::multimap<Duration, std::function<void()>> timed;
  if (settings.kill_broadcaster_at)
    timed.emplace(*settings.kill_broadcaster_at, [&] { faults.make("kill-broadcaster"); });
  if (settings.pause_terminals_at)
    timed.emplace(*settings.pause_terminals_at,
                  [&] { faults.pause_terminals(stage.desks().running(), settings.pause); });
  for (const auto& [time, make] : timed) {
    stage.pass(start + time - recording::now());
    make();
  }
  if (settings.fault_seed) {
    stage.pass(start + std::min<Duration>(asking / 3, 10s) - recording::now());
    faults.make_until(start + asking, settings.fault_kinds.empty() ? Faults::names() : settings.fault_kinds);
  }
}

/// Gives the figures about the servers that only the machine that runs them can know.
check::Result record_run(const BenchSettings& settings, const recording::RunFolder& run, Duration asking) {
  tell("creating the feed and starting its servers");
  Stage stage(settings.workload, run, settings.servers, settings.fault_seed || settings.kill_broadcaster_at,
              settings.history_share);
  const Duration processor_before = stage.servers().processor_time();
  tell(fmt::format("playing {} terminals for {:.0f} s", settings.plan.terminals, seconds(asking)));
  const recording::Time start = stage.begin();
  std::optional<Process> recorder;
  if (!settings.air_file.empty()) {
    recorder.emplace(
        CommandLine{sibling_program("kestrel"), "inspect", "--config", stage.servers().terminal_file(),
                    "--seconds", "86400", "--record", settings.air_file},
        run.path / "inspect.out");
  }
  make_faults(settings, stage, start, asking);
  stage.finish();
  if (recorder) {
    recorder->signal(SIGINT);
    if (recorder->exit_status(true) != 0) stage.record_trouble(recorder->obituary());
  }
  return {{"count", settings.servers},
          {"rss_mb", static_cast<double>(stage.servers().peak_resident_bytes()) / 1e6},
          {"cpu_share",
           seconds(stage.servers().processor_time() - processor_before) / seconds(recording::now() - start)},
          {"start_up_s", seconds(stage.start_up_time())}};
}

}  // namespace

check::Result run_bench(BenchSettings settings) {
  settings.workload = absolute(settings.workload);
  check::Result notes = check::Result::array();
  fit_to_machine(settings, notes);
  enter_private_network();
  os::catch_stop_signals();

  const os::ScratchFolder scratch;
  const recording::RunFolder run{settings.keep.empty() ? scratch.path() : absolute(settings.keep)};
  create_directories(run.path);
  if (!is_empty(run.path)) throw InputError(run.path.string() + " is not empty");
  const Duration asking = recording::write_plans(settings.workload, run, settings.plan);
  const check::Result servers = record_run(settings, run, asking);

  tell("checking every answer");
  check::Result result = check::check_run(settings.workload, run);
  result["servers"].update(servers);
  if (os::stop_requested()) {
    notes.push_back("the run was interrupted");
  } else if (result["run_s"] < seconds(asking)) {
    notes.push_back("the updates ran out before every read was due");
  }
  if (result["wait_s"]["all"]["count"] == 0) notes.push_back("no terminal was on for 60 s before a read");
  if (result["publishing"]["sent_late_ms"]["p99"] > 1000) {
    notes.push_back("the publisher fell behind, so the feed was offered less than the workload's rate");
  }
  if (result["air"]["missed_by_the_link"] != 0)
    notes.push_back("the bench's link lost packets for want of time");
  if (const auto& drops = result["terminals"]["kernel_drops"]; drops != 0)
    notes.push_back(fmt::format(
        "terminals fell behind or were paused, and the kernel dropped {} of their datagrams", drops.dump()));
  if (result["wait_s"]["all"]["max"] >= 1e9) notes.push_back("some reads were never answered");
  result["notes"] = notes;
  return result;
}

}  // namespace kestrel::lab::bench
