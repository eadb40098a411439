// Lets a desk be upgraded days before its feed. Whichever release can read the air serves, and they take
// turns on one state folder, and so on one floor.
//
// The release that is not serving is tried on a copy of the floor, and takes over only once it could answer.
// So nothing but the feed's own signed and fresh air causes a switch, in either direction.
#pragma once

#include "kestrel/terminal.h"
#include "tools/changeover/earlier_program.h"

namespace kestrel::changeover {

/// If the earlier release is serving this feed here, has it run this process's command, and never returns.
void leave_command_to_serving_release(const config::TerminalConfig& settings);

/// For the main thread.
class Changeover {
 public:
  Changeover(std::filesystem::path earlier, std::filesystem::path terminal_file,
             config::TerminalConfig settings);

  /// Runs the earlier program with these arguments until the air is this release's, or a stop is requested.
  /// It returns at once if this release was the last to read the air.
  void serve_by_earlier(const Arguments& arguments);

  /// What a terminal of this release needs meanwhile. This must outlive it.
  [[nodiscard]] TerminalOptions options(Sharing sharing);
  /// Call it now and then while this release serves. Says whether the feed has gone back to the earlier one.
  bool has_gone_back(const TerminalStatus& status);

 private:
  /// Gives a folder that has only copies of the floor and the seat's keys.
  [[nodiscard]] std::filesystem::path fresh_trial_folder() const;
  [[nodiscard]] std::unique_ptr<Terminal> open_trial();
  /// Starts it unless it is running, or has only just been started.
  void keep_running(const std::function<Arguments()>& arguments);
  void end_run();

  std::filesystem::path earlier_;
  std::filesystem::path terminal_file_;
  config::TerminalConfig settings_;
  std::filesystem::path work_folder_;
  LineRepeater repeater_;
  std::optional<EarlierRun> run_;
  Instant next_start_;
  std::uint64_t unreadable_datagrams_ = 0;
};

}  // namespace kestrel::changeover
