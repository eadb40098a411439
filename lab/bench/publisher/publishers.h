// A run's publishers, each on threads of its own.
#pragma once

#include "lab/bench/publisher/publisher.h"

namespace kestrel::lab::publisher {

/// One for every 400,000 updates in the busiest second.
std::size_t publishers_needed(const workload::Updates& updates);

class Publishers {
 public:
  /// They start at once.
  explicit Publishers(PublisherSettings settings);
  Publishers(const Publishers&) = delete;
  Publishers& operator=(const Publishers&) = delete;
  ~Publishers() { request_stop(); }

  /// When the last of them ran out of updates, or Time::max(). Throws what one of them has thrown.
  [[nodiscard]] recording::Time ran_out_at() const;
  void request_stop() { stop_.request_stop(); }
  /// Stops them and waits for their last outcomes. Gives the processor time that they used.
  Duration finish();
  /// After finish(): about 20,000 of the keys that were changed last, and a sample of as many more.
  [[nodiscard]] std::vector<std::string> changed_keys() const;

 private:
  PublisherSettings settings_;
  std::deque<Publisher> publishers_;
  std::stop_source stop_;
  std::vector<std::shared_future<Duration>> runs_;
};

}  // namespace kestrel::lab::publisher
