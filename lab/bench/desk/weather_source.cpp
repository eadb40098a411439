#include "lab/bench/desk/weather_source.h"

#include "format/wire/packet.h"

namespace kestrel::lab::desk {
namespace {

constexpr Duration kShortestSilence = std::chrono::milliseconds(100);

}  // namespace

WeatherSource::WeatherSource(std::unique_ptr<PacketSource> sockets, const workload::LinkProfile& link,
                             std::size_t terminal, recording::Time start, recording::EventWriter& log,
                             PacketCounts& counts, LabTime& lab_time)
    : sockets_(std::move(sockets)),
      heard_(link.heard_by(terminal)),
      start_(start),
      log_(log),
      counts_(counts),
      stopwatch_(lab_time) {
  for (const ChannelIndex channel : heard_)
    carriers_[channel] = std::make_unique<Carrier>(
        Carrier{{{link, terminal, 2U * channel}}, {{link, terminal, 2U * channel + 1}}});
}

ChannelIndex WeatherSource::channel_of(const Packet& packet) const {
  const ChannelIndex channel = wire::channel_of(packet.bytes).value_or(kRestChannel);
  return heard_.has(channel) ? channel : *heard_.begin();
}

void WeatherSource::take(const std::function<void(PacketSource&, const PacketSink&)>& how,
                         const PacketSink& sink) {
  const BootTime began = BootClock::now();
  stopwatch_.next_drain();
  how(*sockets_, [&](const Packet& packet) {
    stopwatch_.start();
    receive(packet, began, sink);
    stopwatch_.stop();
  });
  stopwatch_.start();
  const recording::Time time = recording::run_time(began.time_since_epoch());
  for (const ChannelIndex channel : heard_) {
    Carrier& carrier = *carriers_[channel];
    release(carrier.reports, began, sink);
    release(carrier.others, began, sink);
    // After a pause, one drain may not empty the socket.
    if (!std::exchange(carrier.any_delivered, false)) notice_silence(channel, time);
  }
  if (!dropped_.packets.empty()) {
    counts_.dropped += dropped_.packets.size();
    log_.write(std::exchange(dropped_, {}));
  }
  stopwatch_.stop();
  if (time < next_count_) return;
  next_count_ = time + std::chrono::seconds(1);
  counts_.kernel_drops = overflows();
}

std::uint64_t WeatherSource::overflows() const { return sockets_->overflows(); }

void WeatherSource::receive(const Packet& packet, BootTime drained, const PacketSink& sink) {
  ++counts_.packets;
  const recording::Time arrival = recording::run_time(packet.arrival.time_since_epoch());
  Carrier& carrier = *carriers_[channel_of(packet)];
  Port& port = wire::is_for_second_port(packet.bytes) ? carrier.reports : carrier.others;
  const workload::Fate fate = port.weather.next(arrival - start_);
  if (&port == &carriers_[*heard_.begin()]->reports && std::exchange(deaf_, fate.deaf) != fate.deaf)
    log_.write(recording::DeafnessChanged{arrival, fate.deaf});
  if (fate.lost) {
    dropped_.packets.push_back(workload::digest_text(as_text(packet.bytes)));
    return;
  }
  const BootTime due = packet.arrival + fate.held;
  release(port, fate.reordered ? packet.arrival : std::min(due, drained), sink);
  for (int copies = fate.duplicated ? 2 : 1; copies > 0; --copies) {
    if (fate.held == Duration::zero() || (!fate.reordered && due <= drained)) {
      deliver({packet.bytes, due, packet.line}, sink);
    } else {
      hold(port, packet, due);
    }
  }
}

void WeatherSource::hold(Port& port, const Packet& packet, BootTime due) {
  if (spares_.empty()) spares_.push_back(port.held.extract(port.held.emplace(due, Held::mapped_type())));
  Held::node_type& node = spares_.back();
  node.key() = due;
  node.mapped().first.assign(packet.bytes.begin(), packet.bytes.end());
  node.mapped().second = packet.line;
  port.held.insert(std::move(node));
  spares_.pop_back();
}

void WeatherSource::release(Port& port, BootTime until, const PacketSink& sink) {
  while (!port.held.empty() && port.held.begin()->first <= until) {
    const Held::node_type& node = spares_.emplace_back(port.held.extract(port.held.begin()));
    deliver({node.mapped().first, node.key(), node.mapped().second}, sink);
  }
}

void WeatherSource::deliver(const Packet& packet, const PacketSink& sink) {
  if (wire::is_for_second_port(packet.bytes)) {
    const recording::Time arrival = recording::run_time(packet.arrival.time_since_epoch());
    const ChannelIndex channel = channel_of(packet);
    Carrier& carrier = *carriers_[channel];
    carrier.any_delivered = true;
    notice_silence(channel, arrival);
    if (std::exchange(carrier.silent, false)) log_.write(recording::SilenceEnded{arrival, channel});
    carrier.last_delivered = std::max(carrier.last_delivered, arrival);
  }
  stopwatch_.stop();
  sink(packet);
  stopwatch_.start();
}

void WeatherSource::notice_silence(ChannelIndex channel, recording::Time at) {
  Carrier& carrier = *carriers_[channel];
  if (carrier.silent || at - carrier.last_delivered < kShortestSilence) return;
  carrier.silent = true;
  log_.write(recording::SilenceBegan{carrier.last_delivered, channel});
}

}  // namespace kestrel::lab::desk
