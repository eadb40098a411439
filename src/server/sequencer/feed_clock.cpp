#include "server/sequencer/feed_clock.h"

#include <algorithm>

namespace kestrel::sequencer {
namespace {

/// How fast a standby's estimate may fall: the slew, plus two oscillators that are each 100 ppm off.
constexpr std::int64_t kMostDrift = FeedClock::kMostSlew + 200;

Duration parts_per_million(Duration span, std::int64_t parts) {
  return std::max(span, Duration::zero()) / 1000 * parts / 1000;
}

}  // namespace

void FeedClock::observe(FeedTime time, Instant arrival) {
  behind_since_.reset();
  const std::optional<FeedTime> reading = read(arrival);
  if (reading) time = std::max(time, *reading - parts_per_million(arrival - adjusted_, kMostDrift));
  set(time, arrival);
}

void FeedClock::keep_up_with(FeedTime time, Instant now) {
  set(std::max(time, read(now).value_or(time)), now);
}

std::optional<FeedTime> FeedClock::read(Instant now) const {
  if (!offset_ || tentative_) return std::nullopt;
  return FeedTime(now.time_since_epoch() + *offset_);
}

bool FeedClock::start(std::vector<FeedTime> walls, FeedTime last_stamp, Instant now) {
  if (read(now)) return true;
  if (walls.size() < majority()) return false;
  std::ranges::sort(walls);
  if (!agreed_time(walls) && walls.size() < servers_) {
    if (!disagreed_since_) disagreed_since_ = now;
    if (now - *disagreed_since_ < kAgreementWait) return false;
  }
  // The latest time that a majority has reached. Erring early can be mended, and erring late cannot.
  const FeedTime reached = walls[walls.size() - majority()];
  set(std::max(reached, last_stamp), now);
  started_ = now;
  tentative_ = true;
  return true;
}

FeedTime FeedClock::stamp(std::vector<FeedTime> walls, FeedTime last_stamp, Instant now, bool synchronised) {
  std::ranges::sort(walls);
  tentative_ = false;
  FeedTime time = read(now).value_or(last_stamp);
  time += step(walls, time, now, synchronised);
  // A long pause earns no more slew than a short one.
  const Duration most = parts_per_million(std::min<Duration>(now - adjusted_, kAgreement), kMostSlew);
  time += std::clamp(error(walls, time), -most, most);
  time = std::max(time, last_stamp + Duration(1));
  set(time, now);
  return time;
}

std::optional<FeedTime> FeedClock::agreed_time(const std::vector<FeedTime>& sorted) const {
  for (std::size_t end = sorted.size(); end >= majority(); --end) {
    const FeedTime earliest = sorted[end - majority()];
    if (sorted[end - 1] - earliest <= kAgreement) return earliest;
  }
  return std::nullopt;
}

Duration FeedClock::step(const std::vector<FeedTime>& sorted, FeedTime time, Instant now, bool synchronised) {
  const Duration behind = agreed_time(sorted).value_or(time) - time;
  const bool trusted = servers_ > 1 || synchronised || std::max(now - started_, behind) <= kLoneCorrection;
  if (behind <= kAgreement || !trusted) {
    behind_since_.reset();
    return {};
  }
  if (!behind_since_) behind_since_ = now;
  // A step cannot be taken back, so it waits out a reading that is wrong for a moment.
  return now - *behind_since_ >= kStepWait ? behind : Duration::zero();
}

Duration FeedClock::error(const std::vector<FeedTime>& sorted, FeedTime time) const {
  if (sorted.size() < majority()) return {};
  return std::clamp(time, sorted[sorted.size() - majority()], sorted[majority() - 1]) - time;
}

void FeedClock::set(FeedTime time, Instant now) {
  offset_ = time.time_since_epoch() - now.time_since_epoch();
  adjusted_ = std::max(adjusted_, now);
  tentative_ = false;
}

}  // namespace kestrel::sequencer
