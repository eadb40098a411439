#include "base/os/stop_signal.h"

#include <atomic>
#include <csignal>

namespace kestrel::os {
namespace {

std::atomic<bool> stop_signalled{false};  // NOLINT(*-avoid-non-const-global-variables): set by the handler

}  // namespace

void catch_stop_signals() {
  struct sigaction action {};
  action.sa_handler = [](int) { stop_signalled = true; };
  action.sa_flags = SA_RESTART;
  for (const int number : {SIGINT, SIGTERM}) sigaction(number, &action, nullptr);
}

bool stop_requested() { return stop_signalled; }

}  // namespace kestrel::os
