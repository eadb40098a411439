// Chooses which of two writes is refused, when each closed its connection at once and they raced through
// different servers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/sequencer/admission_queue.h"

namespace kestrel::sequencer {

/// Nothing proves the order of such writes, so whichever commits first has the other refused. Either outcome
/// is safe, so the servers' wall clocks may choose: the one that they call the earlier gives way.
class RacingWrites {
 public:
  void begin_version();
  /// For a closed connection's batch that may commit. It gives way only if later ones replace all its values.
  bool gives_way(const Waiting& batch, const AdmissionQueue& queue, Instant now);

 private:
  struct Racer {
    OriginId origin = 0;
    std::optional<Instant> open_until;  ///< These two are by the broadcaster's clock.
    Instant latest;
    FeedTime likely_open;
    FieldMask fields = 0;
  };

  void list_racers(const AdmissionQueue& queue);

  /// The waiting ones, by publisher and key. They are listed at most once in a version.
  std::optional<absl::flat_hash_map<std::pair<PublisherId, std::uint64_t>, std::vector<Racer>>> racers_;
  bool gave_way_ = false;                ///< In this version.
  std::optional<Instant> racing_since_;  ///< Some write has given way in every version since then.
};

}  // namespace kestrel::sequencer
