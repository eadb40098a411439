// The terminal's open reads and pins, kept attached to whichever local cache is current.
#pragma once

#include "terminal/core/pins.h"
#include "terminal/core/read.h"

namespace kestrel::core {

class OpenReads {
 public:
  /// Open reads may take this much of the cache between them.
  explicit OpenReads(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  /// Throws InputError.
  ReadId add(Query query);
  /// Here and in refresh(), `local cache` may be null.
  void close(ReadId id, LocalCache* cache);
  /// Brings a read up to date with the local cache. Throws InputError if it is not open.
  Read& refresh(ReadId id, LocalCache* cache);
  [[nodiscard]] Pins& pins() { return pins_; }

  /// Call after each batch of frames. Refuses the newest reads while they take too much of the cache.
  void maintain(LocalCache& cache);
  /// `answerable` says whether a snapshot may be taken at this commit.
  void committed(LocalCache& cache, bool answerable);
  void take(LocalCache& cache, const wire::HistoryFrame& frame);
  void forget_cache();
  /// How many times maintain() has found that a read has all its records at last.
  [[nodiscard]] std::uint64_t completions() const { return completions_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  void follow_pin(Read& read, LocalCache& cache);
  void protect_scans(LocalCache& cache);

  std::size_t most_bytes_;
  std::map<ReadId, Read> reads_;
  ReadId last_id_ = 0;
  std::uint64_t completions_ = 0;
  Pins pins_;
};

}  // namespace kestrel::core
