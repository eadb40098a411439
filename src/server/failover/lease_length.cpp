#include "server/failover/lease_length.h"

#include <algorithm>
#include <array>

namespace kestrel::failover {
namespace {

/// So many of the longest gaps are taken for faults, and stretch nothing.
constexpr std::size_t kIgnoredGaps = 3;
/// A lease has to last through its own entry's commit and the next one's.
constexpr int kGapsInLease = 3;

}  // namespace

void LeaseLength::note(FeedTime stamp) {
  stamps_.push_back(stamp);
  if (stamps_.size() > kEntries) stamps_.pop_front();
  complete_ = complete_ || stamps_.size() == kEntries;
  std::array<Duration, kEntries> gaps{};
  for (std::size_t next = 1; next < stamps_.size(); ++next) gaps.at(next) = stamps_[next] - stamps_[next - 1];
  std::ranges::nth_element(gaps, gaps.begin() + kIgnoredGaps, std::greater());
  length_ = std::clamp(kGapsInLease * std::min(gaps[kIgnoredGaps], kLongest), kTakeoverTimeout, kLongest);
}

}  // namespace kestrel::failover
