#include "terminal/runtime/open_read.h"

#include "terminal/runtime/translate.h"

namespace kestrel::runtime {
namespace {

/// The core reads some fields of this many keys in one slice.
constexpr std::size_t kMostQuickKeys = 2048;

core::ReadId open_or_refuse(core::TerminalCore& core, core::Query query) {
  try {
    return core.open(std::move(query));
  } catch (const InputError& error) {
    throw Refused(error.what());
  }
}

}  // namespace

OpenRead::OpenRead(SharedState& state, core::Query query)
    : state_(state),
      pinned_(query.pin.has_value()),
      flat_(query.flat),
      quick_(!pinned_ && query.fields && (query.prefix ? query.limit : query.keys.size()) <= kMostQuickKeys),
      prefix_(query.prefix) {
  // In slices, so that the receiver and other callers get the core in between.
  for (bool more = true; more;) {
    const Precedence::Step step(state_.precedence, quick_);
    more = state_.core.use([&](core::TerminalCore& core, Instant) {
      if (id_ != 0) return core.prepare(id_);
      id_ = open_or_refuse(core, std::move(query));
      return !quick_ || core.prepare(id_);
    });
  }
}

OpenRead::~OpenRead() {
  state_.core.use_if_open([this](core::TerminalCore& core) { core.close(id_); });
}

Answer OpenRead::give(const Wait& wait) const {
  AnswerOrder::Lock leaving;
  return give(wait, leaving);
}

Answer OpenRead::give(const Wait& wait, AnswerOrder::Lock& leaving) const {
  bool quick = quick_;
  const auto try_once = [&] {
    // Any news wakes all the reads that are waiting for the air.
    const Precedence::Step step(state_.precedence, std::exchange(quick, false));
    AnswerOrder::Lock lock = pinned_ ? AnswerOrder::Lock() : state_.order.lock();
    Attempt<Answer> attempt = pinned_ ? try_to_give_pinned(lock) : try_to_give();
    if (std::holds_alternative<Answer>(attempt)) leaving = std::move(lock);
    return attempt;
  };
  return Waiter(state_.notifier, wait).until([&] { return state_.order.past_any_loan(try_once); });
}

Attempt<Answer> OpenRead::take(Taken& taken) const {
  core::Outcome outcome = state_.core.use([&](core::TerminalCore& core, Instant now) {
    taken = Taken(core, now);
    return core.answer(id_, now);
  });
  taken.add(outcome);
  if (const auto* pending = std::get_if<core::Pending>(&outcome))
    return state_.explain(to_progress(*pending));
  return to_answer(std::get<core::CoreAnswer>(std::move(outcome)), prefix_, flat_);
}

Attempt<Answer> OpenRead::try_to_give(core::Touched* touched) const {
  if (!pinned_ && state_.order.reserved_by_another()) return contended();
  Taken taken;
  Attempt<Answer> attempt = take(taken);
  auto* answer = std::get_if<Answer>(&attempt);
  if (answer == nullptr) return attempt;
  if (std::optional<Progress> setback = final_check(state_, answer->stamp, taken, pinned_)) return *setback;
  if (touched != nullptr) *touched |= taken.touched;
  return attempt;
}

// Nothing overtakes a snapshot, so its answer is made without the lock and keeps no other waiting.
Attempt<Answer> OpenRead::try_to_give_pinned(AnswerOrder::Lock& lock) const {
  Taken taken;
  Attempt<Answer> attempt = take(taken);
  auto* answer = std::get_if<Answer>(&attempt);
  if (answer == nullptr) return attempt;
  lock = state_.order.lock();
  const bool binds = state_.order.would_advance(answer->stamp);
  if (binds && state_.order.reserved_by_another()) return contended();
  if (std::optional<Progress> setback = final_check(state_, answer->stamp, taken, !binds)) return *setback;
  return attempt;
}

}  // namespace kestrel::runtime
