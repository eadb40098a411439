#include "terminal/sharing/attached_transaction.h"

#include "terminal/runtime/translate.h"

namespace kestrel::sharing {
namespace {

constexpr int kMostOvertakings = 8;
constexpr std::size_t kMostWatchedSteps = 64;

using Watches = std::vector<std::shared_ptr<Watch::Inner>>;

/// Unwinds the function. Not a std::exception, so that its own handlers let it by.
struct RunEnded {};

class SnapshotRun final : public Transaction {
 public:
  SnapshotRun(const Snapshot& snapshot, const Wait& wait) : snapshot_(snapshot), wait_(wait) {}

  const Answer& read(const Request& request) override {
    const std::lock_guard lock(reading_);
    try {
      if (!failure_) return steps_.emplace_back(Step{request, snapshot_.read(request, wait_)}).answer;
    } catch (const Refused&) {
      throw;
    } catch (const std::exception&) {
      failure_ = std::current_exception();
    }
    throw RunEnded{};
  }

  /// Gives nothing if it was overtaken. Throws what ended a read, whatever the function made of that.
  std::optional<Stamp> run(const std::function<void(Transaction&)>& function, Duration hold) {
    auto& hosted = dynamic_cast<TransactionSnapshot&>(Snapshot::Inner::of(snapshot_));
    hosted.hold_others_back(hold);
    try {
      function(*this);
    } catch (const RunEnded&) {
      std::rethrow_exception(failure_);
    } catch (const std::exception&) {
      if (!failure_) throw;
    }
    if (failure_) std::rethrow_exception(failure_);
    if (steps_.empty()) {
      const Request nothing{.fields = std::vector<std::string>()};
      steps_.push_back({nothing, snapshot_.read(nothing, wait_)});
    }
    for (runtime::LastCheck check(wait_);;) {
      Stamp stamp = renewed_stamp();
      stamp.given = BootClock::now();
      if (!hosted.is_latest(stamp, wait_)) return std::nullopt;
      stamp.age = BootClock::now() - stamp.basis.born;
      if (check.passes(stamp)) return stamp;
    }
  }

  /// While they live, the next run need not wait for the air again. It would be overtaken meanwhile.
  [[nodiscard]] Watches watch_steps(Terminal::Inner& terminal) const {
    Watches watches;
    try {
      for (const Step& step : steps_) {
        if (watches.size() < kMostWatchedSteps)
          watches.push_back(terminal.watch(step.request, Delivery::kWhole));
      }
    } catch (const Refused&) {
      return watches;  // The cache has no room for more.
    }
    return watches;
  }

 private:
  struct Step {
    Request request;
    Answer answer;
  };

  /// A gap cannot change what was true at the snapshot's version, but each read that met one must wait it
  /// out.
  Stamp renewed_stamp() {
    const bool has_lapsed = runtime::lapse_of(joint_stamp()).has_value();
    for (auto& [request, answer] : steps_) {
      if (has_lapsed) answer.stamp = snapshot_.read(request, wait_).stamp;
    }
    return joint_stamp();
  }

  [[nodiscard]] Stamp joint_stamp() const {
    Stamp stamp = steps_.front().answer.stamp;
    for (const auto& [request, answer] : steps_) {
      runtime::add_cautions(answer.stamp, stamp);
      stamp.basis.channels |= answer.stamp.basis.channels;
    }
    return stamp;
  }

  const Snapshot& snapshot_;
  const Wait& wait_;
  std::mutex reading_;  ///< The function may read on many threads.
  std::deque<Step> steps_;
  std::exception_ptr failure_;
};

}  // namespace

Stamp transact_attached(Terminal::Inner& terminal, Attachment& attachment,
                        const std::function<void(Transaction&)>& function, const Wait& wait) {
  Watches kept;
  Duration hold{};
  bool has_collected = false;
  Wait noting = wait;
  noting.on_progress = [&](const Progress& progress) {
    has_collected = has_collected || progress.cause == Cause::kCollecting;
    if (wait.on_progress) wait.on_progress(progress);
  };
  for (int overtakings = 1;; ++overtakings) {
    const Instant begun = os::local_now();
    std::optional<Stamp> stamp;
    const auto run_once = [&](const Snapshot& snapshot) {
      SnapshotRun run(snapshot, noting);
      stamp = run.run(function, hold);
      if (const auto lock = attachment.order().lock(); stamp && !attachment.order().admit(*stamp))
        stamp.reset();
      if (!stamp && has_collected) kept = run.watch_steps(terminal);
    };
    try {
      terminal.with_snapshot(run_once, wait);
    } catch (const Aborted& aborted) {
      throw Unavailable({Readiness::kWaiting, Cause::kCollecting, aborted.what()});
    }
    if (stamp) return *stamp;
    if (overtakings == kMostOvertakings || (overtakings > 1 && Wait::Clock::now() >= wait.deadline)) {
      throw Unavailable({Readiness::kWaiting, Cause::kContended,
                         "other calls keep returning later versions first: use with_snapshot"});
    }
    hold = std::max<Duration>(2 * (os::local_now() - begun), kHeartbeat);
  }
}

}  // namespace kestrel::sharing
