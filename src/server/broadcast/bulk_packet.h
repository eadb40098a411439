// A row, a symbol or a sum on its way into a run.
#pragma once

#include "format/repair/sum_code.h"
#include "format/wire/galois.h"

namespace kestrel::broadcast {

/// A sum is added up only as its run is sealed, so that several threads can share that work.
struct BulkPacket {
  /// Call once. It leaves the body in `bytes`, and gives the checks for the manifest.
  wire::Checksum add_up() {
    if (sum == 0) return 0;
    wire::add_multiples(factors, rows, bytes);
    const wire::Checksum checks = repair::read_check(bytes);
    bytes.resize(bytes.size() - repair::kCheckBytes);
    return checks;
  }

  Bytes bytes;           ///< For a sum, zeros with room for the rows' checks.
  std::uint8_t sum = 0;  ///< As in a manifest.
  Bytes factors;
  std::vector<const std::uint8_t*> rows;  ///< Good until its stream begins the next run.
};

}  // namespace kestrel::broadcast
