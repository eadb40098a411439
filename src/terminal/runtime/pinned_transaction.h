// Runs a caller's function at one version, however long its reads take, for as long as the terminal's floor
// allows.
#pragma once

#include <deque>

#include "terminal/runtime/final_check.h"
#include "terminal/runtime/handles.h"

namespace kestrel::runtime {

class PinnedTransaction final : public Transaction {
 public:
  /// `wait` and `leaving` must outlive it. That is given the order's lock as it commits.
  PinnedTransaction(const std::shared_ptr<SharedState>& state, const Wait& wait, AnswerOrder::Lock& leaving)
      : pin_(state, {}), wait_(wait), leaving_(leaving) {}

  /// Nothing if the snapshot aborted, or was overtaken.
  std::optional<Stamp> run(const std::function<void(Transaction&)>& function);
  const Answer& read(const Request& request) override;
  /// Whether a later version left the terminal first.
  [[nodiscard]] bool overtaken() const { return overtaken_; }
  /// Whether a read was not in hand.
  [[nodiscard]] bool waited() const { return waited_; }

 private:
  Attempt<Stamp> commit();
  [[noreturn]] void give_up();

  OwnSnapshot pin_;
  const Wait& wait_;
  AnswerOrder::Lock& leaving_;
  std::mutex reading_;  ///< The function may read on many threads.
  std::deque<Answer> answers_;
  core::Touched touched_;
  Instant answered_;
  bool given_up_ = false;
  bool overtaken_ = false;
  bool waited_ = false;
};

}  // namespace kestrel::runtime
