#include "server/uplink/air_tally.h"

#include <algorithm>

namespace kestrel::uplink {
namespace {

constexpr Duration kBucketSpan = std::chrono::milliseconds(10);
constexpr std::size_t kMostBuckets = 512;
constexpr std::size_t kMostFlows = 4096;
/// A flow that returns after longer than this, or further on, may be another sender's.
constexpr Duration kLongestFlowPause = std::chrono::seconds(60);
constexpr std::int32_t kLongestFlowStep = 1 << 16;
constexpr Duration kLatestCopy = std::chrono::seconds(2);

}  // namespace

bool AirTally::count(std::uint32_t flow, std::uint32_t number, Instant arrival) {
  if (buckets_.empty() || arrival - buckets_.back().start >= kBucketSpan) buckets_.push_back({arrival});
  if (buckets_.size() > kMostBuckets) buckets_.pop_front();
  if (flows_.size() > kMostFlows) flows_.clear();
  const auto [place, is_new] = flows_.try_emplace(flow);
  Flow& known = place->second;
  const auto step = static_cast<std::int32_t>(number - known.number);
  // A packet that a relay was sent again may be far behind the rest.
  if (!is_new && step <= -kMostOvertaken && step > -kLongestFlowStep && arrival - known.arrival < kLatestCopy)
    return true;
  const bool goes_on = !is_new && step > -kMostOvertaken && step < kLongestFlowStep &&
                       arrival - known.arrival < kLongestFlowPause;
  if (goes_on && step <= 0 && known.came[-step]) return true;
  const auto after = std::ranges::upper_bound(buckets_, known.arrival, {}, &Bucket::start);
  if (!goes_on) known = {number, arrival};
  if (goes_on && step > 0) known = {number, arrival, known.came << step};
  known.came.set(known.number - number);
  if (goes_on && after != buckets_.begin()) {
    ++std::prev(after)->count.heard;
    std::prev(after)->count.sent += std::max(step, 0);
  }
  return goes_on;
}

PacketCount AirTally::since(Instant from) const { return lately(from, 0, from); }

PacketCount AirTally::lately(Instant from, double least, Instant earliest) const {
  PacketCount sum;
  for (auto each = buckets_.rbegin();
       each != buckets_.rend() && each->start >= earliest && (each->start >= from || sum.sent < least);
       ++each) {
    sum.heard += each->count.heard;
    sum.sent += each->count.sent;
  }
  return sum;
}

}  // namespace kestrel::uplink
