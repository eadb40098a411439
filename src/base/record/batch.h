// What a publisher asks for, in terms of keys.
#pragma once

#include <optional>
#include <utility>

#include "base/record/command_list.h"
#include "base/record/load_step.h"
#include "base/record/publisher_id.h"

namespace kestrel {
inline namespace record {

struct CommandResult {
  std::uint32_t count = 0;  ///< Fields that gained a value, fields cleared, or keys delisted or found.
  /// A read has the record, unless the key is absent. A kAdd has the sum, and a kAppend both parts of its id.
  Row row;
  /// Whether the key is now listed, if the command changed that. A receipt does not keep it.
  std::optional<bool> listed;
};

/// Of a batch's commands, as its publisher sent them. Zero stands for one that is not known.
using BatchDigest = std::uint64_t;

constexpr bool known_to_differ(BatchDigest left, BatchDigest right) {
  return left != 0 && right != 0 && left != right;
}

/// The second word of the error for a batch that may pass in smaller parts.
inline constexpr std::string_view kTooLargeCode = "TOOLARGE";

inline std::string too_large(const std::string& reason) {
  return std::string(kTooLargeCode) + " " + reason + ": split it";
}

/// Of a connection that has had no reply to a write, and so may be one that writes and closes at once. The
/// times are by the local clock of its server.
struct Opening {
  Instant accepted;     ///< A server accepts connections in the order of their handshakes.
  Instant likely_open;  ///< It was probably open until then, though a handshake is dated only to a tick.
  FeedTime wall;        ///< The server's wall clock at `accepted`.

  [[nodiscard]] FeedTime wall_at(Instant time) const { return wall + (time - accepted); }
};

/// Commands that commit together or not at all.
struct Batch {
  std::string publisher;  ///< The authenticated name. Empty on a feed without credentials.
  /// The run and the number that KESTREL.BATCH gave, which make a retry apply once.
  std::optional<std::pair<std::string, std::uint64_t>> sequence;
  CommandList commands;
  std::vector<LoadStep> load_steps;
  std::vector<SourceClaim> claims;
  bool opens_run = false;  ///< It is KESTREL.OPEN, and has no commands.
  /// The server that took it has refused it, and only asks whether an earlier try of its number committed.
  bool spoilt = false;
  BatchDigest digest = 0;          ///< Tells a retry from another batch under the same number.
  BatchDigest digest_before = 0;   ///< That of the number before, if its connection sent that just before it.
  bool counts_from_start = false;  ///< Its connection has just sent every number from 1 up to it.
  bool alive = false;              ///< It is PING ALIVE, and has no commands.
  // By the local clock of the server that took the batch.
  Instant received;       ///< When it reached that machine, so it was sent no later.
  Instant open_until;     ///< Its publisher had certainly not closed its connection by then.
  Duration round_trip{};  ///< Between its publisher's machine and that one.
  Duration transit{};     ///< The longest that it can have been on its way there.
  std::optional<Opening> opening;

  // What the server that took the batch relied on. Its view may be old, so the broadcaster checks each.
  std::uint64_t credential = 0;  ///< The fingerprint of the publisher's. Zero on a feed without credentials.
  std::uint64_t rights = 0;      ///< A digest of the rights that it was checked against.
  std::string utc_offset;        ///< The feed's remembered one, if a time in ISO 8601 was read with it.
  PublisherId publisher_id = kAnonymous;  ///< Whose runs it may name.
  std::optional<FeedTime> reopens;        ///< From KESTREL.SESSION. One that is past opens the session.
  /// It is a train: plain writes of one key each, which came together and travel as one. They are uncoupled
  /// as soon as they might not all have the same outcome.
  bool is_train = false;
};

}  // namespace record
}  // namespace kestrel
