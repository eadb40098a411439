// The air of one channel, or the keys, from where a relay's answer lacked a vital datagram.
//
// Repair mends ordinary loss, but the first datagram that a filter drops looks the same. So that air is in
// doubt until later answers show that the channel comes again, and datagrams of that size too.
#pragma once

#include <list>
#include <memory>

#include "base/record/bytes.h"

namespace kestrel::uplink {

class DoubtedAir {
 public:
  /// The channel's part of what one answer speaks for.
  struct Stretch {
    std::int64_t vital = 0;   ///< So many were sent.
    std::size_t largest = 0;  ///< Of those.
    std::vector<std::shared_ptr<Bytes>> datagrams;
  };
  /// What the answer says of the whole link.
  struct Answered {
    Instant after;
    Instant until;
    std::size_t lost_bytes = 0;
    std::size_t passed_size = 0;  ///< Some datagram of at least this size has been repeated.
    bool is_lost = false;         ///< It vouches for none of this stretch.
  };

  /// `missed` of its vital datagrams were not repeated. Moves what is no longer in doubt to `repeated`.
  void add(Stretch stretch, std::int64_t missed, const Answered& link, std::vector<Bytes>& repeated);
  /// What is in doubt counts as lost.
  void lose_all();

  /// Nothing that was sent up to then is in doubt.
  [[nodiscard]] Instant sure_until() const { return held_.empty() ? Instant::max() : held_.front().after; }
  [[nodiscard]] Instant lost_until() const { return lost_until_; }
  /// No datagram as large as one that was lost has come since.
  [[nodiscard]] bool awaits_size() const { return needed_size_ > 0; }
  /// Most of its vital datagrams keep failing to come.
  [[nodiscard]] bool is_dropped() const { return is_dropped_; }

 private:
  struct Held {
    Instant after;
    Instant until;
    Stretch stretch;
    std::int64_t needed_balance = INT64_MIN;
    std::size_t needed_size = 0;
  };

  void release(std::vector<Bytes>& repeated);

  std::list<Held> held_;
  std::int64_t balance_ = 0;     ///< The vital datagrams that have come, less those that have not.
  std::size_t needed_size_ = 0;  ///< For what has been lost, since its repair is as large.
  Instant lost_until_;
  bool is_dropped_ = false;
};

}  // namespace kestrel::uplink
