// Where a relay sends. It judges them as a server does its destinations, and answers for them.
#pragma once

#include <deque>

#include "server/peers/folded_log.h"
#include "server/uplink/destinations.h"

namespace kestrel::relay {

class RelayOutputs {
 public:
  /// `channels` are those that the relay repeats.
  RelayOutputs(std::vector<uplink::Destination> outputs, ChannelSet channels)
      : outputs_(std::move(outputs), [this](const std::string& warning) { warnings_.warn(warning); }),
        channels_(channels) {}

  /// Call several times in each uplink::kProbeInterval, even with nothing to send.
  void send(std::span<const Bytes> datagrams, Instant now);

  /// It names no channel at which an output fails, since any one may be all that terminals hear. It
  /// counts only the air for which every further relay has vouched.
  [[nodiscard]] wire::RelayAnswer answer(Instant now) const {
    return {repeated_,
            channels_ & outputs_.carried_by_all(now),
            (ChannelSet::every() - channels_) | outputs_.left_out_by_all(),
            outputs_.relays(),
            last_,
            vital_};
  }
  [[nodiscard]] std::uint64_t failed_sends() const { return failed_sends_; }

 private:
  struct Run {
    Instant time;
    std::uint64_t bytes = 0;
    std::uint32_t last = 0;
    wire::VitalCounts vital{};
  };

  void count_answered_runs();
  void count_delivered_keys();

  peers::FoldedLog warnings_;
  uplink::Destinations outputs_;
  ChannelSet channels_;
  std::deque<Run> unanswered_;  ///< They count as lost after a few seconds.
  /// The seals of keys among those, until they are out of doubt. Nothing else waits for that.
  std::deque<std::pair<Instant, ChannelIndex>> doubted_keys_;
  std::uint64_t repeated_ = 0;
  std::uint32_t last_ = 0;
  wire::VitalCounts vital_{};
  bool has_sent_ = false;           ///< Since the last review.
  std::uint64_t failed_sends_ = 0;  ///< As of the last review.
  Instant review_due_;
};

}  // namespace kestrel::relay
