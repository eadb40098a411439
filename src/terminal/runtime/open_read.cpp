#include "terminal/runtime/open_read.h"

#include "terminal/runtime/final_check.h"
#include "terminal/runtime/translate.h"

namespace kestrel::runtime {
namespace {

core::ReadId open_or_refuse(SharedCore& shared, core::Query query) {
  try {
    return shared.use([&](core::TerminalCore& core, Instant) { return core.open(std::move(query)); });
  } catch (const InputError& error) {
    throw Refused(error.what());
  }
}

}  // namespace

OpenRead::OpenRead(SharedState& state, core::Query query)
    : state_(state),
      pinned_(query.pin.has_value()),
      prefix_(query.prefix),
      id_(open_or_refuse(state.core, std::move(query))) {
  // In slices, so that the receiver and other callers get the core in between.
  while (state_.core.use([this](core::TerminalCore& core, Instant) { return core.prepare(id_); })) continue;
}

OpenRead::~OpenRead() {
  state_.core.use_if_open([this](core::TerminalCore& core) { core.close(id_); });
}

Answer OpenRead::give(const Wait& wait) const {
  return Waiter(state_.notifier, wait).until([this] {
    // A snapshot has an order of its own, so a large piece of one keeps no other answer waiting.
    const auto lock = pinned_ ? std::unique_lock<std::mutex>() : state_.order.lock();
    return try_to_give();
  });
}

Attempt<Answer> OpenRead::try_to_give() const {
  if (!pinned_ && state_.order.reserved_by_another()) return contended();
  Taken taken;
  core::Outcome outcome = state_.core.use([&](core::TerminalCore& core, Instant now) {
    taken = Taken(core, now);
    return core.answer(id_, now);
  });
  if (const auto* pending = std::get_if<core::Pending>(&outcome))
    return state_.silence.explain(to_progress(*pending));
  Answer answer = to_answer(std::get<core::CoreAnswer>(std::move(outcome)), prefix_);
  if (std::optional<Progress> setback = final_check(state_, answer.stamp, taken, pinned_)) return *setback;
  return answer;
}

}  // namespace kestrel::runtime
