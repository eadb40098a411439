#include "terminal/runtime/handles.h"

#include <algorithm>

namespace kestrel::runtime {
namespace {

// How long a watch waits for its turn among the others. A caller who only polls still gets one, and a long
// queue keeps no caller from its deadline or from being cancelled.
constexpr auto kShortestWaitForTurn = std::chrono::milliseconds(100);
constexpr auto kLongestWaitForTurn = std::chrono::seconds(1);

/// Spares decoding an answer that the caller already has.
bool still_live_at(SharedState& state, Position position) {
  const core::CoreStatus status =
      state.core.use([](core::TerminalCore& core, Instant now) { return core.status(now); });
  return status.condition == core::Condition::kLive && Position(status.lineage, status.version) == position;
}

}  // namespace

auto OwnWatch::follow(const Wait& wait, const auto& judge) {
  return Waiter(state_->notifier, wait).until_some([&]() -> decltype(judge(Progress())) {
    const auto now = Wait::Clock::now();
    const auto lock = state_->order.lock_for_watch(
        std::clamp(wait.deadline, now + kShortestWaitForTurn, now + kLongestWaitForTurn));
    if (!lock) return {};
    const std::optional<Position> told = news.told_position();
    if (told && still_live_at(*state_, *told)) return {};
    return judge(read_.try_to_give());
  });
}

OwnWatch::OwnWatch(std::shared_ptr<SharedState> state, const Request& request, Delivery delivery)
    : Inner(delivery, request.flat),
      state_(std::move(state)),
      read_(*state_, to_watch_query(request, delivery == Delivery::kChanges)),
      doorbell_([this](const Wait& wait) {
        follow(wait, [this](const Attempt<Answer>& outcome) { return news.is_news(outcome); });
      }) {}

Answer OwnWatch::read(const Wait& wait) {
  AnswerOrder::Lock leaving;
  Answer answer = read_.give(wait, leaving);
  if (!news.flat()) make_records(answer);
  return answer;
}

std::optional<WatchUpdate> OwnWatch::next(const Wait& wait) {
  return follow(wait, [this](Attempt<Answer> outcome) {
    std::optional<WatchUpdate> update = news.tell(std::move(outcome));
    // A read that has queued for the lock would else overtake it, and the watch would have to start over.
    if (update && update->answer) Departures::take_place(update->answer->stamp);
    return update;
  });
}

bool OwnWatch::is_refused() {
  return state_->core.use([&](core::TerminalCore& core, Instant) { return core.is_refused(read_.id()); });
}

OwnSnapshot::OwnSnapshot(std::shared_ptr<SharedState> shared, core::PinStart start)
    : state(std::move(shared)),
      pin(state->core.use([&](core::TerminalCore& core, Instant now) { return core.pin(start, now); })) {}

OwnSnapshot::~OwnSnapshot() {
  state->core.use_if_open([this](core::TerminalCore& core) { core.unpin(pin); });
}

BegunRead OwnSnapshot::begin(core::Query query) {
  query.pin = pin;
  return [read = std::make_shared<OpenRead>(*state, std::move(query))](const Wait& wait) {
    return read->give(wait);
  };
}

bool OwnSnapshot::retry_should_wait() {
  return state->core.use(
      [&](core::TerminalCore& core, Instant now) { return core.retry_should_wait(pin, now); });
}

std::vector<TerminalEvent> OwnEvents::next(const Wait& wait) {
  const auto attempt = [&]() -> std::optional<std::vector<TerminalEvent>> {
    std::vector<TerminalEvent> events = state->notifier.events_from(next_event);
    if (!events.empty()) return events;
    state->core.throw_if_closed();
    return {};
  };
  return Waiter(state->notifier, wait).until_some(attempt).value_or(std::vector<TerminalEvent>{});
}

}  // namespace kestrel::runtime
