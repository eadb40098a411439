#include "terminal/http/held_snapshots.h"

#include "base/http/http_message.h"
#include "base/os/clock.h"
#include "base/record/limits.h"
#include "terminal/http/token_file.h"
#include "terminal/runtime/inners.h"

namespace kestrel::http {

std::string HeldSnapshots::hold(Terminal& terminal, std::optional<Timestamp> at, const std::string& owner) {
  const Duration ahead = at ? std::max(*at - os::wall_now(), Duration{}) : Duration{};
  if (ahead > std::chrono::days(1)) throw InputError("a snapshot's at_ns may be at most a day ahead");
  const Instant now = os::local_now();
  const std::lock_guard lock(mutex_);
  std::erase_if(held_, [&](const auto& entry) { return entry.second.until < now; });
  const std::size_t own =
      std::ranges::count_if(held_, [&](const auto& entry) { return entry.first.first == owner; });
  if (held_.size() >= kMaxSnapshots || (!owner.empty() && own >= kMaxSnapshotsOfToken))
    throw HttpRefusal(429, "too many snapshots are held already. DELETE each when you are done with it");
  const Snapshot snapshot(
      Terminal::Inner::of(terminal).pin_for_caller({.time = at, .with_first_answer = !at}));
  std::string id = new_token_secret();
  // Its first answer may take about as long as its version then lasts.
  held_.emplace(std::pair(owner, id), Held{snapshot, now + ahead + 2 * kMaxSnapshotAge});
  return id;
}

Snapshot HeldSnapshots::find(const std::string& id, const std::string& owner) {
  const std::lock_guard lock(mutex_);
  const auto found = held_.find({owner, id});
  if (found == held_.end()) throw Aborted("there is no such snapshot, or no longer", AbortCause::kTimeMissed);
  return found->second.snapshot;
}

void HeldSnapshots::release(const std::string& id, const std::string& owner) {
  const std::lock_guard lock(mutex_);
  held_.erase({owner, id});
}

}  // namespace kestrel::http
