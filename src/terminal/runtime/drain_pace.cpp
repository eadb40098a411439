#include "terminal/runtime/drain_pace.h"

#include <algorithm>

namespace kestrel::runtime {
namespace {

using namespace std::chrono_literals;

/// Under half of the silence that is a gap, and well within the reports that the ring keeps for late pages.
constexpr Duration kIdlePause = 250ms;
/// A batch of pages costs a millisecond more than its packets do, so they are taken at every other wake-up.
constexpr Duration kIdlePauseForPages = 2 * kIdlePause + 50ms;
/// A wait for pages takes a good part of a disk's turn.
constexpr Duration kPauseForPages = 100ms;
/// A little over the usual time between versions.
constexpr Duration kPauseForVersions = 28ms;
/// A version is looked for this long after it is due, and then each time that its delay has tripled.
constexpr Duration kLeeway = 3ms;
/// Reports wake the receiver at most this often, and so that it rests for this many times as long as it
/// works.
constexpr Duration kLeastPause = 500us;
constexpr int kRestForWork = 6;
constexpr int kPausePerLateness = 8;
constexpr int kWakesInMean = 8;
/// A thread waits this long only where several others are queueing for each core.
constexpr Duration kLatenessOfShortage = 15ms;
/// An idle core wakes a thread several times as quickly.
constexpr Duration kLatenessOfBusyCores = 1ms;

/// The pace of versions is judged over this long.
constexpr Duration kPaceSpan = 1s;
/// A little under the shortest full interval between versions.
constexpr Duration kLeastSteadyGap = 23ms;
/// A version with no changes takes fewer.
constexpr std::size_t kLeastPacketsOfLargeVersion = 6;
/// Most steady versions have come this long after they are due.
constexpr Duration kSteadyLeeway = 1ms;

/// What the kernel's default socket buffer holds, which is assumed of a source that does not say.
constexpr std::size_t kAssumedCapacity = 180;
constexpr Duration kCountingSpan = 200ms;
constexpr double kRateKeptEachSpan = 0.98;
/// The first span ends at the first drain, so the rate is known after the second. Until then it may be this.
constexpr int kSpansToKnowRate = 2;
constexpr double kMostPacketsASecond = 100'000;
/// A wake-up may be this late on a machine that is not overloaded.
constexpr Duration kUsualDelay = 40ms;

}  // namespace

void DrainPace::drained(std::size_t packets, Instant now) {
  counted_ += packets;
  if (now - counting_since_ < kCountingSpan) return;
  const double rate = static_cast<double>(counted_) / seconds(now - std::exchange(counting_since_, now));
  const double kept = std::exchange(counted_, 0) == 0 ? 1 : kRateKeptEachSpan;
  most_packets_a_second_ = std::max(rate, most_packets_a_second_ * kept);
  spans_counted_ = std::min(spans_counted_ + 1, kSpansToKnowRate);
}

void DrainPace::woke(Duration lateness) {
  lateness_ += (std::clamp(lateness, Duration::zero(), kIdlePause) - lateness_) / kWakesInMean;
}

bool DrainPace::wakes_late() const { return lateness_ > kLatenessOfShortage; }

bool DrainPace::lacks_spare_core() const { return lateness_ > kLatenessOfBusyCores; }

void DrainPace::heard(std::size_t packets, Version version, Instant now) {
  stretch_.packets += packets;
  if (now - stretch_.began < kPaceSpan) return;
  const Stretch ended = std::exchange(stretch_, {version, now});
  const Version versions = version - std::min(version, ended.version);
  is_steady_ = versions > 0 && std::cmp_less_equal(versions, (now - ended.began) / kLeastSteadyGap) &&
               ended.packets >= versions * kLeastPacketsOfLargeVersion;
}

std::optional<Instant> DrainPace::steady_look(Instant next_version_due, Instant now) const {
  if (!is_steady_ || now >= next_version_due) return std::nullopt;
  return next_version_due + (lacks_spare_core() ? kLeeway : kSteadyLeeway);
}

Duration DrainPace::safe_pause(Duration most) const {
  const double rate = spans_counted_ < kSpansToKnowRate ? kMostPacketsASecond : most_packets_a_second_;
  const Duration filling =
      from_seconds(static_cast<double>(capacity_ == 0 ? kAssumedCapacity : capacity_) / rate);
  // At least half of the room is for a wake-up that comes late.
  return std::clamp(std::clamp(filling - kUsualDelay, filling / 4, filling / 2), kLeeway,
                    capacity_ == 0 ? kPauseForVersions : most);
}

Duration DrainPace::longest_pause() const { return safe_pause(kIdlePause); }

Duration DrainPace::pause_for_pages(Awaited awaited) const {
  return awaited == Awaited::kPages && !wakes_late() ? pause(awaited, {}, {})
                                                     : safe_pause(kIdlePauseForPages);
}

Duration DrainPace::pause(Awaited awaited, Instant next_version_due, Instant now) const {
  if (awaited == Awaited::kNothing) return longest_pause();
  const Instant look = next_version_due + kLeeway;
  const Duration wanted =
      awaited == Awaited::kPages
          ? kPauseForPages
          : std::min(look > now ? look - now : 2 * (now - next_version_due), kPauseForVersions);
  // While others queue for the processor, waking often would only lengthen the queue.
  return std::min(std::max(wanted, kPausePerLateness * (lateness_ - kLeeway)), longest_pause());
}

Duration DrainPace::least_pause(Duration work) const {
  return std::max({kLeastPause, kRestForWork * work, kPausePerLateness * (lateness_ - kLeeway)});
}

}  // namespace kestrel::runtime
