// What tells lineages apart and relates them, besides their numbers.
#pragma once

#include <compare>
#include <vector>

#include "base/record/bytes.h"

namespace kestrel {

/// Drawn at random when a lineage begins, since two starts from copies of one disk can get one number.
/// Zero if it has none, as in releases up to 0.3.0.
using LineageName = std::uint64_t;

/// A lineage's place among sites. Each restore begins a site, and each start of its servers a generation.
struct LineageRank {
  Lineage origin = 0;  ///< The lineage with which its site began.
  Lineage lineage = 0;

  auto operator<=>(const LineageRank&) const = default;
};

/// A terminal moves only to a lineage whose number is higher and whose site is no earlier. So it takes both
/// of these to know whether any terminal may ignore a sender.
struct HeardLineages {
  Lineage highest = 0;  ///< Of any site.
  LineageRank latest;

  bool operator==(const HeardLineages&) const = default;
};

/// A version that is known to have been committed, so that every later log of its origin must have it.
struct Landmark {
  LineageRank rank;
  Version version = 0;
  LineageName name = 0;

  auto operator<=>(const Landmark&) const = default;
};

/// An earlier lineage, whose versions up to `last` are those of the present one too.
struct Ancestor {
  Lineage lineage = 0;
  Version last = 0;
  LineageName name = 0;
  /// The last that its log knew of. A later one may have replaced an entry that had not committed yet.
  Epoch epoch = 0;

  bool operator==(const Ancestor&) const = default;
};

inline void write_ancestor(Writer& out, const Ancestor& ancestor) {
  out.varint(ancestor.lineage);
  out.varint(ancestor.last);
  out.fixed(ancestor.name);
  out.varint(ancestor.epoch);
}

inline Ancestor read_ancestor(Reader& in) {
  return {in.varint(), in.varint(), in.fixed<LineageName>(), in.bounded<Epoch>()};
}

/// All that the air says of a lineage.
struct Descent {
  LineageRank rank;
  LineageName name = 0;
  std::vector<Ancestor> ancestors;  ///< Oldest first.
};

}  // namespace kestrel
