#include "terminal/reception/common_version.h"

namespace kestrel::core {

void CommonVersion::note_arrivals(std::span<Tuner* const> tuners, Instant now) {
  Version newest = 0;
  quickest_transit_ = Duration::max();
  for (const Tuner* tuner : tuners) {
    newest = std::max(newest, tuner->latest_sent());
    if (tuner->is_unbroken(now)) quickest_transit_ = std::min(quickest_transit_, tuner->transit());
  }
  if (arrivals_.empty() || newest > arrivals_.back().version) arrivals_.push_back({newest, now});
  while (arrivals_.size() > 1 && now - arrivals_[1].at > kMostLag) arrivals_.pop_front();
}

Duration CommonVersion::lag(Version version, Instant now) const {
  const auto later = std::ranges::upper_bound(arrivals_, version, {}, &Arrival::version);
  return later == arrivals_.end() ? Duration() : now - later->at;
}

bool CommonVersion::sets_pace(const Tuner& tuner, bool is_unread, Instant now) {
  // One that has been left behind must come a little nearer, so that it does not come and go.
  const auto allowed = [&](Duration most) { return near_.has(tuner.channel()) ? most : most / 5 * 4; };
  // While its beacons come in time, only a queue at the sender can make it trail.
  const Duration queue = tuner.lacks_beacon(now) ? std::max(tuner.backlog(), Duration()) : kMostLag;
  const Duration most_lag = std::min(allowed(kMostLag), allowed(kMostSkew) + queue);
  // Its gap may have closed since the quickest was noted.
  const Duration skew = tuner.transit() - std::min(quickest_transit_, tuner.transit());
  const bool is_near =
      tuner.is_unbroken(now) && lag(tuner.version(), now) <= most_lag && skew <= allowed(kMostSkew);
  is_near ? near_.add(tuner.channel()) : near_.remove(tuner.channel());
  const bool queues = is_near && lag(tuner.version(), now) > skew + kMostUnreadQueue;
  if (!is_near || tuner.version() >= ceiling_) excused_.remove(tuner.channel());
  if (!is_unread || !queues || tuner.held()) return is_near;
  excused_.add(tuner.channel());
  return false;
}

void CommonVersion::move_on(std::span<Tuner* const> tuners, bool is_crowded, ChannelSet unread, Instant now) {
  // A lone channel has no ceiling, and applies each report as it comes.
  if (tuners.size() == 1) return;
  note_arrivals(tuners, now);
  for (const Tuner* tuner : tuners) ceiling_ = std::max(ceiling_, tuner->version());
  for (;;) {
    Version next = kNever;
    bool waits = false;
    for (Tuner* tuner : tuners) {
      tuner->set_ceiling(ceiling_, now);
      next = std::min(next, tuner->held().value_or(kNever));
      waits = (sets_pace(*tuner, unread.has(tuner->channel()), now) && !tuner->held()) || waits;
    }
    if (next == kNever || (waits && !is_crowded)) return;
    ceiling_ = next;
  }
}

}  // namespace kestrel::core
