// Why there is no answer yet, how the terminal is doing, and what calls throw. All are plain values.
#pragma once

#include <stdexcept>

#include "kestrel/answer.h"

namespace kestrel {
inline namespace v1 {

enum class Readiness : std::uint8_t {
  kLive,
  kWaiting,  ///< The feed is heard, or may yet be, and the answer is on its way.
  kStale,    ///< The terminal cannot vouch for what it holds.
};

enum class Cause : std::uint8_t {
  kNone,
  // Waiting.
  kTuningIn,
  kCollecting,
  kSavingFloor,
  kAwaitingMark,  ///< The time that a snapshot names has not come.
  kContended,     ///< Other calls on this terminal keep returning later versions first.
  // Stale.
  kNoSignal,
  kUnknownFormat,
  kWrongKey,
  kOtherFeed,
  kGap,
  kTooOld,
  kClockSkew,
  kOldLineage,   ///< Only a history that a restore has replaced is on air.
  kWeakSignal,   ///< So much is lost that a read cannot be expected to end until the signal improves.
  kNoTerminal,   ///< The terminal to which this one is attached has ended, or does not answer.
  kNotEntitled,  ///< The feed is encrypted, and the terminal has no seat for the channel.
  kAwaitingKey,  ///< It has one, whose key has yet to come on the air.
};

/// Why a snapshot can no longer be read.
enum class AbortCause : std::uint8_t {
  kOther,          ///< The program threw it.
  kTooOld,         ///< Older than 1.6 announced cycles, from 10 to 160 s, less the clock bound.
  kNoOldVersions,  ///< It needed old versions that have left the air, or that did not air in time.
  kTimeMissed,  ///< The terminal lacks the version of the time that was named, or has returned a later one.
  kNewLineage,
};

/// Stable lower-case names, such as "waiting" and "no_signal".
std::string_view name_of(Readiness readiness);
std::string_view name_of(Cause cause);
std::string_view name_of(FieldInfo::Type type);
std::string_view name_of(KeyStatus status);
std::string_view name_of(Route route);
std::string_view name_of(AbortCause cause);

struct Progress {
  Readiness readiness = Readiness::kLive;
  Cause cause = Cause::kNone;
  std::string reason;  ///< A sentence for people.
  std::size_t records_held = 0;
  std::size_t records_wanted = 0;
  std::chrono::nanoseconds expected_wait{};  ///< Zero if unknown.
};

/// A named count for monitoring. The daemon serves them as metrics. The views last as long as the program.
struct Reading {
  std::string_view name;
  std::string_view meaning;
  bool cumulative = true;  ///< It only ever rises.
  std::uint64_t value = 0;
};

struct ChannelStatus {
  std::string name;
  std::optional<Progress> progress;  ///< Of a read of this channel alone. Nothing if it is not heard.
  std::uint64_t version = 0;         ///< It is below the terminal's while the channel is left behind.
  std::chrono::nanoseconds cycle{};
  std::uint64_t records = 0;
  std::uint64_t pages_on_air = 0;
  std::uint64_t pages_held = 0;
  std::uint64_t cache_bytes = 0;
  std::uint64_t datagrams = 0;
  std::uint64_t gaps = 0;
  /// It has read the reports of every field group up to this version. Zero after it has started or skipped a
  /// report, until every page has aired again.
  std::uint64_t whole_version = 0;
};

struct TerminalStatus {
  Progress progress;  ///< Live only if every channel that is heard is. Its records are not counted.
  Stamp stamp;        ///< The newest version heard, without its silent publishers.
  std::chrono::nanoseconds cycle{};
  std::chrono::nanoseconds clock_skew{};
  std::vector<Reading> readings;
  std::vector<std::string> warnings;  ///< Things to fix, such as a small socket buffer or a failing disk.
  /// The age at which a snapshot ends. The doubt about the clock has been taken off.
  std::chrono::nanoseconds oldest_allowed{};
  std::vector<ChannelStatus>
      channels;           ///< All of the feed's, by number. Empty until the feed has been heard.
  bool attached = false;  ///< All this is of a terminal that is reached over its local socket.

  /// Throws Refused if there is no such reading.
  [[nodiscard]] std::uint64_t reading(std::string_view name) const;
};

struct TerminalEvent {
  enum class Kind : std::uint8_t {
    kReadable,      ///< Answers now come from this version. Versions that arrive together give one event.
    kGapOpened,     ///< Nothing is served from here on.
    kGapRepaired,   ///< Every missed version arrived, and the whole cache is good.
    kGapAbandoned,  ///< The terminal skipped ahead. Every item is suspect until revalidated or reloaded.
    kNewLineage,    ///< The cache was dropped for a new history. One that keeps it is no event.
    kEventsLost,    ///< The listener fell behind, and events before this one were dropped.
    /// Keys and the first group are served again. The gap stays open for the other groups.
    kFirstGroupResumed,
  };
  Kind kind = Kind::kReadable;
  BootTime at;
  std::uint64_t lineage = 0;
  std::uint64_t version = 0;  ///< The terminal's version after the event, or for a gap its channel's.
  std::uint8_t channel = 0;   ///< The number of a gap's channel. Reads of the others go on.
};

class TerminalError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The deadline passed while the terminal was waiting or stale.
class Unavailable : public TerminalError {
 public:
  explicit Unavailable(Progress last);
  [[nodiscard]] const Progress& progress() const { return progress_; }

 private:
  Progress progress_;
};

/// A stop was requested, or the terminal was closed.
class Cancelled : public TerminalError {
 public:
  using TerminalError::TerminalError;
};

/// A pinned snapshot can no longer be read. Another may be pinned.
class Aborted : public TerminalError {
 public:
  explicit Aborted(const std::string& reason, AbortCause cause = AbortCause::kOther)
      : TerminalError(reason), cause_(cause) {}
  [[nodiscard]] AbortCause cause() const { return cause_; }

 private:
  AbortCause cause_;
};

/// It fails until its cause changes: an unknown field, more than the cache can hold, or bad settings.
class Refused : public TerminalError {
 public:
  using TerminalError::TerminalError;
};

}  // namespace v1
}  // namespace kestrel
