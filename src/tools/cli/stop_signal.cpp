#include "tools/cli/stop_signal.h"

#include <csignal>
#include <cstdlib>

#include "base/os/waits.h"

namespace kestrel::cli {
namespace {

/// A handover and the last receipts take up to 14 s. A server's files are as safe after a crash as after a
/// stop.
constexpr Duration kLongestStop = std::chrono::seconds(20);

}  // namespace

StopSignal::StopSignal() : thread_([this](const std::stop_token& ended) { watch(ended); }) {}

void StopSignal::watch(const std::stop_token& ended) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT}) sigaddset(&signals, signal);
  const timespec wait{.tv_sec = 0, .tv_nsec = 50'000'000};
  while (!come_ && !ended.stop_requested()) come_ = sigtimedwait(&signals, nullptr, &wait) > 0;
  // It logs nothing, since the log may be on the disk that hangs.
  if (!os::stopped_during(kLongestStop, ended)) std::_Exit(EXIT_FAILURE);
}

}  // namespace kestrel::cli
