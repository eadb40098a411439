// kestrel-lab generate
#include "lab/command.h"

#include <optional>

#include "lab/workload/generate/workload.h"

namespace kestrel::lab::generate {
namespace {

struct Options {
  std::string name;
  std::string folder;
  double scale = 1;
  std::uint64_t seed = 1;
  std::optional<double> updates_per_s;
  std::optional<double> cache_mb;
  std::optional<int> seconds;
  std::optional<int> tail_seconds;
  std::optional<int> terminals;
  std::optional<std::string> weather;
  std::optional<double> loss;
  bool updates_file = false;
  bool valuations = false;
};

void run(const Options& options) {
  Scenario scenario = scenarios().at(options.name);
  scenario.scale = options.scale;
  scenario.seed = options.seed;
  if (options.updates_per_s) scenario.updates_per_s = *options.updates_per_s / options.scale;
  if (options.cache_mb) scenario.cache_bytes = *options.cache_mb * 1e6 / options.scale;
  scenario.seconds = options.seconds.value_or(scenario.seconds);
  scenario.tail_seconds = options.tail_seconds.value_or(scenario.tail_seconds);
  scenario.terminals = options.terminals.value_or(scenario.terminals);
  if (options.weather) scenario.weather = weathers().at(*options.weather);
  scenario.loss = options.loss.value_or(scenario.loss);
  scenario.updates_file = options.updates_file;
  if (options.valuations) write_valuation_rules(scenario, options.folder);
  write_workload(scenario, options.folder);
}

void add_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("generate", "Write a workload folder");
  command.add_option("name", options->name, "The workload")->required()->check(CLI::IsMember(scenarios()));
  command.add_option("--out", options->folder, "The folder to write")->required();
  command.add_option("--scale", options->scale, "Multiplies the records, update rate, link rate and cache")
      ->check(CLI::Range(0.02, 10.0));
  command.add_option("--updates-per-second", options->updates_per_s, "The update rate, whatever the scale")
      ->check(CLI::Range(1.0, 1e7));
  command.add_option("--cache-mb", options->cache_mb, "Each terminal's cache, whatever the scale")
      ->check(CLI::Range(1.0, 1e5));
  command.add_option("--seconds", options->seconds, "How long reads are asked for")
      ->check(CLI::Range(1, 86'400));
  command.add_option("--tail-seconds", options->tail_seconds, "How long updates go on after the last read")
      ->check(CLI::Range(0, 86'400));
  command.add_option("--terminals", options->terminals, "How many terminals read (default 1000)")
      ->check(CLI::Range(1, 300'000));
  command.add_option("--weather", options->weather, "In place of the workload's own")
      ->check(CLI::IsMember(weathers()));
  command.add_option("--loss", options->loss, "The share of packets lost outside fades (default 0.01)")
      ->check(CLI::Range(0.0, 1.0));
  command.add_flag("--updates-file", options->updates_file, "Write updates.jsonl for `consolidated` too");
  command.add_flag("--valuations", options->valuations,
                   "Have the bench value each portfolio that is not standing");
  command.add_option("--seed", options->seed, "Equal seeds give equal files");
  command.callback([options] { run(*options); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::generate
