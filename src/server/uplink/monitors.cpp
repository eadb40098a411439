#include "server/uplink/monitors.h"

namespace kestrel::uplink {
namespace {

/// One thread is through so many in under half a millisecond.
constexpr std::size_t kMostDatagramsUnshared = 128;

}  // namespace

Monitors::Monitors(const settings::ServerConfig& config, HighestAir& highest, const Listeners& listeners,
                   ForEach for_each)
    : on_heard_(listeners.on_heard),
      for_each_(for_each ? std::move(for_each) : one_by_one),
      cipher_(config, highest) {
  const auto on_heard = [this] {
    if (channels().size() == 1) return on_heard_();
    heard_more_ = true;
  };
  for (const ChannelIndex channel : ChannelSet::every())
    monitors_.emplace_back(config, highest, Monitor::Listeners{on_heard, listeners.on_block}, channel);
}

void Monitors::receive(ByteView datagram, Instant arrival) {
  const ChannelIndex channel = wire::channel_of(datagram).value_or(kRestChannel);
  const std::optional<ByteView> plain = cipher_.open(datagram, arrival);
  if (!plain || !channels().has(channel)) return;
  if (channels().size() == 1 || ++received_ <= kMostDatagramsUnshared)
    return monitors_[channel].receive(*plain, arrival);
  held_[channel].emplace_back(Bytes(plain->begin(), plain->end()), arrival);
}

void Monitors::advance(Instant now) {
  if (std::exchange(received_, 0) > kMostDatagramsUnshared) {
    for_each_(monitors_.size(), [this](std::size_t channel) {
      for (const auto& [datagram, arrival] : std::exchange(held_[channel], {}))
        monitors_[channel].receive(datagram, arrival);
    });
  }
  for (const ChannelIndex channel : channels()) monitors_[channel].advance(now);
  if (!has_listened_)
    has_listened_ = monitors_[kRestChannel].view().has_listened && !cipher_.awaits_seal(now);
  if (heard_more_.exchange(false)) on_heard_();
}

void Monitors::vouch(bool allowed) {
  for (Monitor& monitor : monitors_) monitor.vouch(allowed);
}

void Monitors::listen_for(Lineage lineage) {
  const std::scoped_lock lock(lineage_mutex_);
  for (Monitor& monitor : monitors_) monitor.listen_for(lineage);
}

void Monitors::sending_in(Epoch epoch) {
  for (Monitor& monitor : monitors_) monitor.sending_in(epoch);
}

void Monitors::logged(Version version, FeedTime stamp) {
  for (const ChannelIndex channel : channels()) monitors_[channel].logged(version, stamp);
}

void Monitors::merge(Lineage lineage, const sequencer::Watermarks& watermarks) {
  for (const ChannelIndex channel : ChannelSet::every()) {
    if (watermarks[channel].heard > 0) monitors_[channel].merge(lineage, watermarks[channel]);
  }
}

Monitors::View Monitors::view() const {
  const std::scoped_lock lock(lineage_mutex_);
  View all{.has_listened = has_listened_, .heard_on_all = UINT64_MAX};
  for (const ChannelIndex channel : channels()) {
    const Monitor::View one = monitors_[channel].view();
    all.lineage = one.lineage;
    all.watermarks[channel] = one.watermark;
    all.newest_heard[channel] = one.newest;
    all.heard_on_all = std::min(all.heard_on_all, one.watermark.heard);
  }
  return all;
}

std::vector<repair::HeardRows> Monitors::heard_rows() const {
  std::vector<repair::HeardRows> all;
  for (const ChannelIndex channel : channels()) monitors_[channel].add_heard_rows(all);
  return all;
}

}  // namespace kestrel::uplink
