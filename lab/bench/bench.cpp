#include "lab/bench/bench.h"

#include <fmt/format.h>

#include <csignal>

#include "lab/bench/faults.h"
#include "lab/bench/machine.h"
#include "os/scratch_folder.h"
#include "os/stop_signal.h"

namespace kestrel::lab {
namespace {

using namespace std::chrono_literals;

void fit_to_machine(BenchSettings& settings, Result& notes) {
  const LinkProfile link = read_link_profile(settings.workload);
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

void make_faults(const BenchSettings& settings, Stage& stage, Time start, Duration asking) {
  Faults faults(stage, settings.fault_seed.value_or(0));
  if (settings.kill_broadcaster_at) {
    stage.pass(start + *settings.kill_broadcaster_at - now());
    faults.make("kill-broadcaster");
  } else if (settings.fault_seed) {
    stage.pass(start + std::min<Duration>(asking / 3, 10s) - now());
    faults.make_until(start + asking, settings.fault_kinds.empty() ? Faults::names() : settings.fault_kinds);
  }
}

/// Gives the figures about the servers that only the machine that runs them can know.
Result record_run(const BenchSettings& settings, const RunFolder& run, Duration asking) {
  tell("creating the feed and starting its servers");
  Stage stage(settings.workload, run, settings.servers, settings.fault_seed || settings.kill_broadcaster_at,
              settings.history_share);
  const Duration processor_before = stage.servers().processor_time();
  tell(fmt::format("playing {} terminals for {:.0f} s", settings.plan.terminals, seconds(asking)));
  const Time start = stage.begin();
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
  return {
      {"count", settings.servers},
      {"rss_mb", static_cast<double>(stage.servers().peak_resident_bytes()) / 1e6},
      {"cpu_share", seconds(stage.servers().processor_time() - processor_before) / seconds(now() - start)},
      {"start_up_s", seconds(stage.start_up_time())}};
}

}  // namespace

Result run_bench(BenchSettings settings) {
  settings.workload = absolute(settings.workload);
  Result notes = Result::array();
  fit_to_machine(settings, notes);
  enter_private_network();
  catch_stop_signals();

  const ScratchFolder scratch;
  const RunFolder run{settings.keep.empty() ? scratch.path() : absolute(settings.keep)};
  create_directories(run.path);
  if (!is_empty(run.path)) throw InputError(run.path.string() + " is not empty");
  const Duration asking = write_plans(settings.workload, run, settings.plan);
  const Result servers = record_run(settings, run, asking);

  tell("checking every answer");
  Result result = check_run(settings.workload, run);
  result["servers"].update(servers);
  if (stop_requested()) {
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

}  // namespace kestrel::lab
