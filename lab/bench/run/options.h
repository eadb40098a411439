// Options that several of the lab's subcommands share.
#pragma once

#include <CLI/CLI.hpp>

#include "lab/bench/recording/plan.h"

namespace kestrel::lab::bench {

inline void add_workload(CLI::App& command, std::filesystem::path& workload) {
  command.add_option("workload", workload, "A workload folder")->required()->check(CLI::ExistingDirectory);
}

inline CLI::Option* add_run(CLI::App& command, recording::RunFolder& run) {
  return command.add_option("--run", run.path, "The folder of the run's recording")->required();
}

template <typename Span>
CLI::Option* add_seconds(CLI::App& command, const std::string& name, Span& span, const std::string& help) {
  return command
      .add_option_function<double>(
          name, [&span](double count) { span = from_seconds(count); }, help)
      ->check(CLI::Range(0.001, 1e6))
      ->type_name("SECONDS");
}

inline void add_publishers(CLI::App& command, std::size_t& count) {
  command.add_option("--publishers", count, "How many publishers take the batches in turn")
      ->check(CLI::Range(1, 64));
}

/// Gives the option `--sites`.
inline CLI::Option* add_sites(CLI::App& command, std::vector<std::size_t>& sizes,
                              std::vector<double>& round_trips_ms) {
  CLI::Option* sites = command.add_option("--sites", sizes, "The servers in each site, such as 2,2,1")
                           ->delimiter(',')
                           ->allow_extra_args(false)
                           ->check(CLI::Range(1, 16));
  command
      .add_option("--round-trips", round_trips_ms,
                  "Milliseconds between sites 1 and 2, 1 and 3, 2 and 3, and so on")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Range(0.0, 2000.0))
      ->needs(sites);
  return sites;
}

inline void add_plan_options(CLI::App& command, recording::PlanSettings& plan) {
  command
      .add_option("--terminals", plan.terminals, "Play this many of the workload's terminals, evenly spread")
      ->check(CLI::Range(1, 1'000'000));
  add_seconds(command, "--seconds", plan.asking, "Ask reads for this long");
  command.add_option("--late-share", plan.late_share, "The share of terminals that start late")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command
      .add_option("--pin-one-in", plan.pin_one_in,
                  "Also run one in this many first reads as a pinned snapshot")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  command
      .add_option("--pin-pause", plan.pin_pause,
                  "Pause between a pinned snapshot's steps, for up to this share of the cycle")
      ->check(CLI::Range(0.0, 4.0));
}

}  // namespace kestrel::lab::bench
