// Judges whether the terminals behind a relay can have the key that the air is under.
//
// The feed begins to use a key once a monitor has heard it, which may have been through another destination.
// So the air from each change of key counts only once this relay has repeated a whole turn of the keys.
#pragma once

#include <map>
#include <optional>

#include "server/uplink/doubted_air.h"

namespace kestrel::uplink {

class RelayedKeys {
 public:
  /// By the channel that their seals bear.
  using Stretches = std::map<ChannelIndex, DoubtedAir::Stretch>;

  /// How long the keys must flow for every seat to learn one.
  void set_turn(Duration turn) { turn_ = turn; }
  /// Call for each enciphered datagram, with the end of its key's name.
  void sent_under(std::uint16_t key, Instant time);
  /// Call when this sender begins or resumes. It cannot tell what became of another's keys.
  void start_afresh();
  /// As DoubtedAir's.
  void add(Stretches stretches, const DoubtedAir::Answered& link, std::vector<Bytes>& repeated);
  /// Call for an outage that the answers have not spoken of.
  void lose_all();

  /// What was sent up to then is under a key that has been delivered.
  [[nodiscard]] Instant readable_until() const { return unreadable_after_.value_or(Instant::max()); }
  /// These three are as DoubtedAir's, for the worst carrier.
  [[nodiscard]] Instant sure_until() const;
  [[nodiscard]] Instant lost_until() const;
  [[nodiscard]] bool are_dropped() const;

 private:
  struct Carrier {
    DoubtedAir air;
    Instant last_sent;
    std::optional<Instant> flows_since;
  };

  [[nodiscard]] bool has_had_turn(const Carrier& carrier, Instant now) const;

  std::map<ChannelIndex, Carrier> carriers_;
  Duration turn_{};
  std::optional<std::uint16_t> key_;
  Instant changed_;
  std::optional<Instant> unreadable_after_;
};

}  // namespace kestrel::uplink
