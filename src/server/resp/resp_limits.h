// What publishers may ask of one RESP server. docs/publishing.md states these.
#pragma once

#include <algorithm>

#include "base/record/limits.h"

namespace kestrel::resp {

inline constexpr std::size_t kMebibyte = 1 << 20;

inline constexpr std::size_t kMaxRequestBytes = 4 * kMebibyte;
inline constexpr std::size_t kMaxRequestWords = 100'000;
inline constexpr std::size_t kMaxInlineBytes = 64 * std::size_t{1024};
inline constexpr std::size_t kMaxLoginRequestBytes = 4096;  ///< Until the connection has authenticated.
inline constexpr std::size_t kMaxNameBytes = 128;           ///< A connection's name, or a sequence's.
inline constexpr std::size_t kMaxPatternBytes = 2 * kMaxKeyBytes;
inline constexpr std::size_t kMaxScanCount = 10'000;
inline constexpr unsigned kMaxFailedLogins = 5;

/// Memory held for one MULTI. Each key that it reads counts as a record of the largest size.
inline constexpr std::size_t kMaxTransactionBytes = 96 * kMebibyte;
/// A connection is not read while its unanswered commands, or its unsent replies, hold this much.
inline constexpr std::size_t kPipelineBytes = 64 * kMebibyte;
/// A write may list or delist its record, which takes time for every field of the schema. So it counts this
/// much for each, and the million values that may then wait are planned well before any is overdue.
inline constexpr std::size_t kLoadOfField = kPipelineBytes / 1'000'000;
/// Writes count for less where the feed has shown that it answers more of them in this long.
inline constexpr Duration kPipelineSpan = std::chrono::milliseconds(500);
/// A write spends several commits on its way, and one with input behind it also waits some of its
/// connection's round trips for a close. A span that is shorter than the way would shrink the pace, and so
/// itself, for ever.
constexpr Duration pipeline_span(Duration commit_time, Duration round_trip) {
  return kPipelineSpan + std::min<Duration>(8 * commit_time, std::chrono::seconds(1)) +
         std::min<Duration>(10 * round_trip, std::chrono::milliseconds(200));
}
/// For all connections together. Past it, each is held to the assured amount.
inline constexpr std::size_t kMaxBufferedBytes = 256 * kMebibyte;
inline constexpr std::size_t kAssuredBytes = 128 * std::size_t{1024};
/// Each write lets the reads behind it carry this much through the log, which saves them waiting for its
/// reply.
inline constexpr std::size_t kReadBytesPerWrite = 512;

/// While several connections wait for a feed that is working, a write that has lain unread for this long is
/// refused. A lone one is only slowed down, since it may be a bulk load, and it delays nobody else.
inline constexpr Duration kUnreadLimit = std::chrono::seconds(2);
inline constexpr Duration kLoginDeadline = std::chrono::seconds(10);
/// For a connection that holds more than the assured amount, and neither sends nor receives.
inline constexpr Duration kStallDeadline = std::chrono::seconds(60);
inline constexpr Duration kCloseDeadline = std::chrono::seconds(2);

static_assert(kMaxTransactionBytes + 2 * kPipelineBytes < kMaxBufferedBytes,
              "one connection cannot take all");
static_assert(4 * kMaxRecordBytes < kAssuredBytes, "any one record can always be written and read");

}  // namespace kestrel::resp
