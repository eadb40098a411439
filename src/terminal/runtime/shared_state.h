// What a terminal's threads and callers share. It lives as long as any watch, snapshot or event stream.
#pragma once

#include "terminal/runtime/answer_order.h"
#include "terminal/runtime/notifier.h"
#include "terminal/runtime/shared_core.h"
#include "terminal/runtime/silence_warnings.h"

namespace kestrel::runtime {

/// The order's lock is taken before the core's, and the notifier's last.
struct SharedState {
  AnswerOrder order;
  SharedCore core;
  Notifier notifier;
  SilenceWarnings silence;
};

}  // namespace kestrel::runtime
