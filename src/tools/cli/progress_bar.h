// Shows how far a long step of a command has come.
#pragma once

#include <functional>
#include <string>
#include <thread>

namespace kestrel::cli {

/// It is drawn on standard error, if that is a terminal and the step lasts, and is wiped when it is
/// destroyed.
class ProgressBar {
 public:
  /// Another thread calls `done`, which gives the share that is. Without it, only the time so far is shown.
  explicit ProgressBar(std::string step, std::function<double()> done = nullptr);

 private:
  std::jthread thread_;
};

/// Does `work` under a bar, and gives its result.
auto with_progress(std::string step, const auto& work, std::function<double()> done = nullptr) {
  const ProgressBar bar(std::move(step), std::move(done));
  return work();
}

}  // namespace kestrel::cli
