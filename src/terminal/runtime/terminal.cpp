// The public calls, and the logic that they share whether the terminal is the program's own or attached.
#include "kestrel/terminal.h"

#include "terminal/runtime/inners.h"
#include "terminal/runtime/translate.h"

namespace kestrel {
namespace {

constexpr Duration kPauseAfterAbort = std::chrono::milliseconds(100);
constexpr core::PinStart kAtFirstAnswer{.with_first_answer = true};

/// The records that the aborted try lacked may come in first, for up to half of the time that is left.
void await_next_try(runtime::Notifier& notifier, Snapshot::Inner& aborted, Wait::Clock::time_point resume,
                    const Wait& wait) {
  const auto latest = resume + (wait.deadline - resume) / 2;
  runtime::Waiter(notifier, wait).until([&]() -> runtime::Attempt<std::monostate> {
    const auto now = Wait::Clock::now();
    if (now >= latest || (now >= resume && !aborted.retry_should_wait())) return std::monostate{};
    return Progress{Readiness::kWaiting, Cause::kCollecting, "the snapshot aborted, and is starting again"};
  });
}

}  // namespace

std::shared_ptr<Snapshot::Inner> Terminal::Inner::pin_for_caller(core::PinStart start) {
  process.refuse_others();
  std::shared_ptr<Snapshot::Inner> snapshot = runtime::for_this_process(pin(start));
  snapshot->departures = departures;
  return snapshot;
}

void Terminal::Inner::with_snapshot(const std::function<void(const Snapshot&)>& function, const Wait& wait) {
  for (;;) {
    const std::shared_ptr<Snapshot::Inner> snapshot = pin_for_caller(kAtFirstAnswer);
    try {
      const runtime::EnclosingWait::Scope bounded(snapshot->enclosing, wait);
      return function(Snapshot(snapshot));
    } catch (const Aborted&) {
      // The function may be aborting by itself, through a snapshot of its own, so this must not spin.
      const auto resume = Wait::Clock::now() + kPauseAfterAbort;
      if (resume >= wait.deadline) throw;
      await_next_try(notifier(), *snapshot, resume, wait);
    }
  }
}

Terminal::~Terminal() {
  if (inner_->process.is_this_one()) {
    inner_->close();
  } else {
    runtime::keep_for_ever(std::move(inner_));
  }
}

void Terminal::close() {
  if (inner_->process.is_this_one()) inner_->close();
}

Answer Terminal::read(const Request& request, const Wait& wait) {
  return inner_->departures->in_turn(false, wait,
                                     [&] { return inner_->read(runtime::to_query(request), wait); });
}

std::vector<KeyHandle> Terminal::resolve(std::vector<std::string> keys, const Wait& wait) {
  inner_->process.refuse_others();
  Answer answer = inner_->read(
      {.keys = keys, .fields = std::vector<std::string>(), .wants_places = true, .flat = true}, wait);
  answer.places.resize(keys.size());
  std::vector<KeyHandle> handles(keys.size());
  for (std::size_t row = 0; row < keys.size(); ++row)
    handles[row] = {std::move(keys[row]), answer.places[row]};
  return handles;
}

Scan Terminal::scan_all(Request request) {
  return Snapshot(inner_->pin_for_caller(kAtFirstAnswer)).scan_all(std::move(request));
}

Stamp Terminal::transact(const std::function<void(Transaction&)>& function, const Wait& wait) {
  return inner_->departures->in_turn(false, wait, [&] { return inner_->transact(function, wait); });
}

Watch Terminal::watch(const Request& request, Delivery delivery) {
  inner_->process.refuse_others();
  std::shared_ptr<Watch::Inner> watch = runtime::for_this_process(inner_->watch(request, delivery));
  watch->departures = inner_->departures;
  return Watch(std::move(watch));
}

Snapshot Terminal::pin(std::optional<Timestamp> time) { return Snapshot(inner_->pin_for_caller({time})); }

void Terminal::with_snapshot(const std::function<void(const Snapshot&)>& function, const Wait& wait) {
  inner_->with_snapshot(function, wait);
}

FeedInfo Terminal::feed(const Wait& wait) {
  inner_->process.refuse_others();
  return inner_->feed(wait);
}

TerminalStatus Terminal::status() const {
  inner_->process.refuse_others();
  return inner_->status();
}

EventStream Terminal::events() {
  inner_->process.refuse_others();
  return EventStream(inner_->events());
}

Answer Watch::read(const Wait& wait) const {
  return inner_->departures->in_turn(false, wait, [&] { return inner_->read(wait); });
}

[[gnu::hot]] const Answer& Watch::read_into(AnswerBuffer& buffer, const Wait& wait) const {
  return inner_->departures->in_turn(false, wait, [&]() -> Answer& {
    if (!wait.stop.stop_requested() && inner_->copy_into(buffer.answer_, buffer.edition_))
      return buffer.answer_;
    buffer.edition_ = 0;
    return buffer.answer_ = inner_->read(wait);
  });
}

std::optional<WatchUpdate> Watch::next(const Wait& wait) const {
  inner_->departures->give_up_place();
  std::optional<WatchUpdate> update = inner_->next(wait);
  inner_->doorbell().answered();
  if (!update || !update->answer) return update;
  try {
    if (inner_->departures->passes_at_once(update->answer->stamp, false, wait)) return update;
  } catch (const Unavailable&) {
    start_over();
    return std::nullopt;
  } catch (const Cancelled&) {
    start_over();
    throw;
  }
  const std::optional<Progress> lapse = runtime::lapse_of(update->answer->stamp);
  if (!lapse) return update;
  start_over();
  return WatchUpdate{*lapse};
}

void Watch::start_over() const {
  inner_->departures->give_up_place();
  inner_->start_over();
}

int Watch::descriptor() const {
  inner_->process.refuse_others();
  return inner_->doorbell().descriptor();
}

Answer Snapshot::read(const Request& request, const Wait& wait) const {
  inner_->process.refuse_others();
  return inner_->give(inner_->begin(runtime::to_query(request)), wait);
}

std::vector<TerminalEvent> EventStream::next(const Wait& wait) {
  inner_->process.refuse_others();
  return inner_->next(wait);
}

}  // namespace kestrel
