#include "server/failover/trim_planner.h"

#include <algorithm>

namespace kestrel::failover {
namespace {

constexpr Version kStepEntries = 4096;

}  // namespace

void TrimPlanner::applied(Version version, std::size_t entry_bytes) {
  if (steps_.empty() || steps_.back().bytes >= kStepBytes || version - steps_.back().first >= kStepEntries)
    steps_.push_back({.first = version});
  steps_.back().last = version;
  steps_.back().bytes += entry_bytes;
  bytes_ += entry_bytes;
  bytes_since_step_ += entry_bytes;
}

std::optional<Version> TrimPlanner::next(Version safe, Instant now) {
  if (now >= next_round_) {
    next_round_ = now + checkpoint_interval_;
    outlived_ = std::min(safe, std::exchange(safe_last_round_, safe));
  }
  if (steps_.empty() || (now < next_step_ && bytes_since_step_ < kStepBytes / 2)) return std::nullopt;
  const Step step = steps_.front();
  const Version target = std::min({safe, step.last, bytes_ > kMostSpareBytes ? safe : outlived_});
  if (target <= trimmed_) return std::nullopt;
  if (target == step.last) {
    bytes_ -= step.bytes;
    steps_.pop_front();
  }
  next_step_ = now + kStepInterval;
  bytes_since_step_ = 0;
  return trimmed_ = target;
}

}  // namespace kestrel::failover
