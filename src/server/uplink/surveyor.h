// Compares the air with the other uplinks' probes, as one monitor hears both. It owns no socket or clock.
#pragma once

#include <map>
#include <mutex>

#include "server/failover/survey.h"
#include "server/uplink/air_tally.h"
#include "server/uplink/prober.h"

namespace kestrel::uplink {

/// For the monitor's thread, but for survey().
class Surveyor {
 public:
  void receive(ByteView datagram, Instant arrival);
  /// Call after the datagrams that had come by `now`. `dropped_here` counts all that this machine has lost.
  void advance(ProbePace pace, std::uint64_t dropped_here, Instant now);

  /// Only what the monitor knows is filled in.
  [[nodiscard]] failover::Survey survey() const;

 private:
  struct HeardProbe {
    wire::Probe probe;
    Instant arrival;
  };
  struct Uplink {
    std::deque<HeardProbe> probes;
    Instant run_start;
    Instant first_after_air;
  };

  void take(const wire::Probe& probe, Instant arrival);
  [[nodiscard]] bool is_better(const Uplink& uplink) const;
  [[nodiscard]] failover::HeardUplink judge(const Uplink& uplink, ProbePace pace, Instant now) const;

  AirTally air_;
  std::optional<std::uint8_t> sender_;  ///< The tag on the latest packet of the air.
  Instant sender_since_;
  Instant last_air_;
  Instant comparable_from_;  ///< Since then, the air has had one sender and this machine has dropped nothing.
  std::uint64_t dropped_here_ = 0;
  std::map<std::uint32_t, Uplink> uplinks_;
  std::optional<Instant> started_;
  Instant next_survey_;

  mutable std::mutex mutex_;
  failover::Survey survey_;
};

}  // namespace kestrel::uplink
