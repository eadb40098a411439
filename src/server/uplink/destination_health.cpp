#include "server/uplink/destination_health.h"

#include <algorithm>
#include <array>
#include <utility>

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRest = 2500ms;
constexpr Duration kUntilArpGivesUp = 3500ms;
/// By Error. Each is a little longer than the time between two such errors of a lasting failure.
constexpr std::array<Duration, 3> kErrorCurrentFor{5 * kProbeInterval, 1500ms, kRest + kUntilArpGivesUp};
constexpr Duration kBetweenBounces = 1s;
/// A destination fails if more than one datagram in kChokedShare is refused over this span.
constexpr Duration kTallySpan = 1s;
constexpr std::uint64_t kChokedShare = 4;
/// The air reaches a witness, and its word comes back, within this.
constexpr Duration kUntilWitnessed = 2s;
/// A handover follows its proof this soon.
constexpr Duration kHandoverTime = 2s;
/// Long enough to fill a slow interface's queue.
constexpr Duration kTrialLength = 15s;

}  // namespace

void DestinationHealth::failed(Error error, Instant now, std::int64_t rivals) {
  const Duration span = std::max<Duration>(kErrorCurrentFor.at(static_cast<std::size_t>(error)),
                                           rivals > 0 ? (rivals + 1) * kBetweenBounces + 500ms : 0s);
  if (!has_error(now)) {
    first_error_ = now;
    lasting_ = false;
  } else if (now + span < *last_error_ + current_for_) {
    return;
  }
  error_ = error;
  last_error_ = now;
  current_for_ = span;
  lasting_ = lasting_ || error == Error::kUnreachable || now - first_error_ >= kLastingFailure;
  doubted_until_ = now + 2 * span;
  if (error == Error::kUnreachable && !answers_.expected()) rest(now);
}

void DestinationHealth::rest(Instant now) { rests_until_ = now + kRest; }

void DestinationHealth::moved() {
  last_error_.reset();
  rests_until_ = {};
}

void DestinationHealth::accepted() {
  if (error_ == Error::kRefused) last_error_.reset();
}

void DestinationHealth::await_turn(Instant now) {
  doubted_until_ = std::max(doubted_until_, now + 2 * kBetweenBounces + 2 * kProbeInterval);
}

void DestinationHealth::await_routers(Instant now) {
  doubted_until_ = std::max(doubted_until_, now + kUntilArpGivesUp);
}

void DestinationHealth::review(const failover::Reach& all, Instant now) {
  answers_.review();
  if (witnesses_) witnesses_->review(all);
  unwitnessed_since_ =
      witnessed_channels().empty() ? std::optional(unwitnessed_since_.value_or(now)) : std::nullopt;
}

ChannelSet DestinationHealth::witnessed_channels() const {
  if (!witnesses_) return ChannelSet::every();
  const bool has_no_other_evidence = needs_evidence_ && !answers_.ever();
  const ChannelSet read = witnesses_->lately_read();
  return (has_no_other_evidence || read.empty() ? read : ChannelSet::every()) - witnesses_->doubted();
}

void DestinationHealth::answered(const wire::RelayAnswer& answer, Instant now, std::uint64_t named_bytes,
                                 bool keeps_losing) {
  rests_until_ = {};
  answers_.answered(answer, named_bytes, air_taken_, now, keeps_losing);
  if (error_ != Error::kRefused) last_error_.reset();
  if (!has_error(now)) doubted_until_ = {};
}

void DestinationHealth::probe_left(Instant now) {
  if (now > doubted_until_) probe_passed_ = now;
}

void DestinationHealth::carried_air(std::uint64_t taken, std::uint64_t refused, Instant now) {
  if (now - std::exchange(last_air_, now) > kUntilWitnessed) first_air_ = now;
  answers_.carried_air(now);
  tally(taken, refused, now);
  if (const auto passed = std::exchange(probe_passed_, std::nullopt); passed && now - *passed < kHandoverTime)
    trial_began_ = now;
  if (!trial_began_) return;
  if (now - *trial_began_ > kTrialLength) {
    probation_ = {};
  } else if (failing(now)) {
    probation_.failed(now);
  } else {
    return;
  }
  trial_began_.reset();
}

void DestinationHealth::tally(std::uint64_t taken, std::uint64_t refused, Instant now) {
  if (has_lasted(now) || now - tally_.began > 2 * kTallySpan) {
    tally_ = {now};
    return;
  }
  tally_.taken += taken;
  tally_.refused += refused;
  if (now - tally_.began < kTallySpan) return;
  if (kChokedShare * tally_.refused > tally_.taken + tally_.refused) choked_until_ = now + 3 * kTallySpan / 2;
  tally_ = {now};
}

bool DestinationHealth::proven(Instant now) const {
  return probe_passed_ && now - *probe_passed_ <= 3 * kProbeInterval && now > doubted_until_ &&
         !probation_.lasts(now) && (!answers_.expected() || answers_.steady(now));
}

bool DestinationHealth::awaits_count(Instant now) const {
  return answers_.suspect(now) && now - last_air_ <= 3 * kProbeInterval;
}

bool DestinationHealth::goes_unwitnessed(Instant now) const {
  return unwitnessed_since_ && now - *unwitnessed_since_ >= kUntilOthersSuspect &&
         last_air_ - first_air_ >= kUntilWitnessed && now - last_air_ < kTrialLength;
}

}  // namespace kestrel::uplink
