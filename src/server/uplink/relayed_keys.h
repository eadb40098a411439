// Judges whether the terminals behind a relay can have the key that the air is under.
//
// The feed begins to use a key once a monitor has heard it, which may have been through another destination.
// So the air from each change of key counts only once this relay has repeated a whole turn of the keys.
#pragma once

#include <map>
#include <optional>

#include "base/record/basics.h"
#include "base/record/channel_set.h"

namespace kestrel::uplink {

/// Every time is one at which a packet was sent.
class RelayedKeys {
 public:
  /// Call for each enciphered packet, with the end of its key's name.
  void sent_under(std::uint16_t key, Instant time);
  /// These two are for a seal of keys. `others_passed` tells a filter from an outage.
  void named(ChannelIndex carrier, Instant time);
  void lost(ChannelIndex carrier, Instant time, bool others_passed);
  /// No seal of keys from before `sure` is owed. They must flow for a `turn`, for every seat to learn one.
  void review(Instant sure, Duration turn);

  /// What was sent up to then is under a key that has been delivered.
  [[nodiscard]] Instant readable_until() const { return unreadable_after_.value_or(Instant::max()); }
  /// The air is under a new key, and no keys are known to pass.
  [[nodiscard]] bool are_unproven() const { return unreadable_after_ && !flows_since_; }
  /// Up to then, air was sent under a key that the relay may have lost.
  [[nodiscard]] Instant spoilt_until() const { return spoilt_until_; }
  [[nodiscard]] bool are_dropped() const;

 private:
  struct Loss {
    Instant time;
    bool is_filtered = false;
  };

  std::map<ChannelIndex, Loss> losses_;  ///< Of the carriers on which no later seal has been named.
  bool has_lost_ = false;                ///< With no whole turn since.
  std::optional<Instant> flows_since_;
  std::optional<std::uint16_t> key_;
  Instant changed_;
  std::optional<Instant> unreadable_after_;
  Instant spoilt_until_;
};

}  // namespace kestrel::uplink
