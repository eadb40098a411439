// Tells from the amount of a connection's input that it was open.
#pragma once

#include <utility>

#include "base/record/basics.h"

namespace kestrel::resp {

/// A publisher that goes on to send more than any backlog had not closed its connection.
class BacklogGauge {
 public:
  /// More than the publisher's socket and the network hold.
  static constexpr std::uint64_t kMostBytes = std::uint64_t{16} << 20U;

  /// Gives a time at which it was open. `unread` says how much this machine's socket still holds.
  Instant note_read(std::size_t bytes, Instant now, const auto& unread) {
    read_since_mark_ += bytes;
    if (read_since_mark_ < unread_at_mark_ + kMostBytes) return Instant::min();
    read_since_mark_ = 0;
    unread_at_mark_ = unread();
    return std::exchange(mark_, now);
  }

 private:
  Instant mark_ = Instant::min();
  std::uint64_t unread_at_mark_ = 0;
  std::uint64_t read_since_mark_ = 0;
};

}  // namespace kestrel::resp
