#include "server/uplink/destination_health.h"

#include <algorithm>
#include <array>
#include <utility>

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

/// By Error. Each is a little longer than the time between two such errors of a lasting failure.
constexpr std::array<Duration, 3> kErrorCurrentFor{5 * kProbeInterval, 1500ms, 3500ms};
constexpr Duration kLastingFailure = 250ms;
constexpr unsigned kMostProofDoublings = 7;
/// Air that has passed for this long clears a destination's record.
constexpr Duration kFailureForgotten = 60s;

}  // namespace

void DestinationHealth::failed(Error error, Instant now) {
  const Duration span = kErrorCurrentFor.at(static_cast<std::size_t>(error));
  if (!loses(now)) {
    first_error_ = now;
    lasting_ = counted_ = false;
  } else if (now + span < *last_error_ + current_for_) {
    return;
  }
  error_ = error;
  last_error_ = now;
  current_for_ = span;
  lasting_ = lasting_ || error == Error::kUnresolved || now - first_error_ >= kLastingFailure;
  doubted_until_ = now + span * (1U << std::clamp(failures_on_air_, 1U, kMostProofDoublings));
}

void DestinationHealth::accepted() {
  if (error_ == Error::kRefused) last_error_.reset();
}

void DestinationHealth::carried_air(Instant now) {
  if (failing(now) && !std::exchange(counted_, true)) ++failures_on_air_;
  if (now - doubted_until_ > kFailureForgotten) failures_on_air_ = 0;
}

bool DestinationHealth::proven(Instant now) const {
  return probe_left_ && now - *probe_left_ <= 3 * kProbeInterval && now > doubted_until_;
}

}  // namespace kestrel::uplink
