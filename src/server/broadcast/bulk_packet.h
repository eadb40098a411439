// A row, a symbol or a sum on its way into a run.
#pragma once

#include "base/record/bytes.h"

namespace kestrel::broadcast {

/// A sum is added up only as its run is sealed, so that several threads can share that work.
struct BulkPacket {
  Bytes bytes;           ///< For a sum, zeros with room for the rows' checks.
  std::uint8_t sum = 0;  ///< As in a manifest.
  Bytes factors;
  std::vector<const std::uint8_t*> rows;  ///< Good until its stream begins the next run.
};

}  // namespace kestrel::broadcast
