// Hands packets to another thread, in batches, a fixed time after they arrived.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/record/bytes.h"
#include "lab/bench/recording/run_clock.h"

namespace kestrel::lab::link {

class DelayLine {
 public:
  using Receiver = std::function<void(std::span<Bytes> packets, std::span<const recording::Time> arrivals)>;

  /// Destruction hands over what is left without delay.
  DelayLine(Duration delay, Duration tick, Receiver receiver)
      : receiver_(std::move(receiver)), thread_([this, delay, tick](const std::stop_token& stop) {
          for (Instant next = os::local_now(); !stop.stop_requested(); os::sleep_until(next)) {
            next = os::local_now() + tick;
            hand_over(recording::now() - delay);
          }
          hand_over(recording::Time::max());
        }) {}

  /// Gives false if the receiver is too far behind to take it.
  bool push(Bytes packet, recording::Time arrival) {
    const std::scoped_lock lock(mutex_);
    if (queue_.size() >= kMostPackets) return false;
    queue_.emplace_back(std::move(packet), arrival);
    return true;
  }

 private:
  static constexpr std::size_t kMostPackets = 200'000;

  void hand_over(recording::Time arrived_by) {
    std::vector<Bytes> packets;
    std::vector<recording::Time> arrivals;
    std::unique_lock lock(mutex_);
    for (; !queue_.empty() && queue_.front().second <= arrived_by; queue_.pop_front()) {
      packets.push_back(std::move(queue_.front().first));
      arrivals.push_back(queue_.front().second);
    }
    lock.unlock();
    if (!packets.empty()) receiver_(packets, arrivals);
  }

  Receiver receiver_;
  std::mutex mutex_;
  std::deque<std::pair<Bytes, recording::Time>> queue_;
  std::jthread thread_;
};

}  // namespace kestrel::lab::link
