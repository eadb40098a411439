// The batches that this server has accepted and not yet answered. It owns no thread or clock.
#pragma once

#include <map>
#include <set>

#include "server/ingest/replay_meter.h"
#include "server/sequencer/capacity.h"
#include "server/sequencer/entry.h"

namespace kestrel::ingest {

/// A batch is offered to one epoch at a time, and the log says what became of it. So once an entry of a later
/// epoch has been applied, a batch with no outcome certainly did not commit, and can be offered again.
///
/// A publisher that loses its connection sends its writes again elsewhere, and then newer ones. So no batch
/// is offered after an earlier one of its stream had an unknown outcome, or after this server was out of
/// touch.
class InflightBatches {
 public:
  using Done = std::function<void(publishers::Receipt)>;
  /// Receipts for the caller to deliver once it holds no lock.
  using Replies = std::vector<std::pair<Done, publishers::Receipt>>;

  explicit InflightBatches(sequencer::OriginId origin) : origin_(origin) {}

  void submit(std::uint64_t stream, Batch batch, Done done, Instant now, Replies& replies,
              const publishers::ClosedTest& closed = nullptr);
  /// The stream's connection has ended, so its batches are held only briefly.
  void hurry(std::uint64_t stream);
  /// The next batches for broadcaster(). Gives nothing while the log stands still, so that they stay
  /// refusable. While the broadcaster has some, a request also follows each that had any, and each entry, to
  /// say which connections are still open.
  std::optional<sequencer::ForwardRequest> take_request(Instant now);
  /// Whether a request that could not be delivered is still worth sending.
  [[nodiscard]] bool awaits(const sequencer::ForwardRequest& request) const;

  /// Call for every entry, in order.
  void applied(const sequencer::Entry& entry, Instant now, Replies& replies);
  /// The last entry's broadcaster has stood down. What it was offered may still be in the log.
  void epoch_ended() { last_entry_.reset(); }
  void heard(Lineage lineage, const sequencer::Watermarks& watermarks, Replies& replies);
  void expire(Instant now, Replies& replies);
  /// Answers every batch at once. For when entries are skipped, or the server stops.
  void abandon(const std::string& reason, Replies& replies);

  [[nodiscard]] const std::string& broadcaster() const { return broadcaster_; }
  [[nodiscard]] std::size_t size() const { return open_.size() + unheard_count_; }
  /// How often this server has been out of touch, or has skipped entries.
  [[nodiscard]] std::uint64_t lapses() const { return lapses_; }

 private:
  struct Open {
    sequencer::Submission submission;
    Done done;
    Instant accepted;
    unsigned lost_with = 0;  ///< How many broadcasters have failed while they may have had it.
  };
  struct Unheard {
    publishers::Receipt receipt;
    Done done;
    Instant accepted;
    std::uint64_t stream = 0;
  };
  /// A stream is kept while it has open batches.
  struct Stream {
    std::size_t open = 0;
    Duration hold_limit = sequencer::kHoldLimit;
    sequencer::Ticket last = 0;
    bool broken = false;
    publishers::ClosedTest closed;
  };
  using OpenBatches = std::map<sequencer::Ticket, Open>;

  /// For a train of which the log has an outcome for one write.
  void uncouple(OpenBatches::iterator train);
  Done close(OpenBatches::iterator open);
  /// Answers a batch whose outcome is unknown, which makes the server close its connection.
  void give_up(std::uint64_t stream, Done done, const char* reason, Replies& replies);
  /// The same for one whose reply waited for the air in vain, unless that was a refusal.
  void give_up(const Unheard& batch, Replies& replies);
  /// Refuses the held batches of the streams that have been given up, in one pass for any number of those.
  void refuse_behind_unknown(Replies& replies);
  /// Refuses those of the batches that no epoch holds which may wait no longer.
  void refuse_held(Instant now, Replies& replies);
  void settle(const sequencer::Outcome& outcome, const sequencer::Entry& entry, Replies& replies);

  sequencer::OriginId origin_;
  sequencer::Ticket last_ticket_ = 0;
  sequencer::Ticket offered_ = 0;   ///< Batches up to this ticket may be in the hands of the present epoch.
  sequencer::Ticket outdated_ = 0;  ///< Batches up to this ticket waited while the server was out of touch.
  Version version_ = 0;
  Lineage lineage_ = 0;
  Epoch epoch_ = 0;
  std::string broadcaster_;
  std::optional<Instant> last_entry_;  ///< None if its epoch is known to have ended.
  Instant made_;                       ///< The last request.
  bool word_due_ = false;              ///< A request is to be made even if it has no batch.
  bool newly_broken_ = false;          ///< A stream has been given up, and may still have held batches.
  std::size_t weight_ = 0;
  std::uint64_t lapses_ = 0;
  ReplayMeter replay_;
  std::map<std::uint64_t, Stream> streams_;
  OpenBatches open_;
  std::set<std::uint64_t> newly_ended_;  ///< Streams of whose end the broadcaster has yet to be told.
  /// By the bits of the channels that they wait for, so that a late channel costs the others nothing.
  std::map<std::uint16_t, std::multimap<Version, Unheard>> unheard_;
  std::size_t unheard_count_ = 0;
};

}  // namespace kestrel::ingest
