// The batches that wait at the broadcaster, in an order that is fair among publishers.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "server/sequencer/submission.h"

namespace kestrel::sequencer {

struct Waiting {
  Submission submission;
  Instant arrived;
  std::uint64_t place = 0;               ///< Among all that have arrived.
  FeedTime accepted;                     ///< As its request has it.
  std::optional<std::size_t> air_bytes;  ///< Known once it has been coded alone and did not fit.
  bool passed_over = false;              ///< Its turn has come, but the version was too full for it.
};

std::size_t total_weight(const std::vector<Waiting>& batches);

/// Each publisher has a queue, or each connection where publishers have no names. A queue keeps its order,
/// and busy queues get equal weight through. Each origin's InflightBatches bounds its size.
class AdmissionQueue {
 public:
  using Test = std::function<bool(const Waiting&)>;

  /// Skips any submission that has been added before, so that a request may be sent twice.
  void add(ForwardRequest request, Instant now);

  /// Takes batches in fair order for as long as `accept` agrees. One that was passed over goes first,
  /// unless it is known to need more than `room`. Otherwise a trickle of small batches, each of them ahead of
  /// a large one that must go alone, would keep that waiting for ever. Before even that goes what is left of
  /// a nameless connection that has ended, since any other may be its publisher's next, but only
  /// while no batch has waited long. A queue is passed over from the first batch that is `held`.
  std::vector<Waiting> take(std::size_t room, Instant now, const Test& accept, const Test& held);
  /// Undoes the end of the last take().
  void put_back(std::vector<Waiting> batches);
  /// Takes up to `most` of the batches that arrived before `limit`.
  std::vector<Waiting> take_older_than(Instant limit, std::size_t most);

  /// Whether its connection is known to have ended.
  [[nodiscard]] bool has_ended(const Waiting& batch) const;
  [[nodiscard]] std::size_t weight() const { return weight_; }

 private:
  using QueueKey = std::tuple<std::string, OriginId, std::uint64_t>;
  struct PublisherQueue {
    std::uint64_t served = 0;
    std::deque<Waiting> batches;
    std::uint64_t ended = UINT64_MAX;  ///< Its place among the connections that have.
  };

  PublisherQueue& queue_for(const Submission& submission);

  std::map<QueueKey, PublisherQueue> queues_;
  std::map<OriginId, Ticket> last_tickets_;
  std::uint64_t served_ = 0;  ///< Where a queue that was idle starts, so that it has saved up nothing.
  std::size_t weight_ = 0;
  std::uint64_t endings_ = 0;
  std::uint64_t arrivals_ = 0;
  std::map<Connection, Instant>
      ended_;  ///< When each was last said to have, for as long as a batch may wait.
};

}  // namespace kestrel::sequencer
