// The one rule that chooses an uplink: the air moves when the same monitors hear another one better.
// So deaf monitors, and loss that all uplinks share, move nothing.
#pragma once

#include <map>

#include "server/failover/failover_types.h"
#include "server/failover/probation.h"

namespace kestrel::failover {

/// The least that any monitor but its own loses of that server's probes, if that is known.
std::optional<Permille> probe_loss(const Observation& seen, const ServerView& server);
/// The least that any monitor but the broadcaster's own loses of the air, if any hears it.
std::optional<Permille> air_loss(const Observation& seen, const std::string& broadcaster);

/// Every server keeps one, so that what it has learnt outlasts a handover.
class UplinkChoice {
 public:
  /// Call at every step.
  void review(const Observation& seen, const std::string& broadcaster, Instant now);

  /// The rest is for the broadcaster.
  [[nodiscard]] bool air_is_lossy() const { return lossy_since_.has_value(); }
  /// Whether `peer` would have delivered more. What the monitors hear must be this server's unbroken air.
  [[nodiscard]] bool prefers(const Observation& seen, const ServerView& peer, Instant now) const;
  /// Whether any monitor hears `peer` at present.
  [[nodiscard]] static bool is_heard(const Observation& seen, const ServerView& peer);

 private:
  void end_trial(Instant now);
  /// For an uplink that may not probe. Rain at its site would show in its downlink too.
  [[nodiscard]] bool seems_dry(const Observation& seen, const ServerView& peer, Instant now) const;

  std::string broadcaster_;
  std::optional<Instant> lossy_since_;
  Instant last_loss_;
  /// Probes may pass where the air does not. So one that takes over a lossy air is on trial.
  std::optional<Instant> trial_end_;
  std::map<std::string, Probation> probations_;
};

}  // namespace kestrel::failover
