// The last batch that one connection has sent under each name.
#pragma once

#include <map>

#include "base/record/batch.h"

namespace kestrel::resp {

/// A batch that lost its number to another leaves no hole, so nothing else would stop those pipelined behind
/// it from committing first.
class LatestTries {
 public:
  /// Takes a numbered batch. Gives the digest of the one before it, if that had the number before, or else 0.
  BatchDigest follow_with(const Batch& batch) {
    const auto& [name, sequence] = batch.sequence.value();
    const std::size_t series = std::hash<std::string>()(batch.publisher + '\0' + name);
    if (by_series_.size() == kMostNames && !by_series_.contains(series)) by_series_.erase(by_series_.begin());
    const Try before = std::exchange(by_series_[series], {sequence, batch.digest});
    return before.sequence + 1 == sequence ? before.digest : 0;
  }

 private:
  struct Try {
    std::uint64_t sequence = 0;
    BatchDigest digest = 0;
  };

  static constexpr std::size_t kMostNames = 2048;  ///< They take 128 KiB.

  std::map<std::size_t, Try> by_series_;
};

}  // namespace kestrel::resp
