// How much work the servers take on at once. timing.h has their deadlines.
#pragma once

#include <algorithm>

#include "base/record/limits.h"

namespace kestrel::sequencer {

/// A version should take no longer to plan, commit and apply, beside the round trips that any commit has.
/// Longer gaps between entries lengthen the lease, and so a failover.
inline constexpr Duration kLongestVersion = kTakeoverTimeout / 4;
/// Any machine does the first weight in that time. The second bounds a version whose batches are far slower
/// than those before them. A single batch may be heavier.
inline constexpr std::size_t kLeastVersionBudget = std::size_t{512} << 10U;
inline constexpr std::size_t kMostVersionBudget = 24 * kLeastVersionBudget;
/// With this weight for each channel, a version's own air is a few hundredths of its changes'. Once so much
/// has come and then no more for kLull, its publishers are probably waiting, so it does not keep the
/// interval.
inline constexpr std::size_t kWeightWorthAVersion = kLeastVersionBudget / 8;
inline constexpr Duration kLull = std::chrono::milliseconds(2);
/// In values, as store::Effort counts them. They fit in kLongestVersion.
inline constexpr std::size_t kMostEffortInVersion = 250'000;
/// This bounds a server's memory for one version, and the time that all spend applying it.
inline constexpr std::size_t kMostEffortInBatch = 2'500'000;
inline constexpr std::size_t kMostBytesRead = std::size_t{4} << 20U;
/// Values that batches read go through the log, and take no air. This is under half of what trimming frees.
inline constexpr std::size_t kMostBytesReadInSecond = std::size_t{16} << 20U;
/// etcd's leader keeps every entry in memory until 30 s after it has sent a snapshot, as it does to each
/// server that starts. So while a member holds more than this, reads get a sixteenth of their share.
inline constexpr std::uint64_t kMostLogMemory = std::uint64_t{640} << 20U;
/// A bad batch, or a write that leaves its train, takes far longer to plan than its weight says.
inline constexpr std::size_t kMostRejectedInVersion = 1024;
inline constexpr std::size_t kMostUncoupledInVersion = 4096;
/// Keeps an entry of refusals as short. All that five servers may hold are still refused in 20 versions.
inline constexpr std::size_t kMostOverdueInVersion = 65'536;

/// What one server may have taken from publishers and not yet answered.
inline constexpr std::size_t kMostUnansweredBatches = 250'000;
inline constexpr std::size_t kMostUncommittedWeight = std::size_t{64} << 20U;
/// A server forwards one request at a time, so even a distant one must fill a version with a few.
inline constexpr std::size_t kMostWeightInRequest = kMostVersionBudget / 4;

/// Learns the weight of batches that a version can take in kLongestVersion.
class VersionBudget {
 public:
  /// `least_commit` is what its round trips to the log have lately taken. No lighter version would save that
  /// time.
  void note(std::size_t weight, Duration took, Duration least_commit) {
    if (weight < kLeastVersionBudget / 2 || took <= Duration::zero()) return;
    const Duration work = std::max(took - least_commit, took / 4);
    const double possible = static_cast<double>(weight) * seconds(kLongestVersion) / seconds(work);
    weight_ = static_cast<std::size_t>(std::clamp<double>((static_cast<double>(weight_) + possible) / 2,
                                                          kLeastVersionBudget, kMostVersionBudget));
  }

  [[nodiscard]] std::size_t weight() const { return weight_; }

 private:
  std::size_t weight_ = kLeastVersionBudget;
};

}  // namespace kestrel::sequencer
