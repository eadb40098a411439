// Holds the quicker of two lines back while it is losing packets, so that the slower can fill its holes.
#pragma once

#include <array>
#include <deque>
#include <unordered_map>

#include "base/record/bytes.h"
#include "kestrel/packet_source.h"

namespace kestrel::runtime {

/// A later packet makes a hole a gap at once, and repair soon gives up on it. So two lines make one whole
/// only if they are level. It reads no clock: the packets' arrivals tell it the time. Nothing here is
/// verified, and false packets can at most make answers later, which shows in their age.
class LineAligner {
 public:
  /// Lines that are further apart are not matched. It is well within the age that any feed allows an answer.
  static constexpr Duration kMostSkew = std::chrono::seconds(4);
  /// How long the quicker line stays held back after its last heavy loss.
  static constexpr Duration kHoldFor = std::chrono::seconds(30);
  /// The most skew at 40 Mbit/s fits. Past it, no line is held back for kHoldFor.
  static constexpr std::size_t kMostHeldBytes = 22'000'000;

  /// Passes a packet of line 0 or 1 on, or holds it.
  void take(const Packet& packet, const PacketSink& sink);
  /// Call once both lines have been drained. Passes on the held packets that are due.
  void release(const PacketSink& sink);

 private:
  struct Sighting {
    std::size_t hash = 0;
    Instant arrival;
    std::uint8_t line = 0;
  };
  struct Held {
    Bytes bytes;
    Instant arrival;
    std::uint8_t line = 0;
  };
  /// Reports and pages are drained at different times, so each has its own.
  struct Queue {
    std::deque<Held> packets;
    std::size_t bytes = 0;
    Instant latest;  ///< Arrival on either line.
  };

  void compare(const Sighting& sighting);
  void pass_on_due(const PacketSink& sink);
  [[nodiscard]] Duration delay_of(std::uint8_t line, Instant arrival) const;

  Queue reports_;
  Queue pages_;
  std::vector<Sighting> fresh_;  ///< The report packets of this drain.
  std::unordered_map<std::size_t, Sighting> seen_;
  std::deque<Sighting> seen_in_order_;
  std::optional<Duration> skew_;  ///< How far line 1 is behind line 0.
  double loss_ = 0;               ///< The share of the slower line's recent packets that the quicker lacked.
  std::optional<Instant> unmatched_since_;  ///< The quicker line's first packet since the last match.
  Instant held_from_;
  Instant held_until_;
  Instant overflowed_until_;
};

}  // namespace kestrel::runtime
