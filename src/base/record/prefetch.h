// Asks the processor for memory that will soon be read, so that many misses of its cache overlap.
#pragma once

#include "base/record/bytes.h"

namespace kestrel {
inline namespace record {

inline constexpr std::size_t kLineBytes = 64;

inline void prefetch(ByteView bytes) {
  if (bytes.empty()) return;
  for (std::size_t at = 0; at < bytes.size(); at += kLineBytes) __builtin_prefetch(&bytes[at], 0, 2);
  __builtin_prefetch(&bytes.back(), 0, 2);
  // Otherwise GCC drops a call to this, and to its callers, as having no effect.
  asm volatile("");
}

}  // namespace record
}  // namespace kestrel
