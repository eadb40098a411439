// Pinned snapshots: which mark each has, and whether it can still be read.
#pragma once

#include <functional>
#include <map>

#include "base/record/commit.h"
#include "format/wire/frames.h"
#include "terminal/core/terminal_types.h"

namespace kestrel::core {

struct Pin {
  std::optional<FeedTime> named_time;
  std::optional<Commit> mark;
  std::string aborted;  ///< The reason, once it has.
};

class Pins {
 public:
  PinId add(std::optional<FeedTime> named_time);
  void remove(PinId id) { pins_.erase(id); }
  /// Null if there is no such pin.
  [[nodiscard]] const Pin* find(PinId id) const;

  /// Call with each mark that is applied. `ready` says whether a pin without a time should take it.
  void pass_mark(const Commit& mark, const std::function<bool(PinId)>& ready);
  /// Call with the first commit after versions were skipped, among which there may have been marks.
  void resume(FeedTime time);
  /// Aborts the pins whose marks have left the air.
  void hear(const wire::BeaconFrame& beacon);
  void abort_marked(const std::string& reason);

 private:
  std::map<PinId, Pin> pins_;
  PinId last_id_ = 0;
  FeedTime unseen_until_;  ///< No mark up to this time can be pinned any more.
};

}  // namespace kestrel::core
