#include "terminal/reception/loss_meter.h"

#include <cmath>

#include "base/record/limits.h"

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

/// The blocks that were under way when listening began are incomplete on a perfect link too.
constexpr Duration kSettling = 2s;
/// Blocks come more often than this unless the signal has gone.
constexpr Duration kShortestFade = 700ms;
/// A longer silence is an outage, which says nothing of the weather that follows it.
constexpr Duration kLongestFade = 15s;

}  // namespace

void LossMeter::observe(const wire::ReceiverCounters& counters, Duration cycle, Instant now) {
  if (counters.blocks == seen_.blocks) return;
  const wire::ReceiverCounters before = std::exchange(seen_, counters);
  const Duration step = now - std::exchange(last_block_, now);
  if (before.datagrams == 0 || step > kLongestFade) {
    sums_ = {};
    counted_from_ = now + kSettling;
  }
  if (now < counted_from_) return;
  if (step > kShortestFade) fade_felt_until_ = now + kSettling;
  const double kept = std::exp(-seconds(step) / seconds(std::max(cycle, kMinCycle)));
  const auto add = [kept](double& sum, double amount) { sum = sum * kept + amount; };
  const double spoilt_share = loss().scattered;
  const auto bytes = static_cast<double>(counters.bulk_bytes - before.bulk_bytes);
  add(sums_.bytes, bytes);
  const auto spoilt = static_cast<double>(counters.bulk_bytes_lost - before.bulk_bytes_lost);
  // The time of a fade's silence already counts for what it took.
  add(sums_.spoilt_bytes, now < fade_felt_until_ ? spoilt_share * bytes : spoilt);
  add(sums_.seconds, seconds(step));
  add(sums_.silent_seconds, step > kShortestFade ? seconds(step) : 0);
}

PageLoss LossMeter::loss() const {
  const double scattered = sums_.bytes > 0 ? std::clamp(sums_.spoilt_bytes / sums_.bytes, 0.0, 1.0) : 0;
  const double silent = sums_.seconds > 0 ? sums_.silent_seconds / sums_.seconds : 0;
  return {scattered, 1 - (1 - scattered) * (1 - silent)};
}

}  // namespace kestrel::core
