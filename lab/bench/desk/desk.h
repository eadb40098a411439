// One terminal of a run: it follows its plan under its weather, and records what happens.
#pragma once

#include "lab/bench/desk/asker.h"
#include "lab/bench/desk/weather_source.h"
#include "lab/bench/desk/workers.h"

namespace kestrel::lab::desk {

struct DeskSettings {
  std::filesystem::path workload;
  recording::RunFolder run;
  std::filesystem::path terminal_file;
  std::size_t terminal = 0;
  bool saves_cache = false;
  bool crowded = false;   ///< It shares its core with many others.
  recording::Time start;  ///< The workload's time zero.
};

class Desk {
 public:
  /// Asks the plan's reads that are due from `power_on`.
  Desk(DeskSettings settings, recording::Time power_on);
  Desk(const Desk&) = delete;
  Desk& operator=(const Desk&) = delete;
  /// Closes the terminal, which saves its cache.
  ~Desk();

  /// Records the process's totals, and puts all that has been recorded on disk.
  void report();
  /// Times the recovery from a gap, or from a pause, which need not open one.
  void start_probes();

 private:
  /// A read that is repeated whenever a gap opens, to time the recovery.
  struct Probe {
    std::shared_ptr<const Holding> holding;
    bool running = false;
    bool wanted = false;
  };

  TerminalOptions options();
  void follow_plan(const std::stop_token& stop);
  void start_read(const std::shared_ptr<const Holding>& holding, const recording::Ask& ask);
  void read(const std::shared_ptr<const Holding>& holding, const recording::Ask& ask);
  void read_repeats(const std::shared_ptr<const Holding>& holding);
  void listen();
  void run_probe(recording::ProbeKind kind);

  DeskSettings settings_;
  recording::Time power_on_;
  workload::Layout layout_;
  recording::EventWriter log_;
  PacketCounts counts_;
  LabTime lab_time_;
  Terminal terminal_;
  Asker asker_;
  std::atomic<std::size_t> unfinished_ = 1;  ///< Open reads, awaited probes, and the plan itself.
  std::atomic<bool> asking_ = true;          ///< The plan has reads that are not yet due.
  std::mutex mutex_;
  /// Repeats of a standing portfolio take turns on one thread, so that an outage piles up no threads.
  std::map<std::uint32_t, std::deque<recording::Ask>> repeats_;
  std::array<Probe, recording::kProbeKinds> probes_;
  Workers workers_;
  std::jthread listener_;
  std::jthread planner_;
};

}  // namespace kestrel::lab::desk
