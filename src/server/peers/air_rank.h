// Which of two senders terminals follow, and so whether a server may send at all.
#pragma once

#include <string>

#include "base/record/bytes.h"
#include "base/record/lineage.h"

namespace kestrel::peers {

/// A terminal refuses a key below the highest that it has heard, and then ignores all but the highest
/// lineage. It never moves to an earlier site.
struct AirRank {
  std::uint32_t key_serial = 0;
  Lineage lineage = 0;  ///< The highest number.
  LineageRank latest;   ///< The highest of the latest site.
  /// A release up to 0.3.0 saved only the number. That counts as a site of its own, until a named one has
  /// reached it and so shows that it was one of its lineages.
  bool guessed = false;

  bool operator==(const AirRank&) const = default;
};

inline AirRank rank_of(std::uint32_t key_serial, LineageRank rank) {
  return {key_serial, rank.lineage, rank};
}
/// What has been heard, once both have.
AirRank highest_of(const AirRank& one, const AirRank& other);

void write_air_rank(Writer& out, const AirRank& rank);
AirRank read_air_rank(Reader& in);

/// Whether `heard` is a higher lineage or a later site than the committed one, under a key that is not
/// retired.
bool supersedes(const AirRank& heard, const AirRank& committed);

/// Why terminals would ignore a server that signs with `key_serial`, and what to do. Empty if they would not.
std::string why_ignored(std::uint32_t key_serial, const AirRank& committed, const AirRank& heard);

}  // namespace kestrel::peers
