// Who has lately written each field, so that what a closed connection left behind undoes nothing later.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/sequencer/admission_queue.h"

namespace kestrel::sequencer {

/// The last writes, in the order in which they were chosen for the log. Each is chained to the one before it
/// whose key has the same bucket, so noting one costs an append and a word. Publishers are kept apart, and
/// all that have no name count as one.
class RecentWrites {
 public:
  static constexpr std::size_t kWrites = std::size_t{1} << 19U;

  enum class Stage : std::uint8_t { kDropped, kChosen, kCommitted };

  /// Drops the batches that were chosen and did not commit.
  void begin_version();
  void chosen(const Waiting& batch, bool is_closed = false);
  void committed(const Waiting& batch);

  /// Whether another connection of its publisher has written one of the same fields, and may have sent that
  /// after `since`. Connections to one server that each closed before any reply to a write are taken in the
  /// order of their handshakes, unless the kernel's dates show otherwise.
  [[nodiscard]] bool written_after(const Waiting& batch, const Moment& since, Stage least = Stage::kChosen);
  /// The same for the writes whose keys are forgotten, which may have been any.
  [[nodiscard]] bool forgotten_after(const Waiting& batch, const Moment& since) const;

 private:
  /// Counts every write that has been noted, from 1.
  using Place = std::uint64_t;
  struct Sending {
    Connection connection;
    Instant received;  ///< By its origin's clock.
    Instant latest = Instant::min();
    Instant accepted = Instant::max();  ///< Its connection, if that closed before any reply to a write.

    /// `since` is a time at `origin`.
    [[nodiscard]] bool may_follow(OriginId origin, const Moment& since) const;
    /// The same, and it is of another connection than `batch`.
    [[nodiscard]] bool rivals(const Waiting& batch, const Moment& since) const;
  };
  /// The latest of some sendings, and the latest through any other connection than that one.
  struct LatestTwo {
    std::array<Sending, 2> sendings;

    void add(const Sending& sending);
  };
  struct NotedBatch {
    Sending sending;
    Sending bound;  ///< No earlier batch of its origin has later times.
    Ticket ticket = 0;
    Place first = 0;
    Place end = 0;
    Stage stage = Stage::kChosen;
    LatestTwo* forgotten = nullptr;  ///< Its publisher's.
  };
  struct Write {
    std::uint64_t key = 0;
    FieldMask fields = 0;
    NotedBatch* batch = nullptr;
    Place before = 0;  ///< In its bucket.
  };

  static constexpr std::size_t kBuckets = kWrites / 4;

  Write& at(Place place) { return writes_[(place - 1) % kWrites]; }
  /// No write before this one is of the batch's publisher, and of a batch for which `is_rival` holds. That
  /// holds for none that was sent before `since`.
  [[nodiscard]] Place first_rival(const Waiting& batch, const Moment& since, const auto& is_rival) const;
  /// Follows the chains of all the batch's keys side by side, so that their misses of the cache overlap.
  void prefetch_chains(const Batch& batch, Place first);
  /// Whether `is_rival` holds for a write of that key, from `first` on.
  bool any_write_of(std::uint64_t key, Place first, const auto& is_rival);
  void forget_before(Place place);

  std::vector<Write> writes_;  ///< A ring.
  std::vector<Place> newest_;  ///< By bucket.
  Place oldest_ = 1;
  Place next_ = 1;
  std::map<OriginId, std::deque<NotedBatch>> batches_;
  absl::flat_hash_map<std::pair<OriginId, Ticket>, NotedBatch*> chosen_;  ///< For this version.
  std::map<std::string, LatestTwo> forgotten_;
};

}  // namespace kestrel::sequencer
