// What a relay has been sent, and has yet to say that it has repeated.
#pragma once

#include <list>
#include <memory>

#include "format/wire/relay_answer.h"

namespace kestrel::uplink {

class UnrepeatedAir {
 public:
  /// Several relays may share one, and the first that repeats it empties it.
  using Datagram = std::shared_ptr<Bytes>;

  void sent(Datagram datagram, Instant now);
  /// Gives what the answer vouches for. A stretch of which under half was repeated is dropped.
  std::vector<Bytes> answered(const wire::RelayAnswer& answer);

  [[nodiscard]] bool awaits_answer(Instant now) const;

 private:
  struct Sent {
    std::uint32_t name = 0;
    std::size_t size = 0;
    Instant time;
    Datagram datagram;
  };

  std::list<Sent> sent_;
  std::uint64_t repeated_before_ = 0;
};

}  // namespace kestrel::uplink
