#include "terminal/reads/trails.h"

#include <unordered_set>

namespace kestrel::core {
namespace {

/// How many ways of going on from one beginning are kept apart.
constexpr std::size_t kMostBranches = 8;

/// Whether a query by key is another with a few keys changed, as when links have moved.
bool is_much_like(const Query& query, const Query& earlier) {
  if (query.prefix || query.fields != earlier.fields) return false;
  const std::unordered_set<std::string_view> keys(earlier.keys.begin(), earlier.keys.end());
  const std::size_t shared =
      std::ranges::count_if(query.keys, [&](const std::string& key) { return keys.contains(key); });
  return 2 * shared > std::max(query.keys.size(), earlier.keys.size());
}

/// A read takes about as much as one more key.
std::size_t keys_of(const Query& query) { return (query.prefix ? query.limit : query.keys.size()) + 1; }

}  // namespace

bool Trails::is_standing(TrailStep step) const {
  const TrailUses::Use use = uses_.of(step.trail);
  const auto trail = trails_.find(step.trail);
  return use.watches > 0 || use.retried ||
         (trail != trails_.end() && trail->second.steps.contains(step.number));
}

Trails::Steps::iterator Trails::replaced_by(const Query& query, TrailStep::Number number, Steps& steps) {
  const auto [first, end] = steps.equal_range(number);
  auto kept = std::find_if(first, end, [&](const auto& step) { return step.second.read->query() == query; });
  if (kept == end)
    kept = std::find_if(first, end,
                        [&](const auto& step) { return is_much_like(query, step.second.read->query()); });
  if (kept != end) return kept;
  if (steps.count(number) < kMostBranches) return steps.end();
  return std::ranges::min_element(first, end, {}, [](const auto& step) { return step.second.asked; });
}

bool Trails::keep(TrailStep step, const Query& query, Room room, LocalCache& cache) {
  Trail& trail = trails_[step.trail];
  if (trail.began == 0) trail = {.name = step.trail, .began = ++asked_};
  uses_.kept(step);
  Query unpinned = query;
  unpinned.pin.reset();
  auto kept = replaced_by(unpinned, step.number, trail.steps);
  if (kept != trail.steps.end() && kept->second.read->query() == unpinned) {
    kept->second.asked = ++asked_;
    kept->second.repeated |= kept->second.pin != query.pin;
    return kept->second.read->work(cache);
  }

  std::size_t keys = keys_of(query);
  for (const auto& [name, other] : trails_) keys += rank(other) <= rank(trail) ? other.keys : 0;
  // With no room for another branch, it takes the place of the oldest.
  if (kept == trail.steps.end() && keys > most_keys(trail, room) && trail.steps.contains(step.number))
    kept = trail.steps.lower_bound(step.number);
  if (kept != trail.steps.end()) keys -= keys_of(kept->second.read->query());
  if (keys > most_keys(trail, room)) return false;
  // The records that the two share stay in hand.
  Kept before = kept != trail.steps.end() ? std::move(trail.steps.extract(kept).mapped()) : Kept();
  const bool is_like = before.read && is_much_like(unpinned, before.read->query());
  kept = trail.steps.emplace(step.number, Kept{std::make_unique<CurrentRead>(std::move(unpinned)), ++asked_,
                                               query.pin.value(), is_like, is_like && before.gathered});
  trail.keys += keys_of(query);
  keys_ += keys_of(query);
  const bool more = kept->second.read->work(cache);
  if (before.read) let_go(trail, std::move(before.read), &cache);
  fit(room, cache);
  return more;
}

bool Trails::is_gathering(PinId pin, LocalCache& cache) {
  const std::optional<std::size_t> name = uses_.trail_of(pin);
  const auto trail = name ? trails_.find(*name) : trails_.end();
  if (trail == trails_.end()) return false;
  bool gathering = false;
  for (auto& [number, kept] : trail->second.steps) {
    kept.gathered = kept.gathered || kept.read->in_hand(cache);
    gathering |= kept.repeated && !kept.gathered;
  }
  return gathering;
}

void Trails::let_go(Trail& trail, std::unique_ptr<CurrentRead> step, LocalCache* cache) {
  trail.keys -= keys_of(step->query());
  keys_ -= keys_of(step->query());
  step->detach(cache);
}

void Trails::let_go(Trail& trail, LocalCache* cache) {
  for (auto& [number, step] : std::exchange(trail.steps, {})) let_go(trail, std::move(step.read), cache);
}

void Trails::maintain(LocalCache& cache) {
  for (auto at = trails_.begin(); at != trails_.end();) {
    Trail& trail = at->second;
    const bool stays = uses_.has(trail.name);
    if (!stays) let_go(trail, &cache);
    // Redoing a scan is dear, so that waits until a try has failed.
    for (auto& [number, step] : trail.steps) {
      if (!step.read->query().prefix || is_retried(trail)) step.read->work(cache);
    }
    at = stays ? std::next(at) : trails_.erase(at);
  }
}

void Trails::fit(Room room, LocalCache& cache) {
  if (keys_ <= room.usual) return;
  std::vector<Trail*> ranked;
  for (auto& [name, trail] : trails_) {
    if (trail.keys > 0) ranked.push_back(&trail);
  }
  std::ranges::sort(ranked, {}, [this](const Trail* trail) { return rank(*trail); });
  for (std::size_t keys = 0; Trail * trail : ranked) {
    if (keys + trail->keys > most_keys(*trail, room)) let_go(*trail, &cache);
    keys += trail->keys;
  }
}

bool Trails::give_up_step(Use use, LocalCache& cache) {
  Trail* last = nullptr;
  for (auto& [name, trail] : trails_) {
    if (trail.steps.empty() || is_retried(trail) != (use == Use::kRetry)) continue;
    if (last == nullptr || rank(trail) > rank(*last)) last = &trail;
  }
  if (last == nullptr) return false;
  const auto oldest =
      std::ranges::min_element(last->steps, {}, [](const auto& step) { return step.second.asked; });
  let_go(*last, std::move(last->steps.extract(oldest).mapped().read), &cache);
  return true;
}

void Trails::clear(LocalCache* cache) {
  for (auto& [name, trail] : trails_) let_go(trail, cache);
}

std::vector<ScanNeeds> Trails::scan_needs() const {
  std::vector<ScanNeeds> needs;
  for (const auto& [name, trail] : trails_) {
    if (!is_retried(trail)) continue;
    for (const auto& [number, step] : trail.steps) {
      if (step.read->query().prefix) needs.push_back(step.read->scan_needs());
    }
  }
  return needs;
}

std::size_t Trails::memory_bytes() const { return keys_ * (sizeof(void*) + sizeof(std::string)); }

}  // namespace kestrel::core
