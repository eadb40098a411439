// The batches that wait at the broadcaster, in an order that is fair among publishers.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/record/channel_set.h"
#include "server/sequencer/origin_clock.h"

namespace kestrel::sequencer {

struct Waiting {
  Submission submission;
  Instant arrived;
  Instant latest;                             ///< It was sent no later than this, by the broadcaster's clock.
  Instant forwarded;                          ///< When its request was made, by its origin's clock.
  std::optional<std::size_t> air_bytes;       ///< Known once it has been coded alone and did not fit.
  bool passed_over = false;                   ///< Its turn has come, but the version was too full for it.
  std::optional<ChannelIndex> tight;          ///< The channel whose air that counts, unless it is the link's.
  ChannelSet channels;                        ///< Those of the keys that it names.
  std::optional<std::uint32_t> routed_under;  ///< The version of the schema for which `channels` holds.
  bool must_uncouple = false;                 ///< It is a train whose writes need a verdict each.
  std::size_t judged = 0;                     ///< Its place among the batches that were chosen with it.
  std::size_t credit =
      0;  ///< The part of its weight for which batches that were refused have waited already.
  std::uint64_t taken_before = 0;  ///< The weight that had been taken from all queues when it came.

  [[nodiscard]] std::size_t cost() const { return submission.weight - credit; }
};

std::vector<Waiting> uncouple(const Waiting& train);

/// Names a queue.
using QueueKey = std::tuple<std::string, OriginId, std::uint64_t>;

/// A time at a batch's origin.
struct Moment {
  Instant at_origin;
  std::optional<Instant> earliest;  ///< The broadcaster's clock showed no less then, if that is known yet.
};

std::size_t total_weight(std::span<const Waiting> batches);
/// Moves to the end the batches that touch `channel`, and those that follow them in a queue or in writing a
/// key. Gives how many are left.
std::size_t move_to_end(std::vector<Waiting>& batches, ChannelIndex channel);
/// Whether the batches that write one key are in the order in which they were judged.
bool keeps_judged_order(std::span<const Waiting> batches);

/// Each publisher has a queue, or each connection where publishers have no names. A queue keeps its order,
/// and busy queues get equal weight through. Each origin's InflightBatches bounds its size.
class AdmissionQueue {
 public:
  using Test = std::function<bool(Waiting&)>;

  /// Skips any submission that has been added before, so that a request may be sent twice.
  void add(ForwardRequest request, Instant now);

  /// Takes batches in fair order for as long as `accept` agrees. One that was passed over goes first,
  /// unless it is known to need more than `room`. Otherwise a trickle of small batches, each of them ahead of
  /// a large one that must go alone, would keep that waiting for ever. Any nameless connection may be
  /// another's next, so a batch passes one that was sent earlier only if that one's connection has looked
  /// open since, or has closed and a batch has waited long. A queue is passed over from the first batch that
  /// is `held`, unless that marks it to be uncoupled.
  std::vector<Waiting> take(std::size_t room, Instant now, const Test& accept, const Test& held);
  /// Undoes the end of the last take().
  void put_back(std::vector<Waiting> batches);
  /// Takes up to `most` of the batches that arrived before `limit` and are `wanted`. That may mark a train to
  /// be uncoupled, and is then asked of each write. Its publisher's next batch of about the same weight keeps
  /// the turn for which the heaviest had waited, or one that must wait past the limit would never have it.
  /// Any that is `doomed` is taken from the front of its queue too, however new.
  std::vector<Waiting> take_older_than(Instant limit, std::size_t most, const Test& wanted,
                                       const Test& doomed);

  void for_each(const std::function<void(const Waiting&)>& visit) const;
  /// Whether its connection is known to have ended.
  [[nodiscard]] bool has_ended(const Waiting& batch) const;
  /// When its connection was certainly still open.
  [[nodiscard]] Moment open_until(const Waiting& batch) const;
  /// When its origin last said which connections had ended.
  [[nodiscard]] Moment last_word(const Waiting& batch) const;
  /// When that reached the broadcaster.
  [[nodiscard]] Instant origin_heard(const Waiting& batch) const;
  /// The newest batches, whose channels are not known yet. They stay where they are until a queue changes.
  std::vector<Waiting*> unrouted();
  /// Whether the next batch of any queue is heavier than that.
  [[nodiscard]] bool has_next_over(std::size_t weight) const;
  [[nodiscard]] std::size_t weight() const { return weight_; }

 private:
  struct PublisherQueue {
    std::uint64_t served = 0;
    std::uint64_t first_served = 0;  ///< Where it started.
    std::deque<Waiting> batches;
  };
  struct Credit {
    std::size_t weight = 0;  ///< Of the batch that earned it.
    std::size_t earned = 0;
    Instant arrived;
  };
  struct Origin {
    Ticket last_ticket = 0;
    Ticket first_open = 0;
    OriginClock clock;
    Instant heard;
  };

  void uncouple_first(PublisherQueue& queue);
  void keep_turn(const PublisherQueue& queue);
  std::size_t take_credit(const Submission& submission, Instant now);
  void forget_old_ends(Instant now);
  PublisherQueue& queue_for(const Submission& submission);
  /// Batches that were sent until then may go in any order.
  [[nodiscard]] Instant horizon(Instant now) const;

  std::map<QueueKey, PublisherQueue> queues_;
  std::map<OriginId, Origin> origins_;
  std::map<PublisherId, Credit> credits_;
  std::uint64_t served_ = 0;  ///< Where a queue that was idle starts, so that it has saved up nothing.
  std::uint64_t taken_ = 0;
  std::size_t weight_ = 0;
  /// When each was last said to have, for as long as a batch may wait.
  std::map<Connection, Instant> ended_;
  std::deque<std::pair<Instant, Connection>> ends_by_age_;
};

}  // namespace kestrel::sequencer
