#include "lab/bench/check/check.h"

#include "lab/bench/check/pin_figures.h"
#include "lab/bench/check/recovery_figures.h"
#include "lab/bench/check/terminal_figures.h"
#include "lab/bench/check/value_check.h"
#include "lab/bench/check/wait_figures.h"
#include "lab/parallel.h"
#include "lab/workload/generate/consolidated.h"

namespace kestrel::lab::check {
namespace {

constexpr std::size_t kTroublesListed = 20;

struct Conduct {
  Spell run;
  std::vector<Duration> skews;
  std::vector<recording::FaultMade> faults;
  std::vector<recording::Trouble> troubles;
  std::map<std::string, std::vector<double>> back_in_seconds;
};

Conduct read_conduct(const recording::RunFolder& run) {
  Conduct conduct;
  recording::read_events(
      run.run_log(),
      [&](const recording::RunStarted& started) {
        conduct.run.from = started.at;
        conduct.skews = started.skews;
      },
      [&](const recording::RunEnded& ended) { conduct.run.to = ended.at; },
      [&](const recording::FaultMade& fault) { conduct.faults.push_back(fault); },
      [&](const recording::ServersBack& back) {
        conduct.back_in_seconds[back.fault_kind].push_back(seconds(back.took));
      },
      [&](const recording::Trouble& trouble) { conduct.troubles.push_back(trouble); });
  if (conduct.run.to == recording::Time::max())
    throw InputError(run.run_log().string() + " records no finished run");
  return conduct;
}

void note_troubles(const TerminalRecord& terminal, recording::Time end,
                   std::vector<recording::Trouble>& troubles) {
  if (terminal.lives.empty()) return;
  const Life& life = terminal.lives.back();
  const recording::Time last_news = life.steps.empty() ? life.on.from : life.steps.back().readable.at;
  const recording::Time last_silence = life.silences.empty() ? recording::Time() : life.silences.back().to;
  if (std::max(last_news, last_silence) < end - std::chrono::seconds(30)) {
    troubles.push_back(
        {last_news, fmt::format("terminal {} had no new version from here on", terminal.number)});
  }
}

/// Judges them on many threads, a few at a time, and then hands them over in order.
void judge_terminals(const recording::RunFolder& run, const Evidence& evidence, Findings& findings,
                     const std::function<void(TerminalRecord&)>& take) {
  const std::vector<std::size_t> numbers = run.terminals();
  for (std::size_t first = 0; first < numbers.size();) {
    std::vector<std::unique_ptr<TerminalRecord>> terminals(std::min(allowed_cores(), numbers.size() - first));
    for_each_number(terminals.size(), [&](std::size_t index) {
      terminals[index] =
          std::make_unique<TerminalRecord>(run, numbers[first + index], evidence.run.to, evidence.link);
      judge_terminal(*terminals[index], evidence, findings);
    });
    for (const auto& terminal : terminals) take(*terminal);
    first += terminals.size();
  }
}

void describe(Conduct conduct, Result& result) {
  const auto dated = [&](const auto& event) {
    return fmt::format("{:.1f} s: {}", seconds(event.at - conduct.run.from), event.description);
  };
  result["healthy"] = conduct.troubles.empty();
  result["run_s"] = seconds(conduct.run.to - conduct.run.from);
  result["faults"] = result["troubles"] = Result::array();
  for (const recording::FaultMade& fault : conduct.faults) result["faults"].push_back(dated(fault));
  result["servers"]["all_back_s"] = conduct.back_in_seconds;
  conduct.troubles.resize(std::min(conduct.troubles.size(), kTroublesListed));
  for (const recording::Trouble& trouble : conduct.troubles) result["troubles"].push_back(dated(trouble));
}

void print_lines(const std::string& name, const Result& value) {  // NOLINT(misc-no-recursion)
  if (value.is_object() && value.contains("p99")) {
    if (value["count"] == 0) return;
    fmt::print("{:<44} p50 {:<9.4g} p99 {:<9.4g} max {:<9.4g} of {}\n", name, value["p50"].get<double>(),
               value["p99"].get<double>(), value["max"].get<double>(), value["count"].dump());
  } else if (value.is_structured()) {
    for (const auto& item : value.items()) {
      print_lines(value.is_array() ? name : name + (name.empty() ? "" : ".") + item.key(), item.value());
    }
  } else if (value.is_number_float()) {
    fmt::print("{:<44} {:.5g}\n", name, value.get<double>());
  } else {
    fmt::print("{:<44} {}\n", name, value.dump(-1, ' ', true, Result::error_handler_t::replace));
  }
}

}  // namespace

Result check_run(const std::filesystem::path& workload, const recording::RunFolder& run) {
  return check_run(workload, *generate::open_updates(workload), run);
}

Result check_run(const std::filesystem::path& workload, const workload::Updates& updates,
                 const recording::RunFolder& run) {
  Conduct conduct = read_conduct(run);
  Findings findings(conduct.run.from);
  workload::LinkProfile link = workload::read_link_profile(workload);
  conduct.skews.resize(kMaxChannels);
  std::ranges::copy(conduct.skews, link.skews.begin());
  const ChannelAirs air(run, link.channels, conduct.run.from, findings);
  air.judge_lineages(conduct.faults, findings);
  const PublishingRecord publishing(run.publisher_log(), air, findings);
  if (!publishing.all_known())
    conduct.troubles.push_back({conduct.run.to, "some batches never got an outcome"});

  const Evidence evidence{link, air, publishing, conduct.run, conduct.faults};
  WaitFigures waits(evidence);
  PinFigures pins(evidence);
  TerminalFigures figures(evidence);
  RecoveryFigures recoveries(evidence);
  ValueCheck values;
  judge_terminals(run, evidence, findings, [&](TerminalRecord& terminal) {
    waits.add(terminal);
    pins.add(terminal);
    figures.add(terminal);
    recoveries.add(terminal);
    note_troubles(terminal, conduct.run.to, conduct.troubles);
    values.add(terminal);
  });
  values.run(workload, updates, publishing, findings);

  Result result = {{"violations", findings.total()}};
  for (const char* name :
       {"answers_checked", "wait_s", "listening_wait_s", "age_ms", "answer_age_s", "ack_ms", "aborted_share",
        "refused_share", "cycle_s", "air_mbit_s", "terminal_rss_mb", "terminal_cpu_share", "failover_s"}) {
    result[name] = nullptr;  // These come first, in this order.
  }
  describe(std::move(conduct), result);
  findings.describe(result);
  values.describe(result);
  waits.describe(result);
  pins.describe(result);
  figures.describe(result);
  recoveries.describe(result);
  publishing.describe(result, evidence.run.from, evidence.run.to);
  air.describe(result);
  return result;
}

void print_result(const Result& result, bool as_json) {
  if (as_json) {
    fmt::print("{}\n", result.dump(2, ' ', false, Result::error_handler_t::replace));
  } else {
    print_lines("", result);
  }
}

}  // namespace kestrel::lab::check
