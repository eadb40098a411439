#include "terminal/runtime/waiter.h"

namespace kestrel::runtime {
namespace {

/// The longest sleep, and the time between reports of progress.
constexpr auto kGlance = std::chrono::milliseconds(100);

}  // namespace

Waiter::Waiter(Notifier& notifier, const Wait& wait)
    : notifier_(notifier), wait_(wait), edition_(notifier.edition()) {
  throw_if_stopped();
}

void Waiter::report(const Progress& progress) {
  const auto now = Wait::Clock::now();
  if (wait_.on_progress && (progress.cause != reported_cause_ || now >= reported_at_ + kGlance)) {
    reported_cause_ = progress.cause;
    reported_at_ = now;
    wait_.on_progress(progress);
  }
  give_up_if_late(progress);
}

void Waiter::give_up_if_late(const Progress& progress) const {
  throw_if_stopped();
  if (expired()) throw Unavailable(progress);
}

void Waiter::pause(Notifier::News news) {
  notifier_.wait(edition_, news, std::min(wait_.deadline, Wait::Clock::now() + kGlance), wait_.stop);
  edition_ = notifier_.edition();
  throw_if_stopped();
}

void Waiter::throw_if_stopped() const {
  if (wait_.stop.stop_requested()) throw Cancelled("the call was cancelled");
}

}  // namespace kestrel::runtime
