// What a host, which runs a terminal, and its guests, which are attached to it, say to each other.
//
// The host sends a Welcome on each new connection, and the guest its session's secret. Then the guest makes
// one call at a time there: the objects that it has let go, its timeout, and one of the structs below. The
// host replies with any number of frames of progress, and one that ends the call. Hanging up cancels a call.
#pragma once

#include "terminal/sharing/codec.h"
#include "terminal/types/terminal_types.h"

namespace kestrel::sharing {

using namespace std::chrono_literals;

inline constexpr std::size_t kMostCallBytes = std::size_t{32} << 20U;
/// How often either end looks up from a wait.
inline constexpr Duration kHeartbeat = 100ms;
/// A host that has shown no sign of life for this long is taken for paused.
inline constexpr Duration kSilence = 500ms;
/// How long an answer in shared memory is good for. A paused host cannot see a gap, so this is short.
inline constexpr Duration kBoardLife = 100ms;

/// A watch or a snapshot. The guest numbers them from 1 within its session.
using ObjectId = std::uint64_t;

/// It comes with the descriptor of the host's Bulletin.
struct Welcome {
  std::uint64_t host = 0;  ///< Drawn at random for each run.
  Instant now;
  bool is_daemon = false;
};

/// The terminal's Editions when it gave an answer.
struct Warrant {
  std::uint64_t floor = 0;
  std::uint64_t revocations = 0;
};

/// The answer is flat.
struct Warranted {
  Warrant warrant;
  Answer answer;
};

enum class CallKind : std::uint8_t {
  kJoin,
  kRelease,
  kRead,
  kPin,
  kRetry,
  kWatch,
  kLook,
  kFeed,
  kStatus,
  kEvents,
  kFinish
};
enum class ReplyKind : std::uint8_t { kResult, kProgress, kUnavailable, kAborted, kRefused };

struct Failure {
  std::string reason;
  AbortCause cause = AbortCause::kOther;
};

struct ReadCall {
  static constexpr CallKind kKind = CallKind::kRead;
  using Result = Warranted;
  ObjectId snapshot = 0;  ///< Zero for the newest version.
  core::Query query;
  Duration
      hold{};  ///< Asks that no later version leave for this long, or until the snapshot ends or has to wait.
};

struct PinCall {
  static constexpr CallKind kKind = CallKind::kPin;
  using Result = bool;
  ObjectId snapshot = 0;
  core::PinStart start;
};

struct RetryCall {
  static constexpr CallKind kKind = CallKind::kRetry;
  using Result = bool;  ///< Whether the next try should wait.
  ObjectId snapshot = 0;
};

/// Ends a function transaction. It is unavailable while what that read is stale.
struct FinishCall {
  static constexpr CallKind kKind = CallKind::kFinish;
  using Result = bool;  ///< False if a later version has left the host.
  Stamp stamp;
};

struct WatchCall {
  static constexpr CallKind kKind = CallKind::kWatch;
  using Result = bool;  ///< Whether the cache turned out to have no room for it.
  ObjectId watch = 0;
  core::Query query;
  Duration refresh{};
};

/// One try at a watch's answer, which also keeps its board fresh for a while.
struct LookCall {
  static constexpr CallKind kKind = CallKind::kLook;
  struct Result {
    Warranted given;
    std::uint64_t board = 0;  ///< If it is a new one, its descriptor comes too.
  };
  ObjectId watch = 0;
  std::uint64_t board = 0;  ///< The serial of the one that the guest has, or zero.
};

struct FeedCall {
  static constexpr CallKind kKind = CallKind::kFeed;
  using Result = FeedInfo;
};

struct StatusCall {
  static constexpr CallKind kKind = CallKind::kStatus;
  using Result = TerminalStatus;
};

struct EventsCall {
  static constexpr CallKind kKind = CallKind::kEvents;
  struct Result {
    std::vector<TerminalEvent> events;
    std::uint64_t next = 0;
  };
  std::optional<std::uint64_t> next;  ///< Nothing for the oldest that is kept.
};

/// It is a part of each socket's name, so releases that would misread each other never meet.
std::uint32_t protocol_digest();

std::uint64_t random_secret();

}  // namespace kestrel::sharing
