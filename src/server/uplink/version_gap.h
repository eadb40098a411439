// Decides how soon a version may follow the one before, when batches are waiting.
#pragma once

#include "server/broadcast/broadcaster.h"

namespace kestrel::uplink {

/// Each version costs air in every channel, and memory in every terminal. So versions come on demand only
/// while the market fits the terminals with room to spare, and no read waits for the pages' air.
class VersionGap {
 public:
  /// `channels` has the status of each. `link_rate` is in bytes a second.
  void review(std::span<const broadcast::AirStatus> channels, double link_rate, Instant now);
  [[nodiscard]] bool review_due(Instant now) const { return now >= next_review_; }

  /// Nothing while versions must keep to the usual interval.
  [[nodiscard]] std::optional<Duration> least() const { return least_; }

 private:
  std::optional<Duration> least_;
  Instant next_review_;
};

}  // namespace kestrel::uplink
