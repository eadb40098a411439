// kestrel-lab crowd
#include "lab/command.h"

#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "lab/crowd/crowd.h"
#include "lab/workload/json_file.h"

namespace kestrel::lab::crowd {
namespace {

constexpr std::size_t kPortfolios = 200;

struct Options {
  std::filesystem::path recording;
  std::filesystem::path workload;
  std::filesystem::path weather;
  std::size_t terminals = 300'000;
  double warm_up = 60;
  double asking = 35;
  CrowdSettings settings{.threads = std::max(1U, std::thread::hardware_concurrency())};
};

std::vector<std::vector<std::string>> read_portfolios(const std::filesystem::path& workload) {
  std::vector<std::vector<std::string>> portfolios;
  const auto take = [&](Json read) {
    auto& keys = portfolios.emplace_back();
    for (const Json symbol : list_at(read, "symbols")) keys.emplace_back(std::string_view(symbol));
  };
  JsonLines lines(workload / "reads.jsonl");
  while (portfolios.size() < kPortfolios && lines.next(take)) {
  }
  return portfolios;
}

void run(const Options& options) {
  CrowdSettings settings = options.settings;
  settings.link = read_link_profile(options.weather.empty() ? options.workload : options.weather);
  settings.link.terminals = options.terminals;
  settings.portfolios = read_portfolios(options.workload);
  settings.warm_up = from_seconds(options.warm_up);
  settings.asking = from_seconds(options.asking);
  const auto figures = run_crowd(
      load_air(options.recording, from_seconds(options.warm_up + 2 * options.asking)), std::move(settings));
  std::cout << figures.dump(2) << '\n';
  if (figures["unnoticed"] != 0) throw CLI::RuntimeError(2);
}

void add_commands(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("crowd", "Play a recorded air to a great many simulated terminals");
  command->add_option("recording", options->recording, "From 'kestrel inspect --record'")->required();
  command->add_option("workload", options->workload, "The folder that the recorded feed was playing")
      ->required();
  command->add_option("--weather", options->weather, "A folder with another link.json");
  command->add_option("--terminals", options->terminals, "How many")
      ->check(CLI::Range(1, 10'000'000))
      ->capture_default_str();
  command->add_option("--sample", options->settings.sample, "How many also run as full terminals")
      ->capture_default_str();
  command->add_option("--warm-up", options->warm_up, "Seconds without loss, in which caches fill")
      ->check(CLI::Range(5, 3600))
      ->capture_default_str();
  command
      ->add_option("--asking", options->asking,
                   "Seconds in which reads are then asked for. As long again is played")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  command->add_option("--jobs", options->settings.threads, "Threads")->check(CLI::Range(1, 1024));
  command->callback([options] { run(*options); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::crowd
