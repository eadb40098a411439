#include "terminal/reads/trail_uses.h"

namespace kestrel::core {
namespace {

/// The order of the keys does not matter.
std::size_t trail_that_begins_with(const Query& query) {
  std::size_t name = std::hash<std::optional<std::string>>()(query.prefix);
  for (const std::string& key : query.keys) name += std::hash<std::string>()(key);
  return name;
}

}  // namespace

std::size_t TrailUses::add_watch(const Query& query) {
  const std::size_t trail = trail_that_begins_with(query);
  ++uses_[trail].watches;
  return trail;
}

std::optional<TrailStep> TrailUses::begin(const Query& query) {
  const auto [next, is_first] = next_steps_.try_emplace(query.pin.value());
  if (is_first) {
    next->second.trail = trail_that_begins_with(query);
    const auto use = uses_.find(next->second.trail);
    if (use != uses_.end() && use->second.unfinished > 0) {
      --use->second.unfinished;
      use->second.retried = true;
    }
  }
  ++next->second.number.first;
  return query.piece ? std::nullopt : std::optional(next->second);
}

void TrailUses::end(TrailStep step, bool answered) {
  if (const auto use = uses_.find(step.trail); use != uses_.end() && !answered) ++use->second.unfinished;
}

void TrailUses::maintain(const Pins& pins, Instant now, Duration patience) {
  std::erase_if(next_steps_, [&](const auto& next) { return !pins.has(next.first); });
  for (const auto& [pin, next] : next_steps_) {
    if (const auto use = uses_.find(next.trail); use != uses_.end()) use->second.last_used = now;
  }
  for (auto at = uses_.begin(); at != uses_.end();) {
    Use& use = at->second;
    const bool by_snapshots = now - use.last_used <= (use.unfinished > 0 ? patience : Duration());
    if (!by_snapshots) std::tie(use.retried, use.unfinished) = std::pair(false, 0);
    at = by_snapshots || use.watches > 0 ? std::next(at) : uses_.erase(at);
  }
}

std::optional<std::size_t> TrailUses::trail_of(PinId pin) const {
  const auto next = next_steps_.find(pin);
  return next != next_steps_.end() ? std::optional(next->second.trail) : std::nullopt;
}

}  // namespace kestrel::core
