// The product's stated limits, and the relations between them.
#pragma once

#include <algorithm>

#include "base/record/basics.h"

namespace kestrel {
inline namespace record {

inline constexpr std::size_t kMaxKeyBytes = 128;
inline constexpr std::size_t kMaxRecordBytes = 16 * 1024;  ///< Text and bytes, plus 8 for each number.
inline constexpr std::size_t kMaxFields = 256;
inline constexpr std::size_t kMaxFieldNameBytes = 64;
inline constexpr std::uint8_t kMaxScale = 18;
inline constexpr std::size_t kMaxGroups = 64;  ///< The key's own group included.
inline constexpr std::size_t kMaxPages = 1 << 20;

/// Slots filled in each page by a bulk load. The rest take new keys without a split.
inline constexpr std::size_t kLoadedSlotsPerPage = 160;

inline constexpr std::size_t kMinPacketBytes = 576;  ///< IP and UDP headers included.
inline constexpr std::size_t kMaxPacketBytes = 9000;
inline constexpr std::size_t kMaxFrameBytes = 64 * 1024;
inline constexpr std::size_t kMaxValuationBytes = 4096;  ///< For rules that are changed live, as JSON.
inline constexpr std::size_t kMaxReportBytes = 4 * 1024 * 1024;

/// Reports stay ready for a replay while they are within both of these, or younger than kOnAirDeadline.
inline constexpr Version kReplayableVersions = 16'384;
inline constexpr std::size_t kReplayableBytes = 32 * 1024 * 1024;

/// The most that a terminal spends on past reports, to bring forward the pages that were coded before them.
constexpr std::size_t most_recent_report_bytes(std::size_t cache_bytes) {
  return std::max(cache_bytes / 4, kMaxReportBytes / 8);
}

inline constexpr Duration kOnAirDeadline = std::chrono::seconds(10);
inline constexpr Duration kTakeoverTimeout = std::chrono::milliseconds(300);
inline constexpr Duration kMinCycle = std::chrono::seconds(5);
inline constexpr Duration kMaxSnapshotAge = std::chrono::seconds(160);
/// No answer is older than two cycles.
constexpr Duration oldest_snapshot(Duration cycle) {
  return std::min(2 * std::max(cycle, kMinCycle), kMaxSnapshotAge);
}

static_assert(kLoadedSlotsPerPage <= kSlotsPerPage);
static_assert(kMaxPages * kSlotsPerPage <= UINT32_MAX, "every record id fits 32 bits");
static_assert(kSlotsPerPage * kMaxKeyBytes < kMaxFrameBytes, "a page of keys fits one frame");
static_assert(2 * kMaxRecordBytes < kMaxFrameBytes, "a record fits one frame");

}  // namespace record
}  // namespace kestrel
