// What the schedule assumes about a terminal's cache. Terminals never report, so both ends use these figures.
#pragma once

#include <algorithm>

#include "record/basics.h"

namespace kestrel {

/// A terminal's table has an entry of this size for every page of every group that it has a page of.
inline constexpr std::size_t kCacheEntryBytes = 40;

inline constexpr std::size_t kHeapHeaderBytes = 8;

/// What the heap spends on a buffer, with its header and the room left to grow.
constexpr std::size_t heap_bytes(std::size_t size) {
  return size == 0 ? 0 : (size + kHeapHeaderBytes + 31) / 32 * 32;
}

constexpr std::size_t page_cost(std::size_t coded_bytes, std::size_t log_bytes) {
  return kCacheEntryBytes + heap_bytes(coded_bytes) + heap_bytes(log_bytes);
}

/// A page's log of changes is folded into the page once it passes this size.
constexpr std::size_t fold_threshold(std::size_t coded_bytes) {
  return std::max<std::size_t>(1024, coded_bytes / 2);
}

/// How long a terminal usually keeps reports, to bring forward the pages that were coded before them.
inline constexpr Duration kRecentReportSpan = std::chrono::milliseconds(1000);

/// The part of the cache for the records of open reads and watches that the schedule leaves free.
constexpr std::size_t read_allowance(std::size_t cache_bytes) {
  return std::max<std::size_t>(cache_bytes / 50, 400'000);
}

}  // namespace kestrel
