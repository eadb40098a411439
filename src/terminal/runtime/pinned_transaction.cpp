#include "terminal/runtime/pinned_transaction.h"

#include "terminal/runtime/translate.h"

namespace kestrel::runtime {
namespace {

/// Unwinds the function. Not a std::exception, so that its own handlers let it by.
struct GivenUp {};

}  // namespace

void PinnedTransaction::give_up() {
  given_up_ = true;
  throw GivenUp{};
}

const Answer& PinnedTransaction::read(const Request& request) {
  const std::lock_guard reading(reading_);
  if (given_up_) give_up();
  SharedState& state = *pin_.state;
  const OpenRead open(state, to_query(request, pin_.pin));
  try {
    answers_.push_back(Waiter(state.notifier, wait_).until([&] {
      const auto lock = state.order.lock();
      overtaken_ = !answers_.empty() && !state.order.allows(answers_.front().stamp);
      if (overtaken_) give_up();
      Attempt<Answer> attempt = open.try_to_give(&touched_);
      waited_ = waited_ || attempt.index() != 0;
      // Nobody is held back for a wait on the air.
      if (waited_ && state.order.release()) state.notifier.post();
      return attempt;
    }));
  } catch (const Aborted&) {
    give_up();
  }
  answered_ = os::local_now();
  return answers_.back();
}

Attempt<Stamp> PinnedTransaction::commit() {
  SharedState& state = *pin_.state;
  AnswerOrder::Lock lock = state.order.lock();
  Stamp stamp = answers_.back().stamp;
  for (const Answer& answer : answers_) add_cautions(answer.stamp, stamp);
  overtaken_ = !state.order.allows(stamp);
  if (overtaken_) give_up();
  const auto lineage = [](const core::TerminalCore& core, Instant now) { return core.status(now).lineage; };
  if (state.core.use(lineage) != stamp.lineage) give_up();
  if (state.order.reserved_by_another()) return contended();
  // Gaps since its reads cannot have changed what was true at its version, but time has passed.
  Taken taken = state.core.use([](const core::TerminalCore& core, Instant now) { return Taken(core, now); });
  taken.at = answered_;
  taken.touched = touched_;
  const std::optional<Progress> setback = final_check(state, stamp, taken);
  if (setback && setback->cause == Cause::kTooOld) give_up();
  if (setback) return *setback;
  leaving_ = std::move(lock);
  return stamp;
}

std::optional<Stamp> PinnedTransaction::run(const std::function<void(Transaction&)>& function) {
  try {
    function(*this);
    if (answers_.empty() || given_up_) return std::nullopt;
    return Waiter(pin_.state->notifier, wait_).until([this] { return commit(); });
  } catch (const GivenUp&) {
    return std::nullopt;
  } catch (const std::exception&) {
    if (!given_up_) throw;  // Otherwise the function has turned that into an error of its own.
    return std::nullopt;
  }
}

}  // namespace kestrel::runtime
