// Keeps the broadcaster of an encrypted feed from getting ahead of the keys that terminals can have.
#pragma once

#include "server/peers/heartbeat.h"
#include "server/uplink/transmitter.h"

namespace kestrel::engine {

class KeyGate {
 public:
  struct Verdict {
    bool holds_key = false;  ///< For the next entry.
    std::string refusal;
  };

  /// `monitors` are the heartbeats of the servers whose hearing counts.
  Verdict judge(const seats::SeatState& state, std::span<const peers::Heartbeat> monitors,
                uplink::Transmitter& transmitter);

 private:
  [[nodiscard]] bool has_aired_next_key(const seats::SeatState& state,
                                        std::span<const peers::Heartbeat> monitors) const;
  void read_plan(const seats::SeatState& state, seats::AirCipher& cipher);
  bool awaits_seats(const seats::SeatState& state, std::span<const peers::Heartbeat> monitors);

  std::uint64_t revision_ = 0;  ///< Of the plan that gave the next three.
  std::size_t wraps_of_next_key_ = 0;
  Duration seats_turn_{};
  Duration weekly_turn_{};
  std::uint64_t stranding_ = 0;
  std::optional<Duration> all_seats_heard_;  ///< At this age of that.
  seats::KeyPlan::Urgent urgent_ = seats::KeyPlan::Urgent::kNothing;
};

}  // namespace kestrel::engine
