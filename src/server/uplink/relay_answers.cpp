#include "server/uplink/relay_answers.h"

#include <utility>

namespace kestrel::uplink {
namespace {

/// Over twice the longest round trip, so that packets on their way never pass for half of those sent.
constexpr Duration kComparedSpan = std::chrono::seconds(2);
/// While the loss lasts, whoever has the air finds it again well within this.
constexpr Duration kSuspectFor = std::chrono::seconds(15);
constexpr Duration kUntilNextTrial = std::chrono::minutes(1);
/// Between two packets of the slowest channel.
constexpr Duration kLongestLull = std::chrono::milliseconds(600);
constexpr Duration kSteadyAnswers = std::chrono::milliseconds(500);
constexpr int kMostUnansweredInProof = 3;

}  // namespace

void RelayAnswers::answered(const wire::RelayAnswer& answer, std::uint64_t repeated, std::uint64_t sent,
                            Instant now, bool keeps_losing) {
  ever_ = true;
  const bool has_restarted = answer.start != std::exchange(last_, answer).start;
  remember(std::exchange(further_, answer.further));
  if (silent() || has_restarted) compared_.reset();
  if (std::exchange(unanswered_, 0) > kMostUnansweredInProof || !steady_since_ || channels().empty())
    steady_since_ = now;
  const bool sends = std::exchange(last_sent_, sent) != sent;
  if (sends) last_sending_ = now;
  if (!sends && now - last_sending_ < kLongestLull) return;
  if (compared_ && sends) {
    if (now - compared_->time < kComparedSpan) return;
    const bool lost_too_much = keeps_losing || 2 * (repeated - compared_->repeated) < sent - compared_->sent;
    if (!was_lossy(now)) lossy_from_ = now + kUntilOthersSuspect;
    lossy_until_ = lost_too_much ? now + 3 * kComparedSpan / 2 : Instant();
    suspect_until_ = lost_too_much ? now + kSuspectFor : Instant();
    spurned_until_ = lost_too_much ? now + kUntilNextTrial : Instant();
    trusted_ = repeats_air_ = !lost_too_much;
  }
  repeats_air_ = repeats_air_ && sends;
  compared_ = {repeated, sent, now};
}

void RelayAnswers::carried_air(Instant now) {
  // The standbys have then heard of it by the time that the relay counts as silent.
  if (unanswered_ > kMostUnansweredInProof) suspect_until_ = now + kSuspectFor;
  if (silent()) trusted_ = repeats_air_ = false;
}

bool RelayAnswers::steady(Instant now) const {
  return now >= spurned_until_ && steady_since_ && unanswered_ <= kMostUnansweredInProof &&
         now - *steady_since_ >= kSteadyAnswers;
}

}  // namespace kestrel::uplink
