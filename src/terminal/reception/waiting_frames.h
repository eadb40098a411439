// Pages and rows that have come before the cache can take them, in the order in which they came.
#pragma once

#include <deque>

#include "format/wire/frames.h"

namespace kestrel::core {

class WaitingFrames {
 public:
  struct Waiting {
    Bytes bytes;
    Version version = 0;
    Instant arrival;

    /// It has views of `bytes`.
    [[nodiscard]] wire::Frame frame() const {
      Reader in(bytes);
      return wire::read_frame(in).value();
    }
  };

  void push(const wire::Frame& frame, Version version, Instant arrival) {
    Bytes& bytes = frames_.emplace_back(Waiting{.version = version, .arrival = arrival}).bytes;
    wire::write_frame(bytes, frame);
    bytes_ += bytes.size();
  }
  Waiting pop() {
    Waiting oldest = std::move(frames_.front());
    frames_.pop_front();
    bytes_ -= oldest.bytes.size();
    return oldest;
  }
  [[nodiscard]] bool empty() const { return frames_.empty(); }
  [[nodiscard]] const Waiting& oldest() const { return frames_.front(); }
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }

 private:
  std::deque<Waiting> frames_;
  std::size_t bytes_ = 0;
};

}  // namespace kestrel::core
