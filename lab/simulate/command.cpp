// kestrel-lab simulate
#include "lab/command.h"

#include <mutex>

#include "lab/parallel.h"
#include "lab/simulate/simulation.h"

namespace kestrel::lab::simulate {
namespace {

struct Options {
  std::uint64_t seed = 1;
  std::size_t count = 1;
  std::size_t jobs = std::max(1U, std::thread::hardware_concurrency());
  bool trace = false;
};

void run(const Options& options) {
  std::mutex mutex;
  Tally total;
  std::size_t failures = 0;
  for_each_number(options.count, options.jobs, [&](std::size_t number) {
    const RunResult result = simulate(options.seed + number, options.trace);
    const std::scoped_lock lock(mutex);
    for (const auto& [name, count] : result.tally) total[name] += count;
    if (result.tally.contains(kPinsNeedLighterLoad))
      fmt::print("seed {} finished its pins only under a lighter load\n", options.seed + number);
    if (!result.failure) return;
    ++failures;
    fmt::print("seed {} failed {}\n", options.seed + number, *result.failure);
    static_cast<void>(std::fflush(stdout));
  });
  for (const auto& [name, count] : total) fmt::print("{:>12} {}\n", count, name);
  fmt::print("{} of {} seeds failed\n", failures, options.count);
  // These loads left room for their old values, so many such runs would be a wave of aborts.
  const bool aborts = total[kPinsNeedLighterLoad] > 1 + options.count / 100;
  if (aborts) fmt::print("pins kept aborting under load in more than 1% of the seeds\n");
  // Few loads outgrow that share, so many would mean that reports have grown or old values get less air.
  const bool outgrown = total[kPinsOutgrowTheirShare] > 2 + options.count / 25;
  if (outgrown) fmt::print("pins kept aborting for want of old values in more than 4% of the seeds\n");
  if (failures > 0 || aborts || outgrown) throw CLI::RuntimeError(1);
}

void add_commands(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("simulate", "Run the shipped cores under seeded faults, and check every answer");
  command->add_option("--seed", options->seed, "The first seed")->capture_default_str();
  auto* count = command->add_option("--count", options->count, "How many seeds")->check(CLI::PositiveNumber);
  command->add_option("--jobs", options->jobs, "Threads")->check(CLI::Range(1, 1024));
  command->add_flag("--trace", options->trace, "Print one seed's settings and events")->excludes(count);
  command->callback([options] { run(*options); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::simulate
