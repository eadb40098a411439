#include "tools/relay/relay_outputs.h"

namespace kestrel::relay {

void RelayOutputs::send(std::span<const Bytes> datagrams, Instant now) {
  outputs_.send(datagrams, now);
  for (const Bytes& datagram : datagrams) repeated_ += datagram.size();
  if (!datagrams.empty()) last_ = wire::name_for_relays(datagrams.back());
  if (now < review_due_) return;
  review_due_ = now + uplink::kProbeInterval;
  outputs_.review({}, now);
  // A further relay answers only those who send to it.
  if (std::exchange(repeated_at_review_, repeated_) == repeated_) outputs_.probe({}, now);
  failed_sends_ = outputs_.status(now).failed_sends;
}

}  // namespace kestrel::relay
