#include "server/engine/checkpoint_plan.h"

#include <algorithm>

namespace kestrel::engine {
namespace {

constexpr std::uintmax_t kLeastLogForEarlyCheckpoint = std::uintmax_t{48} << 20U;
/// Two such spans and what the trims spare stay well within the log's quota.
constexpr std::uintmax_t kMostLogBetweenCheckpoints = std::uintmax_t{512} << 20U;
constexpr Duration kIntervalWithHole = std::chrono::seconds(5);

/// Bounds the replay at a restart, however fast the publishers are. It grows with the checkpoint, so that
/// what is written to the log's disk stays in proportion to what is published.
std::uintmax_t log_worth_a_checkpoint(const Gauges& gauges) {
  return std::clamp(gauges.checkpoint.value_or(HeldCheckpoint()).bytes / 2, kLeastLogForEarlyCheckpoint,
                    kMostLogBetweenCheckpoints);
}

}  // namespace

std::optional<checkpoint::Snapshot> CheckpointPlan::applied(StateMachine& state_machine,
                                                            std::size_t entry_bytes, Version heard,
                                                            std::atomic<bool>& wanted, const Gauges& gauges) {
  bytes_since_ += entry_bytes;
  if (gauges.writing_checkpoint) return std::nullopt;
  if (last_stamp_ == FeedTime()) last_stamp_ = state_machine.time();
  // The feed's time counts too, or a server that keeps restarting would have ever more to replay.
  const Duration age = std::max(gauges.now - last_started_, state_machine.time() - last_stamp_);
  const bool due =
      age >= share_ * interval_ || (gauges.has_hole() && age >= kIntervalWithHole) ||
      static_cast<double>(bytes_since_) >= share_ * static_cast<double>(log_worth_a_checkpoint(gauges));
  const bool requested = wanted.exchange(false);
  if (requested || (due && !unheard_)) {
    last_started_ = gauges.now;
    last_stamp_ = state_machine.time();
    bytes_since_ = 0;
    share_ = 1;
    unheard_.reset();
    unheard_ = state_machine.snapshot();
  }
  if (!unheard_ || (!requested && heard < unheard_->version())) return std::nullopt;
  return std::exchange(unheard_, std::nullopt);
}

}  // namespace kestrel::engine
