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
  std::vector<std::string> working;      ///< All the others.
  std::vector<std::string> proven;       ///< A standby has just probed these, and they work.
  std::vector<std::string> answering;    ///< These have answered this server at some time.
  bool stranded = false;                 ///< No destination that serves terminals gets its packets.
  std::vector<std::string> lossy;        ///< These have lately lost most of its air, though they answer.
  std::vector<std::string> unwitnessed;  ///< The witnesses behind these tell it that they hear nothing.

  /// Whether another server's destination might make up for one at which this server fails.
  [[nodiscard]] bool lacks(const std::string& address) const {
    return !failing.empty() && std::ranges::count(working, address) == 0;
  }
  /// Whether more terminals would hear this server than `other`. Each handover by this rule raises the number
  /// of working destinations.
  [[nodiscard]] bool exceeds(const Reach& other) const {
    const auto is_credible = [&](const std::string& address) {
      return !other.lacks(address) || std::ranges::count(proven, address) > 0;
    };
    return !other.failing.empty() && std::ranges::count_if(working, is_credible) > std::ssize(other.working);
  }
  bool operator==(const Reach&) const = default;
};

inline void write_reach(Writer& out, const Reach& reach) {
  for (const auto* addresses :
       {&reach.failing, &reach.working, &reach.proven, &reach.answering, &reach.lossy, &reach.unwitnessed}) {
    out.varint(addresses->size());
    for (const std::string& address : *addresses) out.text(address);
  }
  out.varint(reach.stranded ? 1 : 0);
}

inline Reach read_reach(Reader& in) {
  Reach reach;
  for (auto* addresses :
       {&reach.failing, &reach.working, &reach.proven, &reach.answering, &reach.lossy, &reach.unwitnessed}) {
    for (auto left = in.bounded(in.remaining()); left > 0; --left) addresses->emplace_back(in.text());
  }
  reach.stranded = in.bounded(1) == 1;
  return reach;
}

}  // namespace kestrel::failover
