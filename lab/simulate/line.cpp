#include "lab/simulate/line.h"

namespace kestrel::lab::simulate {
namespace {

void flip_a_bit(Bytes& bytes, Dice& dice) { bytes[dice.below(bytes.size())] ^= 1U << dice.below(8); }

}  // namespace

Weather Weather::draw(Dice& dice) {
  return {.loss = dice.pick({0.0, 0.01, 0.01, 0.05, 0.1, 0.15}),
          .burst_loss = dice.maybe(0.003, 0.1),
          .burst_length = dice.span(2ms, 400ms),
          .reordered = dice.maybe(0.001, 0.2),
          .duplicated = dice.maybe(0.001, 0.2),
          .corrupted = dice.maybe(0.001, 0.02),
          .forged = dice.maybe(0.0002, 0.005)};
}

void AirLine::carry(const std::vector<Bytes>& air, Time now, InFlight& in_flight) {
  for (const Bytes& datagram : air) {
    if (!channels_.has(wire::channel_of(datagram).value())) continue;
    const auto packet = std::get<wire::AirPacket>(wire::read_packet(datagram));
    const wire::Traffic traffic = wire::traffic_of(packet.id.flow);
    if (now < forging_end_ && packet.id.flow != wire::Flow::kSeals &&
        packet.id.flow != wire::Flow::kManifests) {
      for (std::size_t left = dice_.count(1, traffic == wire::Traffic::kBulk ? 2 : 50); left > 0; --left)
        in_flight.emplace(now + delay_, forged(packet));
    }
    if (loses(now) || (now < block_end_ && traffic == blocked_)) continue;
    const Duration late = (dice_.chance(weather_.reordered) ? dice_.span(1ms, 500ms) : 0ms) +
                          (now < lag_end_ ? lag_ : 0ms) + held_for(packet, now) +
                          (now < page_delay_end_ && traffic == wire::Traffic::kBulk ? page_delay_ : 0ms);
    in_flight.emplace(now + delay_ + late, maltreated(datagram));
    if (dice_.chance(weather_.duplicated)) in_flight.emplace(now + delay_ + dice_.span(1ms, 15s), datagram);
  }
}

void AirLine::fade(Time until, double loss) {
  fade_end_ = until;
  fade_loss_ = loss;
}

void AirLine::lag(Time until, Duration extra) {
  lag_end_ = until;
  lag_ = extra;
}

void AirLine::block(wire::Traffic traffic, Time until) {
  blocked_ = traffic;
  block_end_ = until;
}

void AirLine::delay_pages(Time until, Duration extra) {
  page_delay_end_ = until;
  page_delay_ = extra;
}

void AirLine::clear_up(double loss) {
  weather_ = {.loss = loss};
  burst_end_ = fade_end_ = lag_end_ = block_end_ = forging_end_ = page_delay_end_ = holdup_.until = {};
}

Duration AirLine::held_for(const wire::AirPacket& packet, Time now) const {
  const std::uint64_t chosen =
      holdup_.flows >> static_cast<unsigned>(packet.id.flow) & holdup_.channels >> packet.channel;
  if (now >= holdup_.until || (chosen & 1U) == 0) return 0ms;
  return holdup_.stalls ? holdup_.until - now : holdup_.delay;
}

bool AirLine::loses(Time now) {
  while (weather_.burst_loss > 0 && now >= burst_end_) {
    burst_start_ =
        burst_end_ + from_seconds(dice_.exponential(seconds(weather_.burst_length) / weather_.burst_loss));
    burst_end_ = burst_start_ + from_seconds(dice_.exponential(seconds(weather_.burst_length)));
  }
  return (now >= burst_start_ && now < burst_end_) || (now < fade_end_ && dice_.chance(fade_loss_)) ||
         dice_.chance(weather_.loss);
}

Bytes AirLine::forged(wire::AirPacket packet) {
  Bytes body(packet.body.begin(), packet.body.end());
  flip_a_bit(body, dice_);
  packet.body = body;
  if (dice_.chance(0.1)) packet.id.number ^= 1U << dice_.below(32);
  if (dice_.chance(0.1)) packet.id.sender ^= 1U << dice_.below(8);
  if (dice_.chance(0.1)) packet.id.flow = static_cast<wire::Flow>(dice_.below(9));
  return wire::write_packet(packet);
}

Bytes AirLine::maltreated(Bytes datagram) {
  if (dice_.chance(weather_.forged)) return forged(std::get<wire::AirPacket>(wire::read_packet(datagram)));
  if (dice_.chance(weather_.corrupted / 2)) flip_a_bit(datagram, dice_);
  if (dice_.chance(weather_.corrupted / 2)) datagram.resize(dice_.below(datagram.size()));
  return datagram;
}

}  // namespace kestrel::lab::simulate
