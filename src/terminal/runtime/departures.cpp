#include "terminal/runtime/departures.h"

#include <algorithm>

namespace kestrel::runtime {
namespace {

/// A thread that holds a place for longer is taken for stuck.
constexpr auto kLongestWork = std::chrono::seconds(10);
constexpr auto kLeastWaitToDepart = std::chrono::seconds(1);
constexpr auto kBetweenLooksAtPlaces = std::chrono::milliseconds(50);

thread_local const Departures* working_for = nullptr;
thread_local Departures* last_asked = nullptr;

}  // namespace

Departures::Work::Work(Departures& departures) : departures_(departures), outer_(working_for) {
  departures.process_.refuse_others();
  working_for = &departures;
}

Departures::Work::~Work() {
  working_for = outer_;
  const std::lock_guard lock(departures_.mutex_);
  departures_.leave();
}

bool Departures::is_at_work() const { return working_for == this; }

void Departures::give_up_place() {
  process_.refuse_others();
  last_asked = this;
  if (!is_at_work()) return;
  const std::lock_guard lock(mutex_);
  leave();
}

void Departures::take_place(const Stamp& stamp) {
  if (last_asked == nullptr || last_asked != working_for) return;
  const std::lock_guard lock(last_asked->mutex_);
  last_asked->enter(stamp);
}

[[gnu::hot]] bool Departures::passes_at_once(Stamp& stamp, bool pinned, const Wait& wait) {
  if (const std::lock_guard lock(mutex_); is_at_work()) {
    if (!pinned) enter(stamp);
    return true;
  } else if (is_first(position_of(stamp))) {  // NOLINT(readability-else-after-return): the lock is held
    departed_ = std::max(departed_, position_of(stamp));
    return true;
  }
  await_turn(stamp, wait);
  depart(stamp);
  stamp.age = BootClock::now() - stamp.basis.born;
  return false;
}

bool Departures::has_turn(const Stamp& stamp) {
  const std::lock_guard lock(mutex_);
  return is_first(position_of(stamp));
}

void Departures::await_turn(const Stamp& stamp, const Wait& wait) {
  const auto deadline = std::max(wait.deadline, Wait::Clock::now() + kLeastWaitToDepart);
  std::unique_lock lock(mutex_);
  enter(stamp);
  while (!left_.wait_for(lock, kBetweenLooksAtPlaces, [&] { return is_first(position_of(stamp)); })) {
    if (!wait.stop.stop_requested() && Wait::Clock::now() < deadline) continue;
    leave();
    if (wait.stop.stop_requested()) throw Cancelled("the call was cancelled");
    throw Unavailable(contended());
  }
}

bool Departures::depart(const Stamp& stamp) {
  const std::lock_guard lock(mutex_);
  leave();
  departed_ = std::max(departed_, position_of(stamp));
  return departed_ == position_of(stamp);
}

bool Departures::is_first(Position position) const {
  return std::none_of(queue_.begin(), queue_.lower_bound(position),
                      [](const auto& place) { return Wait::Clock::now() < place.second + kLongestWork; });
}

void Departures::enter(const Stamp& stamp) {
  const auto place = queue_.emplace(position_of(stamp), Wait::Clock::now());
  leave();
  places_.emplace(std::this_thread::get_id(), place);
}

void Departures::leave() {
  const auto own = places_.extract(std::this_thread::get_id());
  if (!own) return;
  const Position position = own.mapped()->first;
  queue_.erase(own.mapped());
  // Thousands may wait, so they are woken only when the turn has come for some of them.
  if (const auto next = queue_.upper_bound(position); next != queue_.end() && is_first(next->first))
    left_.notify_all();
}

}  // namespace kestrel::runtime
