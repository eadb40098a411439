// One publisher's share of the updates, spelled as RESP ahead of time on a thread of their own.
#pragma once

#include <condition_variable>
#include <deque>
#include <future>

#include "lab/workload/updates.h"

namespace kestrel::lab::publisher {

/// Enough that spelling a batch of 50,000 records holds up no other.
inline constexpr std::size_t kUsualAheadBytes = std::size_t{16} << 20U;

class SpelledBatches {
 public:
  /// Spells the lines `first`, `first + step` and so on. `updates` must outlive it.
  SpelledBatches(const workload::Updates& updates, std::string key_field, std::size_t first, std::size_t step,
                 std::size_t most_bytes);
  SpelledBatches(const SpelledBatches&) = delete;
  SpelledBatches& operator=(const SpelledBatches&) = delete;
  ~SpelledBatches() { stop_.request_stop(); }

  /// The next line's commands, or nothing if they are not ready. Throws what reading the updates threw.
  std::optional<std::string> take();
  /// Ends the thread, and gives the processor time that it used.
  Duration stop();

 private:
  void push(std::string commands);

  std::size_t most_bytes_;
  std::mutex mutex_;
  std::condition_variable_any room_;
  std::deque<std::string> ready_;
  std::size_t bytes_ = 0;
  std::stop_source stop_;
  std::shared_future<Duration> spelling_;
};

}  // namespace kestrel::lab::publisher
