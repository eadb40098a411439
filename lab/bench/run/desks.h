// A run's terminal processes, one for each plan in its folder.
#pragma once

#include <map>
#include <memory>

#include "lab/bench/recording/event_log.h"
#include "lab/bench/run/process.h"

namespace kestrel::lab::bench {

class Desks {
 public:
  Desks(std::filesystem::path workload, recording::RunFolder run, std::filesystem::path terminal_file,
        recording::Time start);
  Desks(const Desks&) = delete;
  Desks& operator=(const Desks&) = delete;
  /// Lets each record its last totals.
  ~Desks();

  /// Those that have not ended by themselves.
  [[nodiscard]] std::vector<std::size_t> running() const;
  void signal(std::size_t terminal, int number) const;
  /// Sends the signal, and waits for the process to end.
  void stop(std::size_t terminal, int signal);
  void restart(std::size_t terminal) { launch(terminal, true); }

  /// Whether every plan's last read has ended.
  [[nodiscard]] bool done() const;
  /// Says how each one did that has ended by itself since the last call.
  std::vector<std::string> supervise();

 private:
  void launch(std::size_t terminal, bool again);

  std::filesystem::path workload_;
  recording::RunFolder run_;
  std::filesystem::path terminal_file_;
  recording::Time start_;
  std::size_t count_;
  bool crowded_;
  std::map<std::size_t, std::unique_ptr<Process>> processes_;
};

}  // namespace kestrel::lab::bench
