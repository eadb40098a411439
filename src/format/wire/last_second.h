// The bytes sent in the last second, which is what a link's rate limits.
#pragma once

#include <deque>

#include "base/record/basics.h"

namespace kestrel::wire {

class LastSecond {
 public:
  void add(Instant at, std::size_t bytes) {
    packets_.emplace_back(at, bytes);
    bytes_ += bytes;
  }

  std::size_t bytes(Instant now) {
    for (; !packets_.empty() && now - packets_.front().first >= std::chrono::seconds(1);
         packets_.pop_front()) {
      bytes_ -= packets_.front().second;
    }
    return bytes_;
  }

 private:
  std::deque<std::pair<Instant, std::size_t>> packets_;
  std::size_t bytes_ = 0;
};

}  // namespace kestrel::wire
