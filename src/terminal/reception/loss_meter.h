// Measures how much of the disks a terminal is losing.
#pragma once

#include "base/record/version_pace.h"
#include "format/wire/block.h"
#include "format/wire/frames.h"

namespace kestrel::core {

/// Shares of the pages on air, over about the last cycle.
struct PageLoss {
  double scattered = 0;  ///< Of those that aired while there was a signal.
  double total = 0;      ///< With those that aired in fades.
};

class LossMeter {
 public:
  void observe(const wire::ReceiverCounters& counters, const wire::BeaconFrame& beacon, Instant now);
  [[nodiscard]] PageLoss loss() const;

 private:
  /// They fade with time.
  struct Sums {
    double bytes = 0;
    double spoilt_bytes = 0;
    double seconds = 0;
    double silent_seconds = 0;
  };

  /// A silence is a fade only as far as the servers went on making versions, which the next beacon shows.
  void judge_silence(const wire::BeaconFrame& beacon, Instant now);

  wire::ReceiverCounters seen_;
  Sums sums_;
  Instant last_block_;  ///< Of any traffic.
  Instant counted_from_;
  Instant fade_felt_until_;
  Duration unjudged_silence_{};
  Version beacon_version_ = 0;
  std::vector<Ancestor> ancestors_;
  Instant beacon_heard_;
  VersionPace pace_;
};

}  // namespace kestrel::core
