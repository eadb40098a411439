// Decides which packets the link can carry, and finds the busiest second of all that was sent.
#pragma once

#include <algorithm>
#include <deque>

#include "lab/bench/recording/run_clock.h"

namespace kestrel::lab::link {

/// The bytes of the last second.
class SlidingSecond {
 public:
  std::uint64_t bytes(recording::Time at) {
    for (; !packets_.empty() && at - packets_.front().first >= std::chrono::seconds(1);
         packets_.pop_front()) {
      bytes_ -= packets_.front().second;
    }
    return bytes_;
  }
  void add(recording::Time at, std::size_t bytes) {
    packets_.emplace_back(at, bytes);
    bytes_ += bytes;
  }

 private:
  std::deque<std::pair<recording::Time, std::size_t>> packets_;
  std::uint64_t bytes_ = 0;
};

/// No second may hold more than the rate, and no burst may run further ahead of it than a modem's queue.
class RateLimit {
 public:
  RateLimit(std::uint64_t bits_per_second, std::size_t max_packet_bytes)
      : bytes_per_second_(bits_per_second / 8),
        queue_(std::max(kQueue, time_for(kQueuePackets * max_packet_bytes))) {}

  /// `bytes` counts IP and UDP headers.
  bool admit(recording::Time at, std::size_t bytes) {
    offered_.add(at, bytes);
    busiest_second_ = std::max(busiest_second_, offered_.bytes(at));
    if (carried_.bytes(at) + bytes > bytes_per_second_ || busy_until_ - at > queue_) return false;
    carried_.add(at, bytes);
    busy_until_ = std::max(busy_until_, at) + time_for(bytes);
    return true;
  }

  [[nodiscard]] std::uint64_t busiest_second_bytes() const { return busiest_second_; }

 private:
  static constexpr Duration kQueue = std::chrono::milliseconds(100);
  static constexpr std::size_t kQueuePackets = 16;

  [[nodiscard]] Duration time_for(std::size_t bytes) const {
    return from_seconds(static_cast<double>(bytes) / static_cast<double>(bytes_per_second_));
  }

  std::uint64_t bytes_per_second_;
  Duration queue_;
  SlidingSecond offered_;
  SlidingSecond carried_;
  recording::Time busy_until_;
  std::uint64_t busiest_second_ = 0;
};

}  // namespace kestrel::lab::link
