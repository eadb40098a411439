// The allocator's own count, for tests that must not take a part's word for its memory.
#pragma once

#include <malloc.h>

#include <cstddef>

// Only a sanitizer's allocator defines it.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] std::size_t __sanitizer_get_current_allocated_bytes();

namespace kestrel {

inline std::size_t heap_in_use() {
  if (__sanitizer_get_current_allocated_bytes != nullptr) return __sanitizer_get_current_allocated_bytes();
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

}  // namespace kestrel
