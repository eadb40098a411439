// Keeps a host's later versions back, so that a guest's function that was overtaken can finish.
#pragma once

#include "terminal/runtime/shared_state.h"

namespace kestrel::sharing {

/// It ends with its last owner, or by itself within a second, whatever becomes of the guests. Only the thread
/// that makes it passes, until that hands over.
class Hold {
 public:
  /// Gives nothing while it is the others' turn. `state` outlives it.
  static std::shared_ptr<Hold> take(runtime::SharedState& state, Duration span,
                                    std::shared_ptr<Snapshot::Inner> snapshot);
  Hold(runtime::SharedState& state, runtime::AnswerOrder::Loan loan,
       std::shared_ptr<Snapshot::Inner> snapshot)
      : state_(state), loan_(loan), snapshot_(std::move(snapshot)) {}
  Hold(const Hold&) = delete;
  Hold& operator=(const Hold&) = delete;
  ~Hold();

  /// Makes time for one more function, as far as its second allows. Gives false if it is over.
  bool share(Duration span);
  /// All the functions that share it read this, so that none overtakes another.
  [[nodiscard]] const std::shared_ptr<Snapshot::Inner>& snapshot() const { return snapshot_; }

 private:
  runtime::SharedState& state_;
  runtime::AnswerOrder::Loan loan_;
  std::shared_ptr<Snapshot::Inner> snapshot_;
};

}  // namespace kestrel::sharing
