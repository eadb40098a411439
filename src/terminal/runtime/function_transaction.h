// Runs a caller's function, outside every lock, until one run has seen a single and current version.
#pragma once

#include <deque>

#include "terminal/runtime/final_check.h"
#include "terminal/runtime/open_read.h"

namespace kestrel::runtime {

class FunctionTransaction final : public Transaction {
 public:
  explicit FunctionTransaction(SharedState& state) : state_(state) {}
  ~FunctionTransaction() override;

  Stamp run(const std::function<void(Transaction&)>& function, const Wait& wait);
  const Answer& read(const Request& request) override;

 private:
  /// The function's nth read, which a later run most likely repeats.
  struct Step {
    Request request;
    std::unique_ptr<OpenRead> read;
    Answer answer;
  };

  /// Whether the function ran to its end without a miss.
  bool run_once(const std::function<void(Transaction&)>& function);
  /// Whether the step could be answered at the version of those before it.
  bool fill(Step& step, bool first);
  /// Answers every step at one version.
  Attempt<std::monostate> refill(Duration reservation);
  Attempt<Stamp> commit();

  SharedState& state_;
  std::deque<Step> steps_;
  std::size_t next_step_ = 0;
  bool missed_ = false;
  Stamp stamp_;  ///< Of this run's answers.
  Taken taken_;
};

}  // namespace kestrel::runtime
