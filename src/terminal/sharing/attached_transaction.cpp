#include "terminal/sharing/attached_transaction.h"

#include "terminal/runtime/translate.h"

namespace kestrel::sharing {
namespace {

constexpr int kMostOvertakings = 8;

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

  /// Throws what ended a read, whatever the function made of that.
  Stamp run(const std::function<void(Transaction&)>& function) {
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
      if (Stamp stamp = renewed_stamp(); check.passes(stamp)) return stamp;
    }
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
    stamp.age = BootClock::now() - stamp.basis.born;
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
  const std::shared_ptr<void> reservation(&attachment, [](Attachment* held) { held->release(); });
  for (int overtakings = 1;; ++overtakings) {
    const Instant begun = os::local_now();
    Stamp stamp;
    try {
      terminal.with_snapshot(
          [&](const Snapshot& snapshot) { stamp = SnapshotRun(snapshot, wait).run(function); }, wait);
    } catch (const Aborted& aborted) {
      throw Unavailable({Readiness::kWaiting, Cause::kCollecting, aborted.what()});
    }
    if (const auto lock = attachment.order().lock(); attachment.order().admit(stamp)) return stamp;
    if (overtakings == kMostOvertakings || Wait::Clock::now() >= wait.deadline) {
      throw Unavailable(
          {Readiness::kWaiting, Cause::kContended,
           "this program's other calls keep returning later versions first: use with_snapshot"});
    }
    attachment.release();
    attachment.reserve_for(os::local_now() - begun, wait.deadline);
  }
}

}  // namespace kestrel::sharing
