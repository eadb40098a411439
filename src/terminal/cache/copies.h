// Values taken from a page or a row at that one's version, and how the ring brings them to a later one.
#pragma once

#include "terminal/cache/report_ring.h"

namespace kestrel::core {

/// One slot's fields in one group, whatever record is there.
struct ItemCopy {
  RecordId id = 0;
  GroupIndex group = 0;
  Version version = 0;
  std::vector<Value> values;  ///< In the group's order.
};

/// Where a key is, if it is listed.
struct KeyCopy {
  std::string key;
  Version version = 0;
  std::optional<RecordId> id;
};

// Each copy must be of the ring's section, from its tail up to `target`, which it must have reached. Both
// sort the copies, and throw FormatError.
void roll_forward(const Layout& layout, const ReportRing& ring, std::span<ItemCopy> copies, Version target);
void roll_forward(const ReportRing& ring, std::span<KeyCopy> copies, Version target);

}  // namespace kestrel::core
