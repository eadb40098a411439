// Keeps the results that a program is given in order, though some are worked on after their values were read.
#pragma once

#include <condition_variable>
#include <map>

#include "terminal/runtime/answer_order.h"
#include "terminal/runtime/owning_process.h"
#include "terminal/runtime/standing.h"

namespace kestrel::runtime {

/// An answer of a later version waits for the results that are still being made. That work never waits for
/// the air or for its caller. Other programs are not held up. Any thread may call it.
class Departures {
 public:
  /// While it lives, the answers that its thread reads are not the program's yet. The last one holds a place.
  class Work {
   public:
    explicit Work(Departures& departures);
    Work(const Work&) = delete;
    Work& operator=(const Work&) = delete;
    ~Work();

   private:
    Departures& departures_;
    const Departures* outer_;
  };

  /// Gives the result of `give` once its turn has come. If it has lapsed by then, it asks again.
  template <class Give>
  decltype(auto) in_turn(bool pinned, const Wait& wait, const Give& give) {
    for (LastCheck check(wait);;) {
      give_up_place();
      decltype(auto) result = give();
      if (Stamp& stamp = stamp_in(result); passes_at_once(stamp, pinned, wait) || check.passes(stamp))
        return result;
    }
  }
  /// Lets an answer pass, and gives false if it had to wait. Throws as await_turn does.
  bool passes_at_once(Stamp& stamp, bool pinned, const Wait& wait);
  /// Call before anything that may wait. Throws Refused in a forked child.
  void give_up_place();
  /// Takes the place for this thread's current call, if that is part of a Work. Call it under the order's
  /// lock.
  static void take_place(const Stamp& stamp);

  [[nodiscard]] bool is_at_work() const;
  [[nodiscard]] bool has_turn(const Stamp& stamp);
  /// Even a caller who only polls waits for a second. Throws Unavailable or Cancelled.
  void await_turn(const Stamp& stamp, const Wait& wait);
  /// Notes that the program has the result, and gives false if it has had a later one.
  bool depart(const Stamp& stamp);

 private:
  using Queue = std::multimap<Position, Wait::Clock::time_point>;  ///< With when each place was taken.

  static Stamp& stamp_in(Stamp& stamp) { return stamp; }
  static Stamp& stamp_in(Answer& answer) { return answer.stamp; }
  [[nodiscard]] bool is_first(Position position) const;
  void enter(const Stamp& stamp);
  void leave();

  OwningProcess process_;
  std::mutex mutex_;
  std::condition_variable left_;
  Queue queue_;
  std::map<std::thread::id, Queue::iterator> places_;
  Position departed_;
};

}  // namespace kestrel::runtime
