// Two counts that tell other processes whether a copy of an answer may still be served.
#pragma once

#include <atomic>
#include <cstdint>

namespace kestrel::runtime {

struct Editions {
  std::atomic<std::uint64_t> floor = 0;        ///< Rises before any answer of a later version leaves.
  std::atomic<std::uint64_t> revocations = 0;  ///< Rises at a gap, at a new lineage, and at the end.
};

}  // namespace kestrel::runtime
