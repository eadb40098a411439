// Counts the packets of the air that came, and those that their numbers show to have been sent.
#pragma once

#include <bitset>
#include <deque>
#include <unordered_map>

#include "base/record/basics.h"

namespace kestrel::uplink {

struct PacketCount {
  double heard = 0;
  double sent = 0;

  [[nodiscard]] double share() const { return std::min(heard / sent, 1.0); }
};

class AirTally {
 public:
  /// Packets of one `flow` are numbered in turn. Says whether it goes on with a flow that is known.
  bool count(std::uint32_t flow, std::uint32_t number, Instant arrival);

  /// What followed the packets that came since `from`. So a fade before then never counts, however late a
  /// flow's next packet shows it.
  [[nodiscard]] PacketCount since(Instant from) const;
  /// The same, but reaching further back if it takes that to find `least` sent, as far as `earliest`.
  [[nodiscard]] PacketCount lately(Instant from, double least, Instant earliest) const;

 private:
  static constexpr std::int32_t kMostOvertaken = 256;

  struct Flow {
    std::uint32_t number = 0;
    Instant arrival;
    std::bitset<kMostOvertaken> came;  ///< By how far each packet is before `number`.
  };
  struct Bucket {
    Instant start;
    PacketCount count;
  };

  std::unordered_map<std::uint32_t, Flow> flows_;
  std::deque<Bucket> buckets_;
};

}  // namespace kestrel::uplink
