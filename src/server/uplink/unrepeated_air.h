// What a relay has been sent, and has yet to say that it has repeated.
#pragma once

#include <list>
#include <memory>

#include "format/wire/relay_answer.h"

namespace kestrel::uplink {

class UnrepeatedAir {
 public:
  struct Sent {
    std::uint32_t name = 0;
    std::size_t size = 0;  ///< That the relay should count.
    Instant time;
    /// Null unless its answer is wanted. Several relays may share one, and the first that repeats it empties
    /// it.
    std::shared_ptr<Bytes> datagram;
  };

  void sent(Sent datagram);
  /// Gives what the answer vouches for. It drops an outage, and whatever is lost while under half gets
  /// through.
  std::vector<Bytes> answered(const wire::RelayAnswer& answer);

  [[nodiscard]] bool awaits_answer(Instant now) const;
  /// The air is being sent, and lately little or none of it has been vouched for.
  [[nodiscard]] bool is_held_up(Instant now) const;

 private:
  bool is_lost(const std::list<Sent>& stretch, std::uint64_t repeated);

  std::list<Sent> sent_;
  std::uint64_t repeated_before_ = 0;
  double recent_surplus_ = 0;  ///< Of the bytes that were repeated over those that were not.
  Instant judged_until_;
  Instant last_sent_;
  std::optional<Instant> unvouched_since_;
};

}  // namespace kestrel::uplink
