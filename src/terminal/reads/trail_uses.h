// Says which trail each read of a snapshot belongs to, and which trails are still in use. It goes by whole
// queries, so a trail is the same in every channel that its steps read.
#pragma once

#include "terminal/reads/pins.h"

namespace kestrel::core {

/// One of a trail's reads.
struct TrailStep {
  /// The read's place in its snapshot, and which of a prefix's runs is meant.
  using Number = std::pair<std::size_t, std::size_t>;

  std::size_t trail = 0;
  Number number;
};

class TrailUses {
 public:
  struct Use {
    std::size_t watches = 0;
    std::size_t unfinished = 0;  ///< The reads that went unanswered, and have not been tried again.
    bool retried = false;        ///< A snapshot has begun after one of those, and the trail is still in use.
    Instant last_used;
  };

  /// Call as a watch opens. Returns the trail that begins with its keys.
  std::size_t add_watch(const Query& query);
  void remove_watch(std::size_t trail) { --uses_.at(trail).watches; }
  /// Call as a pinned read opens. Gives nothing for one that no trail would keep.
  std::optional<TrailStep> begin(const Query& query);
  /// Call as a channel begins to keep a step's records.
  void kept(TrailStep step) { uses_.try_emplace(step.trail); }
  /// Call as the read closes.
  void end(TrailStep step, bool answered);
  /// Forgets the trails that no watch or pin uses. One with a read that went unanswered stays for `patience`.
  void maintain(const Pins& pins, Instant now, Duration patience);

  [[nodiscard]] bool has(std::size_t trail) const { return uses_.contains(trail); }
  [[nodiscard]] Use of(std::size_t trail) const { return has(trail) ? uses_.at(trail) : Use(); }
  [[nodiscard]] std::optional<std::size_t> trail_of(PinId pin) const;

 private:
  std::map<std::size_t, Use> uses_;
  std::map<PinId, TrailStep> next_steps_;
};

}  // namespace kestrel::core
