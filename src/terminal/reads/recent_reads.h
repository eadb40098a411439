// Tells whether a read asks for much the same keys as a recent one, from a small sample of each.
#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <string>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::core {

class RecentReads {
 public:
  /// Notes a read, and returns whether it repeats one that was noted `since` then.
  bool repeats(std::span<const std::string> keys, Instant since, Instant now) {
    // The keys with the lowest hashes are the same sample, whatever their order.
    std::vector<std::size_t> sample(keys.size());
    std::ranges::transform(keys, sample.begin(), std::hash<std::string>());
    const auto end = sample.begin() + static_cast<std::ptrdiff_t>(std::min(kSampled, keys.size()));
    std::partial_sort(sample.begin(), end, sample.end());
    sample.erase(end, sample.end());
    const bool repeated = std::ranges::any_of(samples_, [&](const Sample& earlier) {
      const std::size_t shared = std::ranges::count_if(
          sample, [&](std::size_t hash) { return std::ranges::binary_search(earlier.hashes, hash); });
      return earlier.at >= since && 4 * shared >= 3 * sample.size();
    });
    samples_[next_++ % samples_.size()] = {std::move(sample), now};
    return repeated;
  }

 private:
  static constexpr std::size_t kSampled = 16;
  static constexpr std::size_t kReads = 16;

  struct Sample {
    std::vector<std::size_t> hashes;
    Instant at;
  };

  std::array<Sample, kReads> samples_;
  std::size_t next_ = 0;
};

}  // namespace kestrel::core
