// How a terminal's cache spends its memory. Terminals never report, so the schedule uses the same figures.
#pragma once

#include "format/page_logs/page_body.h"
#include "format/page_logs/page_logs.h"

namespace kestrel::page_logs {

/// A terminal's tables take this much for each page, up to the last that it holds of each group.
inline constexpr std::size_t kCacheEntryBytes = 20 + LogShelves::kBytesPerPage;

/// Whether a page's next airing replaces it. Dropping a short log is not worth the work.
constexpr bool worth_dropping(std::size_t log_bytes) { return log_bytes > 24; }

/// Whether a terminal codes a page afresh itself, which costs far more than merging its log.
constexpr bool outweighs(std::size_t merged_log_bytes, std::size_t coded_bytes) {
  return merged_log_bytes > std::clamp<std::size_t>(coded_bytes / 2 * 3, 1536, 16'384);
}

/// How long a terminal usually keeps edits apart, to bring forward the pages that were coded before them.
inline constexpr Duration kRecentReportSpan = std::chrono::milliseconds(1000);
/// Older edits then go to the shelves this often, or once they take this much of the cache.
inline constexpr Duration kSettlingInterval = std::chrono::milliseconds(1000);
constexpr std::size_t settling_bytes(std::size_t cache_bytes) { return cache_bytes / 100; }

/// The part of the cache that the schedule leaves for the records of open reads and watches.
constexpr std::size_t read_allowance(std::size_t cache_bytes) {
  // A portfolio of 500 whole records takes about 200 KB, whatever the size of the cache.
  return std::max(cache_bytes / 50, std::clamp<std::size_t>(cache_bytes / 3, 400'000, 1'200'000));
}

}  // namespace kestrel::page_logs
