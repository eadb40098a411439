#include "terminal/reads/trails.h"

namespace kestrel::core {

/// The order of the keys does not matter. Two trails that share a name only serve each other badly.
std::size_t Trails::name_of(const Query& query) {
  std::size_t name = std::hash<std::optional<std::string>>()(query.prefix);
  for (const std::string& key : query.keys) name += std::hash<std::string>()(key);
  return name;
}

std::optional<Trails::Step> Trails::begin(const Query& query) {
  const auto [next, is_first] = next_steps_.try_emplace(query.pin.value());
  if (is_first) next->second.trail = name_of(query);
  const Step step{next->second.trail, next->second.number++};
  return step.number < kMostSteps && !query.prefix ? std::optional(step) : std::nullopt;
}

bool Trails::is_standing(Step step) const {
  const auto trail = trails_.find(step.trail);
  return trail != trails_.end() && (trail->second.watches > 0 || trail->second.steps[step.number] != nullptr);
}

bool Trails::keep(Step step, const Query& query, LocalCache& cache) {
  std::unique_ptr<CurrentRead>& kept = trails_[step.trail].steps[step.number];
  if (kept && kept->query().keys == query.keys && kept->query().fields == query.fields)
    return kept->work(cache);
  if (keys_ - (kept ? kept->query().keys.size() : 0) + query.keys.size() > most_keys_) return false;
  // The records that the two share stay in hand.
  auto before =
      std::exchange(kept, std::make_unique<CurrentRead>(Query{.keys = query.keys, .fields = query.fields}));
  keys_ += query.keys.size();
  const bool more = kept->work(cache);
  let_go(before, &cache);
  return more;
}

void Trails::end(Step step, bool answered) {
  if (const auto trail = trails_.find(step.trail); trail != trails_.end())
    trail->second.unfinished = !answered;
}

void Trails::let_go(std::unique_ptr<CurrentRead>& step, LocalCache* cache) {
  if (!step) return;
  keys_ -= step->query().keys.size();
  std::exchange(step, nullptr)->detach(cache);
}

void Trails::maintain(LocalCache& cache, const Pins& pins, Instant now, Duration patience) {
  std::erase_if(next_steps_, [&](const auto& next) { return !pins.has(next.first); });
  for (const auto& [pin, next] : next_steps_) {
    if (const auto trail = trails_.find(next.trail); trail != trails_.end()) trail->second.last_used = now;
  }
  for (auto at = trails_.begin(); at != trails_.end();) {
    Trail& trail = at->second;
    const bool stays =
        trail.watches > 0 || now - trail.last_used <= (trail.unfinished ? patience : Duration());
    for (std::unique_ptr<CurrentRead>& step : trail.steps) {
      if (!stays) let_go(step, &cache);
      if (step) step->work(cache);
    }
    at = stays ? std::next(at) : trails_.erase(at);
  }
}

void Trails::clear(LocalCache* cache) {
  for (auto& [name, trail] : trails_) {
    for (std::unique_ptr<CurrentRead>& step : trail.steps) let_go(step, cache);
  }
}

std::size_t Trails::memory_bytes() const { return keys_ * (sizeof(void*) + sizeof(std::string)); }

}  // namespace kestrel::core
