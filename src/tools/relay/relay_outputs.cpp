#include "tools/relay/relay_outputs.h"

#include <random>

namespace kestrel::relay {
namespace {

std::uint64_t draw_start() {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>()(source);
}

}  // namespace

RelayOutputs::RelayOutputs(std::vector<uplink::Destination> outputs, ChannelSet channels)
    : repeated_(draw_start()),
      outputs_(
          std::move(outputs), [this](const std::string& warning) { warnings_.warn(warning); },
          [this](wire::PacketName name) { repeated_.add(name); }),
      channels_(channels) {}

void RelayOutputs::send(std::span<const Bytes> datagrams, Instant now) {
  outputs_.send(datagrams, now);
  has_sent_ = has_sent_ || !datagrams.empty();
  outputs_.take_answers(now);
  if (now < review_due_) return;
  review_due_ = now + uplink::kProbeInterval;
  outputs_.review({}, now);
  // A further relay answers only those who send to it.
  if (!std::exchange(has_sent_, false)) outputs_.probe({}, now);
  failed_sends_ = outputs_.status(now).failed_sends;
}

Bytes RelayOutputs::answer(Instant now) {
  // What it sent to a further relay before that first answered was not awaited.
  if (const wire::FurtherRelays further = outputs_.relays(); std::exchange(further_, further) != further)
    repeated_.forget();
  return repeated_.write({.channels = channels_ & outputs_.carried_by_all(now),
                          .left_out = (ChannelSet::every() - channels_) | outputs_.left_out_by_all(),
                          .further = further_},
                         now);
}

}  // namespace kestrel::relay
