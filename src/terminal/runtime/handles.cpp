#include "terminal/runtime/handles.h"

#include <algorithm>

namespace kestrel {
namespace {

// How long a watch waits for its turn among the others. A caller who only polls still gets one, and a long
// queue keeps no caller from its deadline or from being cancelled.
constexpr auto kShortestQueueing = std::chrono::milliseconds(100);
constexpr auto kLongestQueueing = std::chrono::seconds(1);

/// Spares decoding an answer that the caller already has.
bool still_live_at(runtime::SharedState& state, runtime::Position position) {
  const core::CoreStatus status =
      state.core.use([](core::TerminalCore& core, Instant now) { return core.status(now); });
  return status.condition == core::Condition::kLive &&
         runtime::Position(status.lineage, status.version) == position;
}

/// Whether `later` can be told as changes to the records of `earlier`.
bool same_shape(const Answer& earlier, const Answer& later) {
  return earlier.stamp.lineage == later.stamp.lineage && earlier.fields == later.fields &&
         earlier.more == later.more && earlier.left_out == later.left_out &&
         std::ranges::equal(earlier.records, later.records, {}, &Record::key, &Record::key);
}

/// Moves `told` on to the answer, and gives the difference if there is any.
std::optional<WatchUpdate> changes_in(Answer answer, std::optional<Answer>& told, const Progress& progress) {
  const std::optional<Answer> earlier = std::exchange(told, std::move(answer));
  if (!earlier || !same_shape(*earlier, *told)) return WatchUpdate{progress, told};
  Answer changes{
      .stamp = told->stamp, .fields = told->fields, .more = told->more, .left_out = told->left_out};
  for (std::size_t row = 0; row < told->records.size(); ++row) {
    if (told->records[row] != earlier->records[row]) changes.records.push_back(told->records[row]);
  }
  if (changes.records.empty() && changes.stamp.silent_publishers == earlier->stamp.silent_publishers &&
      changes.stamp.unfinished_load == earlier->stamp.unfinished_load)
    return {};
  return WatchUpdate{progress, std::move(changes), true};
}

std::optional<WatchUpdate> news_of(Watch::Inner& watch, const Wait& wait) {
  const auto now = Wait::Clock::now();
  const auto lock = watch.state->order.lock_for_watch(
      std::clamp(wait.deadline, now + kShortestQueueing, now + kLongestQueueing));
  if (!lock) return {};
  if (watch.starts_over.exchange(false)) {
    watch.told.reset();
    watch.told_answer.reset();
  }
  const bool was_live = watch.told && watch.told->readiness == Readiness::kLive;
  if (was_live && still_live_at(*watch.state, watch.told_position)) return {};
  runtime::Attempt<Answer> outcome = watch.read.try_to_give();
  if (auto* answer = std::get_if<Answer>(&outcome)) {
    if (was_live && runtime::position_of(answer->stamp) == watch.told_position) return {};
    watch.told = Progress{.records_held = answer->records.size(), .records_wanted = answer->records.size()};
    watch.told_position = runtime::position_of(answer->stamp);
    if (watch.delivery == Delivery::kChanges)
      return changes_in(std::move(*answer), watch.told_answer, *watch.told);
    return WatchUpdate{*watch.told, std::move(*answer)};
  }
  const Progress& progress = std::get<Progress>(outcome);
  if (progress.cause == Cause::kContended) return {};
  if (watch.told && watch.told->cause == progress.cause && watch.told->records_held == progress.records_held)
    return {};
  watch.told = progress;
  watch.told_answer.reset();
  return WatchUpdate{progress};
}

}  // namespace

bool Watch::Inner::is_refused(const Watch& watch) {
  const Inner& inner = *watch.inner_;
  return inner.state->core.use(
      [&](core::TerminalCore& core, Instant) { return core.is_refused(inner.read.id()); });
}

Answer Watch::read(const Wait& wait) const { return inner_->read.give(wait); }

std::optional<WatchUpdate> Watch::next(const Wait& wait) const {
  return runtime::Waiter(inner_->state->notifier, wait).until_some([&] { return news_of(*inner_, wait); });
}

void Watch::start_over() const { inner_->starts_over = true; }

Snapshot::Inner::Inner(std::shared_ptr<runtime::SharedState> shared, core::PinStart start)
    : state(std::move(shared)),
      pin(state->core.use([&](core::TerminalCore& core, Instant now) { return core.pin(start, now); })) {}

Snapshot::Inner::~Inner() {
  state->core.use_if_open([this](core::TerminalCore& core) { core.unpin(pin); });
}

Answer Snapshot::read(const Request& request, const Wait& wait) const {
  return inner_->enclosing.give(runtime::OpenRead(*inner_->state, runtime::to_query(request, inner_->pin)),
                                wait);
}

std::vector<TerminalEvent> EventStream::next(const Wait& wait) {
  runtime::SharedState& state = *inner_->state;
  const auto attempt = [&]() -> std::optional<std::vector<TerminalEvent>> {
    std::vector<TerminalEvent> events = state.notifier.events_from(inner_->next_event);
    if (!events.empty()) return events;
    state.core.throw_if_closed();
    return {};
  };
  return runtime::Waiter(state.notifier, wait).until_some(attempt).value_or(std::vector<TerminalEvent>{});
}

}  // namespace kestrel
