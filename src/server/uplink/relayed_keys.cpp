#include "server/uplink/relayed_keys.h"

#include <algorithm>
#include <utility>

#include "base/record/limits.h"
#include "server/seats/key_tally.h"

namespace kestrel::uplink {

void RelayedKeys::sent_under(std::uint16_t key, Instant time) {
  if (std::exchange(key_, key) == key) return;
  changed_ = time;
  unreadable_after_ = unreadable_after_.value_or(time - Duration(1));
}

void RelayedKeys::start_afresh() {
  key_.reset();
  std::erase_if(carriers_, [](const auto& each) {
    return each.second.flows_since && each.second.air.sure_until() == Instant::max();
  });
}

void RelayedKeys::add(Stretches stretches, const DoubtedAir::Answered& link, std::vector<Bytes>& repeated) {
  for (const auto& [channel, stretch] : stretches) {
    // With no loss in sight, half of the on-air deadline is left to terminals, so that a takeover seldom
    // waits.
    const Carrier unbroken{.flows_since = link.until - kOnAirDeadline / 2};
    carriers_.try_emplace(channel, unbroken).first->second.last_sent = link.until;
  }
  for (auto& [channel, carrier] : carriers_) {
    DoubtedAir::Stretch& stretch = stretches[channel];
    const bool any_came = stretch.seals.came() > 0;
    const Instant lost_before = carrier.air.lost_until();
    carrier.air.add(std::move(stretch), link, repeated);
    if (link.is_lost || carrier.air.lost_until() > lost_before) {
      carrier.flows_since.reset();
    } else if (any_came && !carrier.flows_since) {
      carrier.flows_since = link.until;
    }
  }
  // The settings have done away with such a carrier.
  std::erase_if(carriers_, [&](const auto& each) {
    return link.until - each.second.last_sent > seats::kLongestWithoutSeal;
  });
  const auto is_whole = [&](const auto& each) { return has_had_turn(each.second, link.until); };
  if (!carriers_.empty() && std::ranges::all_of(carriers_, is_whole)) unreadable_after_.reset();
}

bool RelayedKeys::has_had_turn(const Carrier& carrier, Instant now) const {
  const Instant sure = std::min(now, carrier.air.sure_until());
  return carrier.flows_since && sure >= changed_ && sure >= *carrier.flows_since + turn_;
}

void RelayedKeys::lose_all() {
  for (auto& [channel, carrier] : carriers_) {
    carrier.air.lose_all();
    carrier.flows_since.reset();
  }
}

Instant RelayedKeys::sure_until() const {
  Instant until = Instant::max();
  for (const auto& [channel, carrier] : carriers_) until = std::min(until, carrier.air.sure_until());
  return until;
}

Instant RelayedKeys::lost_until() const {
  Instant until;
  for (const auto& [channel, carrier] : carriers_) until = std::max(until, carrier.air.lost_until());
  return until;
}

bool RelayedKeys::are_dropped() const {
  return std::ranges::any_of(carriers_, [](const auto& each) { return each.second.air.is_dropped(); });
}

}  // namespace kestrel::uplink
