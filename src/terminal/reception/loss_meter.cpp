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

void LossMeter::observe(const wire::ReceiverCounters& counters, const wire::BeaconFrame& beacon,
                        Instant now) {
  if (counters.blocks == seen_.blocks) return;
  const wire::ReceiverCounters before = std::exchange(seen_, counters);
  const Duration step = now - std::exchange(last_block_, now);
  if (before.datagrams == 0 || step > kLongestFade) {
    sums_ = {};
    unjudged_silence_ = {};
    counted_from_ = now + kSettling;
  }
  if (now < counted_from_) return judge_silence(beacon, now);
  if (step > kShortestFade) fade_felt_until_ = now + kSettling;
  const double kept = std::exp(-seconds(step) / seconds(std::max(beacon.cycle, kMinCycle)));
  const auto add = [kept](double& sum, double amount) { sum = sum * kept + amount; };
  const double spoilt_share = loss().scattered;
  const auto bytes = static_cast<double>(counters.bulk_bytes - before.bulk_bytes);
  add(sums_.bytes, bytes);
  const auto spoilt = static_cast<double>(counters.bulk_bytes_lost - before.bulk_bytes_lost);
  // The time of a fade's silence already counts for what it took.
  add(sums_.spoilt_bytes, now < fade_felt_until_ ? spoilt_share * bytes : spoilt);
  add(sums_.seconds, seconds(step));
  sums_.silent_seconds *= kept;
  if (step > kShortestFade) unjudged_silence_ += step;
  judge_silence(beacon, now);
}

void LossMeter::judge_silence(const wire::BeaconFrame& beacon, Instant now) {
  if (beacon.version == beacon_version_) return;
  // The servers stop before they begin a lineage, and then make several versions at once.
  if (std::exchange(ancestors_, beacon.ancestors) != beacon.ancestors) unjudged_silence_ = {};
  const Duration gap = pace_.gap();  // As it was before the silence.
  pace_.note(beacon.version, beacon.latest, beacon.report_interval);
  const double versions = static_cast<double>(beacon.version) - static_cast<double>(beacon_version_);
  const double stopped = std::max(seconds(now - beacon_heard_) - versions * seconds(gap), 0.0);
  sums_.silent_seconds += std::max(seconds(std::exchange(unjudged_silence_, {})) - stopped, 0.0);
  beacon_version_ = beacon.version;
  beacon_heard_ = now;
}

PageLoss LossMeter::loss() const {
  const double scattered = sums_.bytes > 0 ? std::clamp(sums_.spoilt_bytes / sums_.bytes, 0.0, 1.0) : 0;
  const double silent = sums_.seconds > 0 ? sums_.silent_seconds / sums_.seconds : 0;
  return {scattered, 1 - (1 - scattered) * (1 - silent)};
}

}  // namespace kestrel::core
