#include "server/uplink/relay_answers.h"

#include <utility>

namespace kestrel::uplink {
namespace {

/// Over twice the longest round trip, so that packets on their way never pass for half of those sent.
constexpr Duration kComparedSpan = std::chrono::seconds(2);
constexpr Duration kSteadyAnswers = std::chrono::milliseconds(500);
constexpr int kMostUnansweredInProof = 3;

}  // namespace

void RelayAnswers::answered(std::uint64_t repeated, std::uint64_t sent, Instant now) {
  ever_ = expected_ = true;
  if (std::exchange(unanswered_, 0) > kMostUnansweredInProof || !steady_since_) steady_since_ = now;
  const bool sends = std::exchange(last_sent_, sent) != sent;
  if (compared_ && sends && repeated >= compared_->repeated && compared_->time >= *steady_since_) {
    if (now - compared_->time < kComparedSpan) return;
    const bool lost_most = 2 * (repeated - compared_->repeated) < sent - compared_->sent;
    lossy_until_ = lost_most ? now + 3 * kComparedSpan / 2 : Instant();
  }
  compared_ = {repeated, sent, now};
}

bool RelayAnswers::steady(Instant now) const {
  return steady_since_ && unanswered_ <= kMostUnansweredInProof && now - *steady_since_ >= kSteadyAnswers;
}

}  // namespace kestrel::uplink
