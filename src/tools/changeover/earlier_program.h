// The `kestrel` of the release before, which the package keeps for as long as the air may be in its format.
#pragma once

#include <sys/types.h>

#include "base/config/terminal_config.h"
#include "tools/changeover/line_repeater.h"

namespace kestrel::changeover {

using Arguments = std::vector<std::string>;

/// $KESTREL_EARLIER, or else lib/kestrel/earlier under this program's prefix. Nothing if it is not there.
std::optional<std::filesystem::path> find_earlier_program();

/// Replaces this process with that program, and gives it this one's arguments. Throws std::system_error.
[[noreturn]] void become(const std::filesystem::path& program);

/// One run of it, as a child that ends with the thread that started it.
class EarlierRun {
 public:
  /// Writes to `file` the settings that it knows, and adds `--config` with that to its arguments. It hears
  /// the unicast lines through `repeater`. Throws std::runtime_error.
  EarlierRun(const std::filesystem::path& program, Arguments arguments,
             const config::TerminalConfig& settings, const std::filesystem::path& file,
             LineRepeater& repeater);
  EarlierRun(const EarlierRun&) = delete;
  EarlierRun& operator=(const EarlierRun&) = delete;
  /// Stops it, and waits for its end.
  ~EarlierRun();

  /// Nothing while it runs, and then whether it succeeded.
  std::optional<bool> outcome();

 private:
  LineRepeater& repeater_;
  pid_t id_ = 0;
  std::optional<bool> outcome_;
};

}  // namespace kestrel::changeover
