// The last batch that one connection has sent in each run.
#pragma once

#include <map>

#include "base/record/batch.h"

namespace kestrel::resp {

/// A batch whose number is already used leaves no hole when it is refused, so only its connection can tell
/// that the next batch follows it.
class LatestTries {
 public:
  /// Takes a numbered batch that has its digest, and sets its `digest_before` and `counts_from_start`.
  void follow_with(Batch& batch) {
    const auto& [id, sequence] = batch.sequence.value();
    const std::size_t run = std::hash<std::string>()(id) ^ batch.publisher_id;
    if (by_run_.size() == kMostRuns && !by_run_.contains(run)) by_run_.erase(by_run_.begin());
    Try& latest = by_run_[run];
    const bool is_next = latest.sequence + 1 == sequence;
    batch.digest_before = is_next ? latest.digest : 0;
    batch.counts_from_start = sequence <= 1 || (is_next && latest.counts_from_start);
    latest = {sequence, batch.digest, batch.counts_from_start};
  }

 private:
  struct Try {
    std::uint64_t sequence = 0;
    BatchDigest digest = 0;
    bool counts_from_start = false;
  };

  static constexpr std::size_t kMostRuns = 2048;  ///< They take 128 KiB.

  std::map<std::size_t, Try> by_run_;
};

}  // namespace kestrel::resp
