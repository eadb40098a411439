#include "terminal/runtime/function_transaction.h"

#include <algorithm>

#include "terminal/runtime/pinned_transaction.h"
#include "terminal/runtime/translate.h"

namespace kestrel::runtime {
namespace {

constexpr Duration kShortestReservation = std::chrono::milliseconds(20);
constexpr Duration kLongestReservation = std::chrono::seconds(1);

/// While a later step waits for the air, the function is run about this often to see if it still wants the
/// same.
constexpr Duration kShortestLook = std::chrono::milliseconds(250);
/// A step that changes this often without once being in hand changes several times in each wait for the air.
constexpr std::size_t kMostChanges = 8;
/// Runs that outlast the longest reservation finish only if nobody else happens to read meanwhile.
constexpr std::size_t kMostSlowRuns = 8;

/// Unwinds the function. Not a std::exception, so that its own handlers let it by.
struct Miss {};

Progress moved_on() {
  return {Readiness::kWaiting, Cause::kCollecting, "the function's reads are not all in hand at one version"};
}

Unavailable cannot_keep_up(const std::string& why) {
  return Unavailable({Readiness::kWaiting, Cause::kContended,
                      why + ", and later answers have left this terminal, so it may not finish at an older "
                            "version: use with_snapshot, which will"});
}

}  // namespace

FunctionTransaction::~FunctionTransaction() {
  if (!leaving_) leaving_ = state_.order.lock();
  if (state_.order.release()) state_.notifier.post();
}

Stamp FunctionTransaction::run(const std::function<void(Transaction&)>& function, const Wait& wait) {
  Waiter waiter(state_.notifier, wait);
  for (;;) {
    const Instant started = os::local_now();
    Attempt<Stamp> outcome = run_once(function) ? commit() : moved_on();
    if (auto* stamp = std::get_if<Stamp>(&outcome)) return std::move(*stamp);
    const Duration taken = os::local_now() - started;
    const Progress& setback = std::get<Progress>(outcome);
    release();
    if (setback.cause == Cause::kContended) overtaken_after(taken);
    if (std::optional<Stamp> stamp = stop_chasing(function, wait, waiter)) return *stamp;
    const Instant look = os::local_now() + std::max(kShortestLook, 4 * taken);
    waiter.until([&] {
      Attempt<std::monostate> all = refill(steps_.size(), reservation_);
      return all.index() == 0 || waiting_step_ == 0 || os::local_now() < look ? all
                                                                              : refill(waiting_step_, {});
    });
    waiter.give_up_if_late(waiting_step_ > 0 ? waiting_for_ : setback);
  }
}

Attempt<std::monostate> FunctionTransaction::reserve() {
  const auto lock = state_.order.lock();
  if (!state_.order.may_reserve()) return contended();
  state_.order.reserve(reservation_);
  return std::monostate{};
}

void FunctionTransaction::release() {
  const auto lock = state_.order.lock();
  if (state_.order.release()) state_.notifier.post();
}

void FunctionTransaction::overtaken_after(Duration taken) {
  if (taken >= kLongestReservation && ++slow_runs_ >= kMostSlowRuns)
    throw cannot_keep_up("the function runs for longer than other answers may be held back");
  reservation_ = std::clamp(2 * taken, kShortestReservation, kLongestReservation);
}

std::optional<Stamp> FunctionTransaction::stop_chasing(const std::function<void(Transaction&)>& function,
                                                       const Wait& wait, Waiter& waiter) {
  const bool in_hand = later_step_ > 0;
  if (!in_hand && waiting_step_ == 0) return std::nullopt;
  Step& step = steps_[in_hand ? later_step_ : waiting_step_];
  const bool hopeless = step.changes >= kMostChanges;
  // A quick function meets a new version only now and then, and need only run again.
  const bool due =
      in_hand ? std::exchange(met_later_version_, true) : !std::exchange(step.tried_pinned, true);
  if (!due && !hopeless) return std::nullopt;
  if (in_hand && reservation_ > Duration{}) waiter.until([this] { return reserve(); });
  const Instant started = os::local_now();
  PinnedTransaction pinned(shared_, wait, leaving_);
  if (std::optional<Stamp> stamp = pinned.run(function)) return stamp;
  release();
  if (hopeless && pinned.overtaken()) throw cannot_keep_up("what the function reads keeps moving");
  if (in_hand && pinned.overtaken() && !pinned.waited()) overtaken_after(os::local_now() - started);
  if (hopeless) step.changes = 0;
  return std::nullopt;
}

bool FunctionTransaction::run_once(const std::function<void(Transaction&)>& function) {
  next_step_ = 0;
  missed_ = false;
  waiting_step_ = later_step_ = 0;
  try {
    function(*this);
    if (next_step_ == 0) read({});  // Even a function that reads nothing gets a version.
  } catch (const Miss&) {
    return false;
  } catch (const std::exception&) {
    if (!missed_) throw;  // Otherwise the function has turned the miss into an error of its own.
  }
  return !missed_;
}

const Answer& FunctionTransaction::read(const Request& request) {
  const std::lock_guard lock(reading_);
  if (missed_) throw Miss{};
  for (const Refusal& refusal : refusals_) {
    if (refusal.request == request) throw Refused(refusal.reason);
  }
  const bool first = steps_.empty();
  if (next_step_ == steps_.size() || steps_[next_step_].request != request) {
    // The old read is let go after the new one has opened, so that the records that they share stay in hand.
    auto opened = std::make_unique<OpenRead>(state_, to_query(request));
    Step& step = next_step_ == steps_.size() ? steps_.emplace_back() : steps_[next_step_];
    step = {request, std::move(opened), std::nullopt, step.changes + 1, step.tried_pinned};
  }
  Step& step = steps_[next_step_];
  try {
    missed_ = !step.answer && !fill(step, first);
  } catch (const Refused& refusal) {
    note_refusal(next_step_, refusal);
    missed_ = next_step_ > 0 && drop_outdated_refusals();
    if (missed_) throw Miss{};
    throw;
  }
  if (!missed_ && position_of(step.answer.value().stamp) != position_of(stamp_)) {
    missed_ = true;
    later_step_ = next_step_;
  }
  missed_ = missed_ || drop_outdated_refusals();
  if (missed_) throw Miss{};
  ++next_step_;
  return step.answer.value();
}

void FunctionTransaction::note_refusal(std::size_t step, const Refused& refusal) {
  refusals_.push_back({steps_[step].request, refusal.what(), heard_});
  // The function holds the answers of earlier steps, which erasing would move.
  std::move(steps_.begin() + static_cast<std::ptrdiff_t>(step) + 1, steps_.end(),
            steps_.begin() + static_cast<std::ptrdiff_t>(step));
  steps_.pop_back();
}

bool FunctionTransaction::drop_outdated_refusals() {
  const auto is_outdated = [&](const Refusal& refusal) {
    return refusal.heard.lineage != stamp_.lineage || refusal.heard.schema < stamp_.schema_version;
  };
  return std::erase_if(refusals_, is_outdated) > 0;
}

core::Outcome FunctionTransaction::answer(core::TerminalCore& core, const Step& step, Instant now) {
  core::Outcome outcome = core.answer(step.read->id(), now);
  taken_.add(outcome);
  if (std::holds_alternative<core::Pending>(outcome) && core.schema())
    heard_ = {core.status(now).lineage, core.schema()->version};
  return outcome;
}

bool FunctionTransaction::fill(Step& step, bool first) {
  core::Outcome outcome = state_.core.use([&](core::TerminalCore& core, Instant now) {
    if (first) taken_ = Taken(core, now);
    return answer(core, step, now);
  });
  if (const auto* pending = std::get_if<core::Pending>(&outcome)) {
    waiting_for_ = to_progress(*pending);  // Throws if the read is refused.
    if (pending->condition == core::Condition::kCollecting ||
        pending->condition == core::Condition::kWeakSignal)
      waiting_step_ = next_step_;
    return false;
  }
  step.answer =
      to_answer(std::get<core::CoreAnswer>(std::move(outcome)), step.request.prefix, step.request.flat);
  if (first) stamp_ = step.answer->stamp;
  return true;
}

Attempt<std::monostate> FunctionTransaction::refill(std::size_t count, Duration reservation) {
  if (steps_.empty()) return std::monostate{};
  const auto lock = state_.order.lock();
  if (state_.order.reserved_by_another() || (reservation > Duration{} && !state_.order.may_reserve()))
    return contended();
  std::vector<core::Outcome> outcomes;
  state_.core.use([&](core::TerminalCore& core, Instant now) {
    taken_ = Taken(core, now);
    // The last step is the likeliest to be missing, and asking about it is cheap while it is.
    for (std::size_t left = count; left > 0; --left) {
      outcomes.push_back(answer(core, steps_[left - 1], now));
      if (std::holds_alternative<core::Pending>(outcomes.back())) return;
    }
  });
  try {
    if (const auto* pending = std::get_if<core::Pending>(&outcomes.back())) return to_progress(*pending);
  } catch (const Refused& refusal) {
    note_refusal(count - outcomes.size(), refusal);
    waiting_step_ = 0;
    return moved_on();
  }
  for (Step& step : steps_) step.answer.reset();
  for (std::size_t index = 0; index < count; ++index, outcomes.pop_back()) {
    Step& step = steps_[index];
    step.answer = to_answer(std::get<core::CoreAnswer>(std::move(outcomes.back())), step.request.prefix,
                            step.request.flat);
    if (index == 0) stamp_ = step.answer->stamp;
    if (position_of(step.answer->stamp) != position_of(stamp_)) return moved_on();
  }
  if (reservation > Duration{}) state_.order.reserve(reservation);
  return std::monostate{};
}

Attempt<Stamp> FunctionTransaction::commit() {
  AnswerOrder::Lock lock = state_.order.lock();
  if (state_.order.reserved_by_another()) return contended();
  Stamp stamp = stamp_;
  stamp.silent_publishers.clear();
  for (std::size_t step = 0; step < next_step_; ++step)
    add_cautions(steps_[step].answer.value().stamp, stamp);
  if (std::optional<Progress> setback = final_check(state_, stamp, taken_)) return *setback;
  leaving_ = std::move(lock);
  return stamp;
}

}  // namespace kestrel::runtime
