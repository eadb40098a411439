// Where a relay sends. It judges them as a server does its destinations, and answers for them.
#pragma once

#include "server/peers/folded_log.h"
#include "server/uplink/destinations.h"
#include "tools/relay/repeated_air.h"

namespace kestrel::relay {

class RelayOutputs {
 public:
  /// `channels` are those that the relay repeats.
  RelayOutputs(std::vector<uplink::Destination> outputs, ChannelSet channels);

  /// Call several times in each uplink::kProbeInterval, even with nothing to send.
  void send(std::span<const Bytes> datagrams, Instant now);

  /// It names no channel at which an output fails, since any one may be all that terminals hear. It
  /// names only the packets that every output has taken, and every further relay has named.
  Bytes answer(Instant now);
  [[nodiscard]] std::uint64_t failed_sends() const { return failed_sends_; }

 private:
  peers::FoldedLog warnings_;
  RepeatedAir repeated_;
  uplink::Destinations outputs_;
  ChannelSet channels_;
  wire::FurtherRelays further_;     ///< As of the last answer.
  bool has_sent_ = false;           ///< Since the last review.
  std::uint64_t failed_sends_ = 0;  ///< As of the last review.
  Instant review_due_;
};

}  // namespace kestrel::relay
