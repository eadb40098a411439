// Runs a caller's function, outside every lock, until one run has seen a single and current version.
#pragma once

#include <deque>

#include "terminal/runtime/final_check.h"
#include "terminal/runtime/open_read.h"

namespace kestrel::runtime {

class FunctionTransaction final : public Transaction {
 public:
  /// `leaving` outlives it, and is given the order's lock as it commits or ends.
  FunctionTransaction(std::shared_ptr<SharedState> state, AnswerOrder::Lock& leaving)
      : shared_(std::move(state)), state_(*shared_), leaving_(leaving) {}
  ~FunctionTransaction() override;

  Stamp run(const std::function<void(Transaction&)>& function, const Wait& wait);
  const Answer& read(const Request& request) override;

 private:
  /// The function's nth read, which a later run most likely repeats.
  struct Step {
    Request request;
    std::unique_ptr<OpenRead> read;
    std::optional<Answer> answer;
    std::size_t changes = 0;  ///< Of its request.
    bool tried_pinned = false;
  };

  /// The terminal's lineage and newest schema.
  struct Heard {
    Lineage lineage = 0;
    std::uint32_t schema = 0;
  };

  struct Refusal {
    Request request;
    std::string reason;
    Heard heard;  ///< A later schema may have the field that was missing.
  };

  /// A refused read is no step, since the function may catch that and go on. Later runs meet the same
  /// refusal.
  void note_refusal(std::size_t step, const Refused& refusal);
  /// Drops the refusals that may not hold at this run's version, and says whether there were any.
  bool drop_outdated_refusals();
  core::Outcome answer(core::TerminalCore& core, const Step& step, Instant now);
  /// Whether the function ran to its end without a miss.
  bool run_once(const std::function<void(Transaction&)>& function);
  /// Whether the step could be answered.
  bool fill(Step& step, bool first);
  /// Answers the first `count` steps at one version, and leaves the others without an answer.
  Attempt<std::monostate> refill(std::size_t count, Duration reservation);
  Attempt<Stamp> commit();
  /// Holds other threads' answers back for one run, once those that were held last have had their turn.
  Attempt<std::monostate> reserve();
  void release();
  /// For when another answer has left first, in a run of this length. Throws Unavailable if that is hopeless.
  void overtaken_after(Duration taken);
  /// For when a later step has to wait for the air, or finds a later version, so that the earlier ones may
  /// have changed. Gives the stamp if the function could finish at the present version instead. Throws
  /// Unavailable if it seems never to finish.
  std::optional<Stamp> stop_chasing(const std::function<void(Transaction&)>& function, const Wait& wait,
                                    Waiter& waiter);

  std::shared_ptr<SharedState> shared_;
  SharedState& state_;
  AnswerOrder::Lock& leaving_;
  std::mutex reading_;  ///< The function may read on many threads.
  std::deque<Step> steps_;
  std::vector<Refusal> refusals_;
  Heard heard_;  ///< When a step last had no answer.
  std::size_t next_step_ = 0;
  bool missed_ = false;
  std::size_t waiting_step_ = 0;  ///< The one at which this run had to wait for the air, if not the first.
  Progress waiting_for_;
  std::size_t later_step_ = 0;  ///< The one that this run found in hand at a later version, if any.
  bool met_later_version_ = false;
  Duration reservation_{};  ///< Zero until it has been overtaken.
  std::size_t slow_runs_ = 0;
  Stamp stamp_;  ///< Of this run's answers.
  Taken taken_;
};

}  // namespace kestrel::runtime
