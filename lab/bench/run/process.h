// Child processes that cannot outlive the bench. Start them from the main thread.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

namespace kestrel::lab::bench {

using CommandLine = std::vector<std::string>;

/// The leader of a process group of its own, in the caller's network namespace.
class Process {
 public:
  /// Its output is appended to `log`.
  Process(const CommandLine& command, std::filesystem::path log);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  /// Kills the whole group, and waits until it is gone.
  ~Process();

  [[nodiscard]] pid_t id() const { return id_; }
  void signal(int number) const;
  void signal_group(int number) const;
  [[nodiscard]] std::vector<pid_t> children() const;

  /// Nothing while it runs.
  std::optional<int> exit_status(bool wait = false);
  /// How it ended, with its last words.
  [[nodiscard]] std::string obituary() const;

 private:
  std::string name_;
  std::filesystem::path log_;
  pid_t id_ = 0;
  std::optional<int> status_;
};

/// Throws InputError unless it succeeds.
void run_to_end(const CommandLine& command, const std::filesystem::path& log);

/// A program that is installed or built beside this one.
std::string sibling_program(std::string_view name);

}  // namespace kestrel::lab::bench
