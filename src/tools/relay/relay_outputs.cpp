#include "tools/relay/relay_outputs.h"

namespace kestrel::relay {

void RelayOutputs::send(std::span<const Bytes> datagrams, Instant now) {
  outputs_.send(datagrams, now);
  if (!datagrams.empty()) {
    Run run{.time = now, .last = wire::name_for_relays(datagrams.back())};
    for (const Bytes& datagram : datagrams) {
      run.bytes += datagram.size();
      if (const wire::Vital kind = wire::vital_kind_of(datagram); kind != wire::kNotVital)
        ++run.vital[wire::channel_or_keys(datagram)][kind];
    }
    unanswered_.push_back(run);
    has_sent_ = true;
  }
  outputs_.take_answers(now);
  count_answered_runs();
  count_delivered_keys();
  if (now < review_due_) return;
  review_due_ = now + uplink::kProbeInterval;
  outputs_.review({}, now);
  // A further relay answers only those who send to it.
  if (!std::exchange(has_sent_, false)) outputs_.probe({}, now);
  failed_sends_ = outputs_.status(now).failed_sends;
}

void RelayOutputs::count_answered_runs() {
  const Instant answered_before = outputs_.unanswered_since();
  for (; !unanswered_.empty() && unanswered_.front().time < answered_before; unanswered_.pop_front()) {
    const Run& run = unanswered_.front();
    if (run.time <= outputs_.lost_until()) continue;
    repeated_ +=
        run.bytes - static_cast<std::uint64_t>(static_cast<double>(run.bytes) * outputs_.ordinary_loss());
    last_ = run.last;
    for (ChannelIndex channel = 0; channel <= kKeysChannel; ++channel) {
      const wire::ByVital<std::uint16_t>& own = run.vital[channel];
      doubted_keys_.insert(doubted_keys_.end(), own[wire::kVitalKeys], {run.time, channel});
      for (const wire::Vital kind : {wire::kVitalSeals, wire::kVitalRows, wire::kVitalSums}) {
        if (own[kind] > 0 && !outputs_.has_lost(channel, run.time)) vital_[channel][kind] += own[kind];
      }
    }
  }
}

void RelayOutputs::count_delivered_keys() {
  for (; !doubted_keys_.empty(); doubted_keys_.pop_front()) {
    const auto [sent, channel] = doubted_keys_.front();
    if (outputs_.has_lost_keys(sent)) continue;
    if (sent > outputs_.keys_sure_until()) return;
    ++vital_[channel][wire::kVitalKeys];
  }
}

}  // namespace kestrel::relay
