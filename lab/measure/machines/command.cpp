// `kestrel-lab takeovers`: times each change of broadcaster in a recorded run, from the recording alone.
// Across machines, whoever makes a fault knows its time only roughly. The tap knows when the air stopped.
#include "lab/command.h"

#include <fmt/core.h>

#include <algorithm>

#include "lab/bench/run/options.h"

namespace kestrel::lab::machines {
namespace {

using namespace std::chrono_literals;

/// A gap that opens later than this after the new sender's first block has another cause.
constexpr Duration kAftermath = 2s;

struct Takeover {
  std::uint32_t epoch = 0;
  recording::Time silent;      ///< The old sender's last whole block.
  recording::Time resumed;     ///< The new sender's first.
  std::uint64_t aired = 0;     ///< The newest version that the old sender aired.
  std::vector<double> waits;   ///< For each terminal that was on, from `silent` to a newer version.
  std::size_t unrepaired = 0;  ///< Gaps after which a terminal had to revalidate its cache.
};

std::vector<Takeover> find_takeovers(const recording::RunFolder& run) {
  std::vector<Takeover> takeovers;
  recording::BlockAired last;
  std::uint64_t newest = 0;
  recording::read_events(
      run.tap_log(),
      [&](const recording::BlockAired& block) {
        if (block.epoch < last.epoch) return;
        if (block.epoch > last.epoch && last.epoch != 0)
          takeovers.push_back({block.epoch, last.at, block.at, newest});
        last = block;
      },
      [&](const recording::ReportAired& report) { newest = std::max(newest, report.version); });
  return takeovers;
}

void add_terminal(const std::filesystem::path& log, std::vector<Takeover>& takeovers) {
  std::vector<recording::Readable> steps;
  std::vector<recording::Time> given_up;
  recording::Time opened;
  recording::read_events(
      log, [&](const recording::Readable& step) { steps.push_back(step); },
      [&](const recording::GapOpened& gap) { opened = gap.at; },
      [&](const recording::GapClosed& gap) {
        if (!gap.repaired) given_up.push_back(opened);
      });
  for (Takeover& takeover : takeovers) {
    if (steps.empty() || steps.front().at > takeover.silent) continue;
    // The version after the last one aired may have been committed by the old broadcaster.
    const auto fresh = std::ranges::upper_bound(steps, takeover.aired + 1, {}, &recording::Readable::version);
    takeover.waits.push_back(fresh == steps.end() ? INFINITY : seconds(fresh->at - takeover.silent));
    takeover.unrepaired += std::ranges::count_if(given_up, [&](recording::Time gap) {
      return gap >= takeover.silent && gap <= takeover.resumed + kAftermath;
    });
  }
}

void print_takeovers(const recording::RunFolder& run) {
  recording::Time start;
  recording::read_events(run.run_log(), [&](const recording::RunStarted& started) { start = started.at; });
  std::vector<Takeover> takeovers = find_takeovers(run);
  for (const std::size_t terminal : run.terminals()) add_terminal(run.terminal(terminal, "log"), takeovers);
  fmt::print("   at_s  epoch  air_silent_s  terminals  median_s  slowest_s  unrepaired\n");
  for (Takeover& takeover : takeovers) {
    std::vector<double>& waits = takeover.waits;
    if (waits.empty()) continue;
    std::ranges::sort(waits);
    fmt::print("{:7.1f} {:6} {:13.3f} {:10} {:9.3f} {:10.3f} {:11}\n", seconds(takeover.silent - start),
               takeover.epoch, seconds(takeover.resumed - takeover.silent), waits.size(),
               waits[waits.size() / 2], waits.back(), takeover.unrepaired);
  }
}

void add_takeovers(CLI::App& app) {
  const auto run = std::make_shared<recording::RunFolder>();
  CLI::App& command = *app.add_subcommand("takeovers", "Time each change of broadcaster in a recorded run");
  bench::add_run(command, *run)->check(CLI::ExistingDirectory);
  command.callback([run] { print_takeovers(*run); });
}

const Registration kTakeovers(add_takeovers);

}  // namespace
}  // namespace kestrel::lab::machines
