#include "terminal/reception/terminal_clock.h"

#include <algorithm>

#include "base/record/limits.h"

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

/// A smaller change between the wall clock and the local clock is the time that it takes to read them.
constexpr Duration kLeastStep = 100ms;
/// Lateness that needs no explanation: jitter, and the age of a beacon's stamp when it is sent.
constexpr Duration kJitter = 250ms;
constexpr Duration kSampleSpan = 1min;
/// A longer wait between two stamps is silence, and does not count as listening.
constexpr Duration kLongestListeningGap = 3s;

/// The feed slews by up to 100 ppm, and a terminal's clock may be off by twice that.
Duration drift(Duration elapsed) { return std::max(elapsed, Duration::zero()) / 1'000'000 * 300; }
Duration positive(Duration span) { return std::max(span, Duration::zero()); }
Duration offset_of(FeedTime time, Instant now) { return time.time_since_epoch() - now.time_since_epoch(); }

}  // namespace

TerminalClock::TerminalClock(const CoreSettings& settings, const Remembered& remembered, Instant now,
                             FeedTime wall)
    : link_delay_(settings.link_delay),
      bound_(settings.clock_bound),
      started_(now),
      last_heard_(now),
      set_back_(remembered.lineage == 0 ? std::nullopt : std::optional(remembered.set_back)),
      wall_(offset_of(wall, now)),
      own_(wall_ + remembered.clock_correction),
      allowance_(remembered.lineage == 0
                     ? bound_
                     : remembered.drift_allowance + drift(feed_time(now) - remembered.floor)),
      borrowed_(remembered.borrowed),
      sample_{.began = now} {}

void TerminalClock::observe_wall(Instant now, FeedTime wall, std::optional<Duration> error) {
  const Duration reading = offset_of(wall, now);
  const bool stepped = std::chrono::abs(reading - wall_) >= kLeastStep;
  if (!error || *error > kSynchronisedBound) {
    error_.reset();
    if (stepped) follow_step(reading);
    return;
  }
  // The earlier stamps were timed by a clock that may have been drifting.
  if (proved_ && (stepped || !error_)) proved_ = std::min(*proved_, reading);
  own_ = wall_ = reading;
  borrowed_ = {};
  leap_ = {};
  error_ = error;
}

void TerminalClock::follow_step(Duration wall) {
  if (2 * (wall_ - wall) > leap_.wall) take_back_leap();
  const Duration step = wall - wall_;
  if (std::chrono::abs(step) < kLeastStep) return;
  // A step on the scale of the correction means that somebody has set the clock, which voids the correction.
  Duration wanted = 2 * std::chrono::abs(step) > std::chrono::abs(own_ - wall_) ? wall : own_ + step;
  if (agreed_ && wanted < proved_.value_or(own_) - allowance_ - bound_) {
    // Going back that far would hide a late link. A step forward may reveal one, so it is always followed.
    if (step < Duration::zero()) return;
    wanted = own_ + step;
  }
  if (step > Duration::zero())
    leap_ = {leap_.wall + step, leap_.own + wanted - own_, leap_.borrowed + borrowed_};
  if (proved_) {
    const Duration drifted = std::min(positive(*proved_ - wanted), allowance_);
    *proved_ -= drifted;
    allowance_ -= drifted;
  }
  wall_ = wall;
  own_ = wanted;
  borrowed_ = {};
}

void TerminalClock::take_back_leap() {
  wall_ -= leap_.wall;
  own_ -= leap_.own;
  borrowed_ += leap_.borrowed;
  leap_ = {};
}

void TerminalClock::observe_air(FeedTime stamped, Instant arrival, Duration oldest) {
  note_silence(arrival);
  const Duration seen = offset_of(stamped + link_delay_, arrival);
  const Duration quickest = std::max(seen, sample_.quickest.value_or(seen));
  sample_.quickest = quickest;
  proved_ = std::max(seen, proved_.value_or(seen));
  compare_with_air(oldest);
  if (std::chrono::abs(skew()) <= bound_) leap_ = {};
  if (agreed_) allowance_ = std::min(allowance_, offset() - seen);
  if (arrival - sample_.began < kSampleSpan) return;
  if (agreed_) follow_drift(offset() - quickest, arrival, oldest);
  sample_ = {.began = arrival};
}

void TerminalClock::follow(SetBack set_back) {
  const SetBack step = set_back - std::exchange(set_back_, set_back).value_or(set_back);
  if (step == SetBack::zero()) return;
  forget_air();
  // So much of the correction may have come from the feed. If this clock is slow, the air will give it back.
  const Duration learnt = positive(positive(own_ - wall_) + borrowed_);
  borrowed_ = std::min(borrowed_, Duration::zero());
  own_ -= step < std::chrono::ceil<SetBack>(learnt) ? step : learnt;
}

void TerminalClock::begin_lineage() {
  set_back_.reset();
  forget_air();
}

void TerminalClock::forget_air() {
  proved_.reset();
  agreed_ = false;
  sample_ = {.began = last_heard_};
  // What was taken for a slow clock may have been the feed running ahead.
  allowance_ = std::max(allowance_, own_ - wall_);
}

void TerminalClock::note_silence(Instant arrival) {
  const Duration gap = positive(arrival - last_heard_);
  last_heard_ += gap;
  if (gap <= kLongestListeningGap) sample_.listened += gap;
  if (gap < kSampleSpan) return;
  allowance_ += drift(gap);
  sample_ = {.began = arrival};
}

void TerminalClock::compare_with_air(Duration oldest) {
  const Duration lead = -skew();
  // Stamps from the future prove a slow clock or an outdated correction, or else that the feed is wrong.
  const Duration explained = synchronised() ? Duration::zero() : allowance_ + positive(wall_ - own_);
  if (lead > explained + oldest || -lead > oldest) return;
  // A lead on the scale of the correction means that the clock was set while the terminal was off. The whole
  // correction goes, or what a late link left of it would hide that link.
  const bool was_set = !agreed_ && lead > allowance_ + bound_ && 2 * lead > wall_ - own_;
  agreed_ = true;
  // A later estimate makes nothing look fresher, so it need not come gradually.
  const Duration slow =
      std::max(std::min(positive(lead), explained), was_set ? wall_ - own_ : Duration::zero());
  if (!was_set) borrowed_ += std::min(slow, positive(wall_ - own_));
  own_ += slow;
  allowance_ = positive(allowance_ - slow);
}

void TerminalClock::follow_drift(Duration lateness, Instant now, Duration oldest) {
  // Only a change that is slow enough can be drift. A sudden one is the link's, and is never forgiven.
  const Duration most = drift(now - sample_.began);
  allowance_ = lateness <= kJitter ? lateness : allowance_ + std::clamp(lateness - lateness_, -most, most);
  // A late line that seems to gain on the clock may mean a slow clock. One that is too late to answer from is
  // not forgiven, or it would be served in the end.
  const Duration forgivable = lateness + doubt() <= oldest ? drift(sample_.listened) : Duration::zero();
  const Duration forgiven = std::min(allowance_, forgivable);
  allowance_ -= forgiven;
  const Duration before = offset();
  shift(-forgiven);
  lateness_ = lateness + offset() - before;
  if (!synchronised() && -skew() <= oldest) own_ += std::min(positive(-skew()), drift(sample_.listened));
}

void TerminalClock::shift(Duration change) {
  if (!synchronised()) own_ += change;
  if (proved_) *proved_ += synchronised() ? std::min(change, Duration::zero()) : change;
}

Duration TerminalClock::age(FeedTime stamped, Instant now) const {
  return positive(feed_time(now) - stamped);
}

Duration TerminalClock::doubt() const {
  // The kernel's bound leaves out the servers' own error.
  if (error_) return std::max(*error_, std::min(bound_, kSynchronisedBound));
  return bound_;
}

void TerminalClock::remember(Remembered& remembered, Instant now, FeedTime wall) const {
  // The next start cannot tell whether a step that has not been followed was undone, so it must have the
  // later time of the two. A correction for a step forward would hide a late link from a clock that had been
  // mended.
  const Duration reading = offset_of(wall, now);
  remembered.clock_correction = own_ - (reading - wall_ >= kLeastStep ? wall_ : reading);
  remembered.drift_allowance = allowance_;
  // The next start finds an ignored step back in the correction, and must not take that for the feed's doing.
  remembered.borrowed = borrowed_ + positive(own_ - wall_) - positive(remembered.clock_correction);
  remembered.set_back = set_back_.value_or(SetBack::zero());
}

}  // namespace kestrel::core
