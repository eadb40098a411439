// Has a channel track the keys that a split is moving into it, while reads still hold them in the old one.
// Both channels carry them until all have aired, so those reads find their records in hand at the switch.
#pragma once

#include "terminal/cache/tracked_records.h"

namespace kestrel::core {

class ArrivingKeys {
 public:
  /// Holds these keys of other channels, with the groups that are wanted there, and no others.
  void hold(std::span<const TrackedKeys::Entry* const> moving, TrackedRecords& tracked) {
    std::vector<TrackedKeys::Entry*> held;
    for (const TrackedKeys::Entry* entry : moving) {
      held.push_back(&tracked.keys().hold(entry->first, entry->second.wanted));
      if (!held.back()->second.has(entry->second.wanted)) tracked.retry();
    }
    for (TrackedKeys::Entry* entry : std::exchange(held_, std::move(held))) tracked.keys().release(*entry);
  }
  [[nodiscard]] std::size_t size() const { return held_.size(); }

 private:
  std::vector<TrackedKeys::Entry*> held_;
};

}  // namespace kestrel::core
