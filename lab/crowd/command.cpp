// kestrel-lab crowd
#include "lab/command.h"

#include <iostream>
#include <thread>

#include "base/os/file.h"
#include "lab/crowd/comparison.h"
#include "lab/workload/json_file.h"

namespace kestrel::lab::crowd {
namespace {

constexpr std::size_t kPortfolios = 200;

struct Options {
  std::filesystem::path recording;
  std::filesystem::path workload;
  std::filesystem::path weather;
  recording::RunFolder against;
  std::filesystem::path curves;
  bool json = false;
  std::size_t terminals = 300'000;
  double warm_up = 60;
  double asking = 35;
  CrowdSettings settings{.threads = std::max(1U, std::thread::hardware_concurrency())};
};

std::vector<std::vector<std::string>> read_portfolios(const std::filesystem::path& workload) {
  std::vector<std::vector<std::string>> portfolios;
  const auto take = [&](workload::Json read) {
    auto& keys = portfolios.emplace_back();
    for (const workload::Json symbol : workload::list_at(read, "symbols"))
      keys.emplace_back(std::string_view(symbol));
  };
  workload::JsonLines lines(workload / "reads.jsonl");
  while (portfolios.size() < kPortfolios && lines.next(take)) {
  }
  return portfolios;
}

Outcome play_crowd(const Options& options) {
  CrowdSettings settings = options.settings;
  settings.link = workload::read_link_profile(options.weather.empty() ? options.workload : options.weather);
  settings.link.terminals = options.terminals;
  settings.portfolios = read_portfolios(options.workload);
  settings.warm_up = from_seconds(options.warm_up);
  settings.asking = from_seconds(options.asking);
  return run_crowd(load_air(options.recording, from_seconds(options.warm_up + 2 * options.asking)),
                   std::move(settings));
}

void run(const Options& options) {
  const bool comparing = !options.against.path.empty();
  const auto [figures, curves] =
      comparing ? compare_with_run(options.recording, options.against,
                                   workload::read_link_profile(options.workload),
                                   from_seconds(options.warm_up), options.settings.threads)
                : play_crowd(options);
  std::cout << (comparing && !options.json ? side_by_side(figures) : figures.dump(2) + '\n') << std::flush;
  if (!options.curves.empty()) os::write_file(options.curves, as_bytes(curves.dump()));
  const Figures every_figure = figures.flatten();
  for (const auto& figure : every_figure.items()) {
    if (figure.key().ends_with("/unnoticed") && figure.value() != 0) throw CLI::RuntimeError(2);
  }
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
  command
      ->add_option("--decoding", options->settings.decoding,
                   "How many run the shipped repair, while the rest count its equations")
      ->capture_default_str();
  command->add_option("--warm-up", options->warm_up, "Seconds in which caches fill, and nothing is counted")
      ->check(CLI::Range(5, 3600))
      ->capture_default_str();
  command
      ->add_option("--asking", options->asking,
                   "Seconds in which reads are then asked for. As long again is played")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  command->add_option("--jobs", options->settings.threads, "Threads")->check(CLI::Range(1, 1024));
  command->add_option("--curves", options->curves,
                      "Write the data for lab/measure/scripts/plot_crowd.py to this file");
  auto* against = command
                      ->add_option("--against", options->against.path,
                                   "Model the terminals of this kept run of the bench instead, and show both")
                      ->check(CLI::ExistingDirectory);
  for (const char* name : {"--weather", "--terminals", "--sample", "--decoding", "--asking"})
    against->excludes(name);
  command->add_flag("--json", options->json, "Print the comparison as JSON")->needs(against);
  command->callback([options] { run(*options); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::crowd
