// Keeps a host's later versions back, so that a guest's function that was overtaken can finish.
#pragma once

#include "terminal/runtime/shared_state.h"

namespace kestrel::sharing {

/// It ends by itself within a second, whatever becomes of the guest. Only the thread that makes it passes,
/// until that hands over.
class Hold {
 public:
  /// Waits for its turn. `state` outlives it.
  Hold(runtime::SharedState& state, Duration span, const Wait& wait);
  Hold(const Hold&) = delete;
  Hold& operator=(const Hold&) = delete;
  ~Hold();

 private:
  runtime::SharedState& state_;
  runtime::AnswerOrder::Loan loan_;
};

}  // namespace kestrel::sharing
