// Remembers which packets a relay has lately repeated, for its answers. It owns no socket or clock.
#pragma once

#include <deque>

#include "format/wire/relay_answer.h"

namespace kestrel::relay {

class RepeatedAir {
 public:
  /// Answers name a packet for this long, since they may be lost themselves. A much longer memory could
  /// outlast one sender, and vouch for the numbers of another with the same tag.
  static constexpr Duration kMemory = std::chrono::milliseconds(500);

  explicit RepeatedAir(std::uint64_t start) : start_(start) {}

  void add(wire::PacketName name) { fresh_.push_back({name, name + 1}); }
  void forget();
  /// Gives `answer` its start, its serial, and as many of the latest packets as fit.
  Bytes write(wire::RelayAnswer answer, Instant now);

 private:
  using Ranges = std::vector<wire::NameRange>;

  std::uint64_t start_;
  std::uint64_t serial_ = 0;
  Ranges fresh_;                                  ///< Since the last answer.
  std::deque<std::pair<Instant, Ranges>> named_;  ///< By the answer that first named them, the latest first.
};

}  // namespace kestrel::relay
