#include "tools/cli/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "base/os/clock.h"
#include "base/os/waits.h"

namespace kestrel::cli {

ProgressBar::ProgressBar(std::string step, std::function<double()> done) {
  if (isatty(STDERR_FILENO) == 0) return;
  thread_ = std::jthread([step = std::move(step), done = std::move(done)](const std::stop_token& stop) {
    constexpr std::size_t kWidth = 30;
    const Instant began = os::local_now();
    std::string_view wipe;
    while (!os::stopped_during(std::chrono::milliseconds(500), stop)) {
      const std::string filled(done ? static_cast<std::size_t>(std::clamp(done(), 0.0, 1.0) * kWidth) : 0,
                               '#');
      std::cerr << fmt::format("{}{}{} {:.0f} s", wipe, step,
                               done ? fmt::format(" [{:{}}]", filled, kWidth) : ":",
                               seconds(os::local_now() - began));
      wipe = "\r\033[K";
    }
    std::cerr << wipe;
  });
}

}  // namespace kestrel::cli
