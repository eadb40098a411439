#include "terminal/core/pins.h"

#include <algorithm>

namespace kestrel::core {
namespace {

constexpr const char* kMissed =
    "the terminal was not listening at the time that the snapshot names, or it has passed";

}  // namespace

PinId Pins::add(std::optional<FeedTime> named_time) {
  pins_[++last_id_] = {.named_time = named_time,
                       .aborted = named_time && *named_time <= unseen_until_ ? kMissed : ""};
  return last_id_;
}

const Pin* Pins::find(PinId id) const {
  const auto found = pins_.find(id);
  return found == pins_.end() ? nullptr : &found->second;
}

void Pins::pass_mark(const Commit& mark, const std::function<bool(PinId)>& ready) {
  unseen_until_ = mark.time;
  for (auto& [id, pin] : pins_) {
    if (pin.mark || !pin.aborted.empty()) continue;
    if (pin.named_time ? mark.time >= *pin.named_time : ready(id)) pin.mark = mark;
  }
}

void Pins::resume(FeedTime time) {
  // A later mark would give this terminal other numbers than the rest, which defeats naming a time.
  unseen_until_ = time - Duration(1);
  for (auto& [id, pin] : pins_) {
    if (!pin.mark && pin.named_time && *pin.named_time <= unseen_until_) pin.aborted = kMissed;
  }
}

void Pins::hear(const wire::BeaconFrame& beacon) {
  for (auto& [id, pin] : pins_) {
    if (!pin.mark || !pin.aborted.empty() || beacon.version < pin.mark->version) continue;
    if (std::ranges::find(beacon.marks, pin.mark->version, &wire::Mark::version) == beacon.marks.end()) {
      pin.aborted = "the snapshot's old versions have left the air";
    }
  }
}

void Pins::abort_marked(const std::string& reason) {
  for (auto& [id, pin] : pins_) {
    if (pin.mark && pin.aborted.empty()) pin.aborted = reason;
  }
}

}  // namespace kestrel::core
