// Plays a workload on real processes, and judges what was recorded.
#pragma once

#include "lab/bench/check/check.h"
#include "lab/bench/recording/plan.h"
#include "lab/workload/link_profile.h"

namespace kestrel::lab::bench {

/// Spans in which the uplink loses everything, so that every monitor and terminal has the same hole.
struct Bunches {
  std::size_t count = 0;
  Duration first_at = std::chrono::seconds(30);
  Duration every = std::chrono::seconds(15);  ///< On average
  std::pair<double, double> milliseconds{300, 700};
  std::uint64_t seed = 1;
};

struct BenchSettings {
  std::filesystem::path workload;
  recording::PlanSettings plan;
  std::optional<std::size_t> servers;  ///< Nothing means those of the sites, or else three.
  std::vector<std::size_t> sites;
  std::vector<double> round_trips_ms;
  std::size_t publishers = 0;  ///< Zero means as many as the workload and the sites need.
  double most_skew_ms = 0;
  bool encrypted = false;
  std::size_t terminals_per_core = 20;  ///< The most that are played at 40 Mbit/s.
  std::optional<double> history_share;  ///< Nothing leaves the servers their default.
  workload::AirOverrides air;
  std::optional<std::uint64_t> fault_seed;
  std::vector<std::string> fault_kinds;
  std::optional<Duration> kill_broadcaster_at;
  std::optional<Duration> lose_site_at;
  std::optional<Duration> pause_terminals_at;
  Duration pause = std::chrono::seconds(12);
  Bunches bunches;
  std::filesystem::path air_file;  ///< Where `kestrel inspect` records the air, if anywhere.
  std::filesystem::path saved_feed;
  std::filesystem::path keep;  ///< A new folder for the recording and the logs. Empty keeps nothing.
};

/// Call before any thread has started. The process stays in the bench's network namespace.
check::Result run_bench(BenchSettings settings);

}  // namespace kestrel::lab::bench
