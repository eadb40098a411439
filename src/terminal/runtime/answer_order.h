// Keeps the versions that leave one terminal from going backwards, however many calls overlap.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "kestrel/terminal.h"

namespace kestrel::runtime {

using Position = std::pair<std::uint64_t, std::uint64_t>;  ///< A lineage and a version.

inline Position position_of(const Stamp& stamp) { return {stamp.lineage, stamp.version}; }

/// A declared read holds the lock from asking the core until its answer is ready to leave, so a large answer
/// cannot be overtaken by small ones. The receiver never takes it. The other calls need it held.
class AnswerOrder {
 public:
  /// It counts in `advances`, if given, each time that it lets a later version leave.
  explicit AnswerOrder(std::atomic<std::uint64_t>* advances = nullptr) : advances_(advances) {}

  /// A call keeps the lock under which its answer passed until it has tidied up, so that no later answer
  /// returns first.
  using Lock = std::unique_lock<std::mutex>;
  [[nodiscard]] Lock lock() { return Lock(mutex_); }

  /// Every version wakes every watch. They queue among themselves first, so a read waits for one, not for
  /// all.
  struct WatchLock {
    std::unique_lock<std::timed_mutex> turn;
    Lock order;
  };
  /// Gives nothing if the watch's turn has not come by `deadline`.
  [[nodiscard]] std::optional<WatchLock> lock_for_watch(Wait::Clock::time_point deadline) {
    std::unique_lock turn(watches_, deadline);
    if (!turn) return std::nullopt;
    return WatchLock{std::move(turn), lock()};
  }

  /// It takes the lock itself.
  [[nodiscard]] Position latest() {
    const Lock held = lock();
    return latest_;
  }
  [[nodiscard]] bool allows(const Stamp& stamp) const { return position_of(stamp) >= latest_; }
  [[nodiscard]] bool would_advance(const Stamp& stamp) const { return position_of(stamp) > latest_; }
  /// Whether an answer may leave now. If so, no earlier version may follow.
  bool admit(const Stamp& stamp) {
    if (!allows(stamp)) return false;
    if (advances_ != nullptr && would_advance(stamp)) ++*advances_;
    latest_ = position_of(stamp);
    return true;
  }

  /// Whether the answers that the last reservation held back have had time to leave.
  [[nodiscard]] bool may_reserve() const {
    return Wait::Clock::now() >=
           reserved_until_ + std::max<Wait::Clock::duration>(
                                 kTurnOfOthers, lent_ ? reserved_until_ - *lent_ : Wait::Clock::duration());
  }
  /// Asks other threads to hold their answers back, so that a function that was overtaken can finish.
  void reserve(Wait::Clock::duration span) {
    holder_ = std::this_thread::get_id();
    lent_.reset();
    reserved_until_ = Wait::Clock::now() + span;
  }
  /// Whether this thread had a reservation.
  bool release() {
    if (holder_ != std::this_thread::get_id()) return false;
    holder_ = {};
    reserved_until_ = Wait::Clock::now();
    return true;
  }
  /// Reserves for another program, and names that loan. The others' turn is then as long as it has lasted.
  using Loan = Wait::Clock::time_point;
  Loan lend(Wait::Clock::duration span) {
    reserve(span);
    return lent_.emplace(Wait::Clock::now());
  }
  /// Lets a loan last at least until then. Gives false if it is over.
  bool prolong(Loan loan, Wait::Clock::time_point until) {
    if (!is_in_force(loan)) return false;
    reserved_until_ = std::max(reserved_until_, until);
    return true;
  }
  /// From now on this thread is held back too.
  void hand_over() {
    if (holder_ == std::this_thread::get_id()) holder_ = {};
  }
  void recall(Loan loan) {
    if (lent_ == loan) reserved_until_ = std::min(reserved_until_, Wait::Clock::now());
    recalled_.notify_all();
  }
  /// Tries again after a loan that has held an attempt back, so that a caller who only polls does not fail
  /// through another program. It takes the lock itself.
  auto past_any_loan(const auto& attempt) {
    auto outcome = attempt();
    if (const auto* progress = std::get_if<Progress>(&outcome);
        progress == nullptr || progress->cause != Cause::kContended)
      return outcome;
    Lock held = lock();
    if (!lent_) return outcome;
    for (const Loan loan = *lent_; is_in_force(loan);) {
      const Wait::Clock::time_point until = reserved_until_;
      recalled_.wait_until(held, until);
    }
    held.unlock();
    return attempt();
  }
  [[nodiscard]] bool reserved_by_another() const {
    return holder_ != std::this_thread::get_id() && Wait::Clock::now() < reserved_until_;
  }

 private:
  static constexpr auto kTurnOfOthers = std::chrono::milliseconds(20);

  [[nodiscard]] bool is_in_force(Loan loan) const {
    return lent_ == loan && Wait::Clock::now() < reserved_until_;
  }

  std::atomic<std::uint64_t>* advances_;
  std::timed_mutex watches_;
  std::mutex mutex_;
  Position latest_;
  std::thread::id holder_;
  Wait::Clock::time_point reserved_until_;
  std::optional<Loan> lent_;
  std::condition_variable recalled_;
};

inline Progress contended() {
  return {Readiness::kWaiting, Cause::kContended, "another call on this terminal has to answer first"};
}

}  // namespace kestrel::runtime
