// The rule that keeps what a closed connection left behind from undoing what its publisher wrote next.
#pragma once

#include "server/sequencer/logged_writes.h"
#include "server/sequencer/racing_writes.h"
#include "server/sequencer/recent_writes.h"
#include "server/sequencer/retry_table.h"

namespace kestrel::sequencer {

/// A batch commits over another connection's write to the same field only if its own connection was still
/// open after that write was sent. Where the batch waited meanwhile, and for how long, makes no difference.
///
/// A connection that has closed was open until its last round trip. One that has not was open until its
/// origin's last word. journal/closed-connections.md has the reasons.
class ClosedConnections {
 public:
  enum class Verdict : std::uint8_t {
    kMayCommit,
    kWaits,      ///< For its origin's next word, or for a close.
    kClosed,     ///< It might undo a later write.
    kUnvouched,  ///< So it might, and its origin has fallen silent.
  };

  explicit ClosedConnections(LoggedWrites earlier) : earlier_(std::move(earlier)) {}

  void begin_version();
  /// For each batch in the order of the version.
  Verdict judge(const Waiting& batch, const AdmissionQueue& queue, const RetryTable& retries, Instant now);
  void chosen(const Waiting& batch, const AdmissionQueue& queue) {
    writes_.chosen(batch, queue.has_ended(batch));
  }
  void committed(const Waiting& batch) { writes_.committed(batch); }

 private:
  /// False only if it is known that no other connection has written its fields since it was `open`.
  [[nodiscard]] bool may_undo(const Waiting& batch, const Moment& open, RecentWrites::Stage least);
  [[nodiscard]] Verdict judge_closed(const Waiting& batch, const AdmissionQueue& queue, Instant now);
  [[nodiscard]] Verdict judge_open(const Waiting& batch, const AdmissionQueue& queue, Instant now);

  LoggedWrites earlier_;  ///< Before this epoch.
  RecentWrites writes_;
  RacingWrites racing_;
  /// Nameless batches that were sent after one that waits would only give it more to wait for.
  Instant waiting_from_ = Instant::max();
};

}  // namespace kestrel::sequencer
