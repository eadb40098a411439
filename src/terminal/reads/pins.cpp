#include "terminal/reads/pins.h"

#include <algorithm>

namespace kestrel::core {
namespace {

Pending missed() {
  return abort_for(AbortCause::kTimeMissed,
                   "the terminal was not listening at the time that the snapshot names, or it has passed");
}

}  // namespace

PinId Pins::add(PinStart start, const ReportRing* ring, Version floor) {
  Pin& pin = pins_[++last_id_] = {start};
  if (!start.time || *start.time > latest_) return last_id_;
  if (ring != nullptr) {
    const auto first = std::ranges::lower_bound(ring->entries(), *start.time, {}, &ReportRing::Entry::time);
    if (first != ring->entries().begin() && first != ring->entries().end() && first->record.version >= floor)
      pin.version = ring->heading(*first);
  }
  if (!pin.version) pin.aborted = missed();
  return last_id_;
}

Pin* Pins::find(PinId id) {
  const auto found = pins_.find(id);
  return found == pins_.end() ? nullptr : &found->second;
}

void Pins::committed(const Commit& commit, bool after_skip) {
  latest_ = std::max(latest_, commit.time);
  for (auto& [id, pin] : pins_) {
    if (pin.version || pin.aborted || !pin.start.time || commit.time < *pin.start.time) continue;
    // A later version would give this terminal other numbers than the rest, which defeats naming a time.
    if (after_skip && commit.time != *pin.start.time) {
      pin.aborted = missed();
    } else {
      pin.version = commit;
    }
  }
}

void Pins::abort_if(const std::function<bool(const Commit&)>& test, AbortCause cause, const char* reason) {
  for (auto& [id, pin] : pins_) {
    if (pin.version && !pin.aborted && test(*pin.version)) pin.aborted = abort_for(cause, reason);
  }
}

bool Pins::any_at(Version version) const {
  return std::ranges::any_of(
      pins_, [&](const auto& pin) { return pin.second.version && pin.second.version->version == version; });
}

std::vector<Version> Pins::versions(Version head, FeedTime latest) const {
  std::vector<Version> versions;
  for (const auto& [id, pin] : pins_) {
    if (pin.aborted) continue;
    if (pin.version) versions.push_back(pin.version->version);
    if (!pin.version && pin.start.time && *pin.start.time <= latest) versions.push_back(head);
  }
  return versions;
}

}  // namespace kestrel::core
