// kestrel-lab-desk: one terminal of a run. SIGINT closes it in good order. SIGTERM ends it at once.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>

#include "base/os/resident_memory.h"
#include "lab/bench/desk/desk.h"

namespace kestrel::lab::desk {
namespace {

/// Gives the signal, or zero at the timeout.
int await_signal(const sigset_t& signals, Duration timeout) {
  const auto whole = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec span{whole.count(), (timeout - whole).count()};
  return std::max(sigtimedwait(&signals, nullptr, &span), 0);
}

void run_desk(const DeskSettings& settings, bool restarted) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGCONT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  const auto first = recording::EventReader(settings.run.terminal(settings.terminal, "plan")).next();
  if (!first) throw InputError("this terminal has no plan in " + settings.run.path.string());
  recording::Time power_on = settings.start + std::get<recording::PowerOn>(*first).at;
  if (restarted) power_on = std::max(power_on, recording::now());
  for (recording::Time time = recording::now(); time < power_on; time = recording::now()) {
    if (const int signal = await_signal(signals, power_on - time); signal != 0 && signal != SIGCONT) return;
  }

  // As the product's own terminal commands do.
  mallopt(M_ARENA_MAX, 2);  // NOLINT(concurrency-mt-unsafe): no other thread runs yet
  Desk desk(settings, power_on);
  os::release_startup_pages();
  for (int signal = 0; signal != SIGINT;) {
    signal = await_signal(signals, std::chrono::seconds(settings.crowded ? 4 : 1));
    if (signal == SIGCONT) desk.start_probes();
    desk.report();
    if (signal == SIGTERM) std::_Exit(0);
  }
}

}  // namespace
}  // namespace kestrel::lab::desk

int main(int argc, char** argv) try {
  kestrel::lab::desk::DeskSettings settings;
  std::int64_t start_ms = 0;
  bool restarted = false;
  CLI::App app("Plays one terminal's plan and records its answers.", "kestrel-lab-desk");
  app.add_option("workload", settings.workload, "A folder with schema.json and link.json")->required();
  app.add_option("--run", settings.run.path, "The run's folder, with the plan")->required();
  app.add_option("--terminal", settings.terminal, "The terminal's number")->required();
  app.add_option("--terminal-file", settings.terminal_file, "The feed's terminal.toml")->required();
  app.add_option("--start-ms", start_ms, "The workload's time zero, in Unix milliseconds")->required();
  app.add_flag("--save-cache", settings.saves_cache, "Keep the cache on disk, for a restart");
  app.add_flag("--crowded", settings.crowded, "Collect events a few times a second, and not as they come");
  app.add_flag("--restarted", restarted, "Skip the reads that are already due");
  CLI11_PARSE(app, argc, argv);
  settings.start = kestrel::lab::recording::Time(std::chrono::milliseconds(start_ms));
  kestrel::lab::desk::run_desk(settings, restarted);
  return 0;
} catch (const std::exception& error) {
  std::cerr << "kestrel-lab-desk: " << error.what() << '\n';
  return 1;
}
