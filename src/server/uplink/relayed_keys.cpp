#include "server/uplink/relayed_keys.h"

#include <algorithm>
#include <utility>

#include "base/record/limits.h"
#include "server/seats/key_tally.h"

namespace kestrel::uplink {

void RelayedKeys::sent_under(std::uint16_t key, Instant time) {
  if (std::exchange(key_, key) != key) {
    changed_ = time;
    unreadable_after_ = unreadable_after_.value_or(time - Duration(1));
  }
  if (unreadable_after_ && has_lost_) spoilt_until_ = time;
}

void RelayedKeys::named(ChannelIndex carrier, Instant time) {
  if (const auto loss = losses_.find(carrier); loss != losses_.end() && loss->second.time < time)
    losses_.erase(loss);
  // With no loss in sight, half of the on-air deadline is left to terminals, so that a takeover seldom waits.
  if (losses_.empty() && !flows_since_) flows_since_ = has_lost_ ? time : time - kOnAirDeadline / 2;
}

void RelayedKeys::lost(ChannelIndex carrier, Instant time, bool others_passed) {
  losses_[carrier] = {time, others_passed};
  has_lost_ = true;
  flows_since_.reset();
}

void RelayedKeys::review(Instant sure, Duration turn) {
  // The settings have done away with such a carrier.
  std::erase_if(losses_,
                [&](const auto& each) { return sure - each.second.time > seats::kLongestWithoutSeal; });
  if (!flows_since_ || sure < *flows_since_ + turn) return;
  has_lost_ = false;
  if (sure >= changed_) unreadable_after_.reset();
}

bool RelayedKeys::are_dropped() const {
  return std::ranges::any_of(losses_, [](const auto& each) { return each.second.is_filtered; });
}

}  // namespace kestrel::uplink
