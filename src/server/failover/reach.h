// Which of the air's destinations a server can send to, as far as it knows.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/record/bytes.h"

namespace kestrel::failover {

/// Destinations are named by address, since each server may have a list of its own.
struct Reach {
  std::vector<std::string> failing;
  std::vector<std::string> proven;  ///< A standby has just probed these, and they work.
  bool stranded = false;            ///< Every destination that serves terminals is failing.

  /// Whether more terminals would hear this server than `other`. Each handover by this rule lowers the number
  /// of failing destinations, so they cannot go on for ever.
  [[nodiscard]] bool exceeds(const Reach& other) const {
    return failing.size() < other.failing.size() &&
           std::ranges::find_first_of(proven, other.failing) != proven.end();
  }
  bool operator==(const Reach&) const = default;
};

inline void write_reach(Writer& out, const Reach& reach) {
  for (const auto* addresses : {&reach.failing, &reach.proven}) {
    out.varint(addresses->size());
    for (const std::string& address : *addresses) out.text(address);
  }
  out.varint(reach.stranded ? 1 : 0);
}

inline Reach read_reach(Reader& in) {
  Reach reach;
  for (auto* addresses : {&reach.failing, &reach.proven}) {
    for (auto left = in.bounded(in.remaining()); left > 0; --left) addresses->emplace_back(in.text());
  }
  reach.stranded = in.bounded(1) == 1;
  return reach;
}

}  // namespace kestrel::failover
