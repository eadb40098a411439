// Keeps tracking the records that a snapshot's steps read, for the next snapshot that begins with the same
// keys.
//
// Such a trail serves a standing portfolio that follows keys, for as long as a watch has its first keys. It
// also lets the tries of a snapshot add up: where old values do not air, only a try that has every record in
// hand can finish.
#pragma once

#include "terminal/reads/current_read.h"
#include "terminal/reads/trail_uses.h"

namespace kestrel::core {

/// One channel's parts of the trails.
class Trails {
 public:
  /// How many keys all trails together may track.
  struct Room {
    std::size_t usual = 0;
    std::size_t for_retries = 0;  ///< A snapshot that has aborted may never finish without its trail.
  };

  enum class Use : std::uint8_t { kStanding, kRetry };

  /// `uses` must outlive it.
  explicit Trails(TrailUses& uses) : uses_(uses) {}

  /// Whether the step is likely to be read again, even if it has all that it needs now.
  [[nodiscard]] bool is_standing(TrailStep step) const;
  /// Has a step track a query's records from now on, if there is room. Does a little of that work, and
  /// returns whether more is left.
  bool keep(TrailStep step, const Query& query, Room room, LocalCache& cache);
  /// Whether another try of this snapshot would only abort too: two have asked for the same step, and its
  /// records have yet to be all in hand.
  [[nodiscard]] bool is_gathering(PinId pin, LocalCache& cache);

  /// Does a little work for each step, and lets go the trails that are no longer in use.
  void maintain(LocalCache& cache);
  /// Lets go the records of the trails for which there is no room. Those of retries go last, and the oldest
  /// last among them, so that one snapshot after another can finish.
  void fit(Room room, LocalCache& cache);
  /// Lets one step's records go, of the trail with that use which has the last claim to room. It is the step
  /// that was asked for longest ago. Returns whether there was one.
  bool give_up_step(Use use, LocalCache& cache);
  /// Lets all their records go. The cache is null if it is being replaced.
  void clear(LocalCache* cache);
  /// The pages of keys that the scans of retries have read or are waiting for.
  [[nodiscard]] std::vector<ScanNeeds> scan_needs() const;
  [[nodiscard]] std::size_t keys() const { return keys_; }
  /// What they hold besides their tracked records.
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Kept {
    std::unique_ptr<CurrentRead> read;
    std::uint64_t asked = 0;  ///< Its place in the order in which steps were last asked for.
    PinId pin = 0;            ///< Of the snapshot that first asked for it.
    bool repeated = false;    ///< Two snapshots have asked for it, or for one much like it.
    bool gathered = false;    ///< It has been in hand. Waiting again would only let more of its keys move.
  };
  /// By number. Snapshots that begin alike may go on differently, so a number may have several.
  using Steps = std::multimap<TrailStep::Number, Kept>;
  struct Trail {
    std::size_t name = 0;
    Steps steps;
    std::size_t keys = 0;
    std::uint64_t began = 0;  ///< Its place in the order in which trails first kept a step.
  };

  [[nodiscard]] bool is_retried(const Trail& trail) const { return uses_.of(trail.name).retried; }
  /// The lower has the first claim to room.
  [[nodiscard]] auto rank(const Trail& trail) const {
    return std::tuple(!is_retried(trail), uses_.of(trail.name).watches == 0, trail.began);
  }
  [[nodiscard]] std::size_t most_keys(const Trail& trail, Room room) const {
    return is_retried(trail) ? room.for_retries : room.usual;
  }
  /// The step that a query takes the place of, or the end if it is to have a place of its own.
  static Steps::iterator replaced_by(const Query& query, TrailStep::Number number, Steps& steps);
  void let_go(Trail& trail, std::unique_ptr<CurrentRead> step, LocalCache* cache);
  void let_go(Trail& trail, LocalCache* cache);

  TrailUses& uses_;
  std::size_t keys_ = 0;
  std::uint64_t asked_ = 0;
  std::map<std::size_t, Trail> trails_;
};

}  // namespace kestrel::core
