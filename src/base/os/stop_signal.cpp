#include "base/os/stop_signal.h"

#include <atomic>
#include <csignal>

namespace kestrel::os {
namespace {

std::atomic<bool> stop_signalled{false};  // NOLINT(*-avoid-non-const-global-variables): set by the handler
std::atomic<bool> resumed{false};         // NOLINT(*-avoid-non-const-global-variables): set by the handler

void handle(int number, void (*handler)(int)) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  sigaction(number, &action, nullptr);
}

}  // namespace

void catch_stop_signals() {
  for (const int number : {SIGINT, SIGTERM}) handle(number, [](int) { stop_signalled = true; });
}

bool stop_requested() { return stop_signalled; }

void catch_resumptions() {
  handle(SIGCONT, [](int) { resumed = true; });
}

bool take_resumption() { return resumed.exchange(false); }

}  // namespace kestrel::os
