// The terminal's open reads and pins, kept attached to whichever replica is current.
#pragma once

#include "terminal/pins.h"
#include "terminal/read.h"

namespace kestrel {

class OpenReads {
 public:
  /// Open reads may take this much of the cache between them.
  explicit OpenReads(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  /// Throws InputError.
  ReadId add(Query query);
  /// Here and in refresh(), `replica` may be null.
  void close(ReadId id, Replica* replica);
  /// Brings a read up to date with the replica. Throws InputError if it is not open.
  Read& refresh(ReadId id, Replica* replica);
  [[nodiscard]] Pins& pins() { return pins_; }

  /// Call after each batch of frames. Refuses the newest reads while they take too much of the cache.
  void maintain(Replica& replica);
  /// `answerable` says whether a snapshot may be taken at this commit.
  void committed(Replica& replica, bool answerable);
  void take(Replica& replica, const HistoryFrame& frame);
  void forget_replica();
  /// How many times maintain() has found that a read has all its records at last.
  [[nodiscard]] std::uint64_t completions() const { return completions_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  void follow_pin(Read& read, Replica& replica);
  void protect_scans(Replica& replica);

  std::size_t most_bytes_;
  std::map<ReadId, Read> reads_;
  ReadId last_id_ = 0;
  std::uint64_t completions_ = 0;
  Pins pins_;
};

}  // namespace kestrel
