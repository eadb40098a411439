// The units, identifiers and errors that every part shares.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <stdexcept>
#include <utility>

namespace kestrel {
inline namespace record {

using Duration = std::chrono::nanoseconds;

/// A local clock that never steps and counts suspend. Cores are handed its time and never read it.
struct LocalClock {
  using duration = Duration;  // NOLINT(readability-identifier-naming): the name that <chrono> requires
};
using Instant = std::chrono::time_point<LocalClock>;

/// The time stamped inside a committed log entry. It rises strictly with the version.
using FeedTime = std::chrono::sys_time<Duration>;
/// How far the feed clock has been set back, in all. Readings can be compared only while this is the same.
using SetBack = std::chrono::milliseconds;

using FeedId = std::uint64_t;
using Lineage = std::uint64_t;  ///< One unforked history. A higher one is ordered above all of a lower one.
using Version = std::uint64_t;  ///< One log entry and one report. Consecutive within a lineage.
using Epoch = std::uint32_t;    ///< One server's unbroken time as the broadcaster.

using FieldIndex = std::uint16_t;
using GroupIndex = std::uint8_t;
using PageNumber = std::uint32_t;

/// A page number and a slot in that page.
using RecordId = std::uint32_t;
inline constexpr std::size_t kSlotsPerPage = 256;
constexpr PageNumber page_of(RecordId id) { return id / kSlotsPerPage; }
constexpr std::size_t slot_of(RecordId id) { return id % kSlotsPerPage; }
constexpr RecordId record_id(PageNumber page, std::size_t slot) {
  return static_cast<RecordId>(page * kSlotsPerPage + slot);
}

constexpr double seconds(Duration span) { return std::chrono::duration<double>(span).count(); }
constexpr Duration from_seconds(double count) { return Duration(static_cast<Duration::rep>(count * 1e9)); }

/// Outside input that cannot be accepted. The message is written for the person who supplied it.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Bytes from the air, the log or a disk that do not follow their format.
class FormatError : public InputError {
 public:
  using InputError::InputError;
};

/// Bytes that are sound, but in a coding from a later release.
class NewerFormat : public FormatError {
 public:
  using FormatError::FormatError;
};

}  // namespace record
}  // namespace kestrel
