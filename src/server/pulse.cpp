#include "server/pulse.h"

#include <algorithm>

#include "server/timing.h"

namespace kestrel::server {
namespace {

void write_time(Writer& out, FeedTime time) { out.signed_varint(time.time_since_epoch().count()); }
FeedTime read_time(Reader& in) { return FeedTime(Duration(in.signed_varint())); }

}  // namespace

Bytes encode_pulse(const Pulse& pulse) {
  Bytes bytes;
  Writer out(bytes);
  out.text(pulse.name);
  out.varint(pulse.lineage);
  out.varint(pulse.ready ? 1 : 0);
  out.varint(pulse.disk_full ? 1 : 0);
  write_hearing(out, pulse.hearing);
  out.varint(pulse.newest_heard);
  out.varint(pulse.checkpoint ? *pulse.checkpoint + 1 : 0);
  out.varint(pulse.key_serial);
  write_air_rank(out, pulse.highest_air);
  write_time(out, pulse.wall);
  out.varint(pulse.feed_time ? 1 : 0);
  if (pulse.feed_time) write_time(out, *pulse.feed_time);
  out.varint(pulse.publishers.size());
  for (const auto& [name, ago] : pulse.publishers) {
    out.text(name);
    out.signed_varint(ago.count());
  }
  out.varint(pulse.credentials.size());
  for (const auto& [credential, put_back] : pulse.credentials) {
    out.fixed(credential);
    out.varint(put_back ? 1 : 0);
  }
  return bytes;
}

Pulse decode_pulse(ByteView bytes) {
  Reader in(bytes);
  Pulse pulse;
  pulse.name = in.text();
  pulse.lineage = in.varint();
  pulse.ready = in.bounded(1) == 1;
  pulse.disk_full = in.bounded(1) == 1;
  pulse.hearing = read_hearing(in);
  pulse.newest_heard = in.varint();
  if (const Version after = in.varint(); after > 0) pulse.checkpoint = after - 1;
  pulse.key_serial = in.bounded<std::uint32_t>();
  pulse.highest_air = read_air_rank(in);
  pulse.wall = read_time(in);
  if (in.bounded(1) == 1) pulse.feed_time = read_time(in);
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const std::string name(in.text());
    pulse.publishers[name] = Duration(in.signed_varint());
  }
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const auto credential = in.fixed<Fingerprint>();
    pulse.credentials[credential] = in.bounded(1) == 1;
  }
  return pulse;
}

void Peers::receive(Pulse pulse, Instant now) {
  const std::scoped_lock lock(mutex_);
  auto& latest = latest_[pulse.name];
  latest = {std::move(pulse), now};
}

std::vector<Pulse> Peers::live(Instant now) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Pulse> pulses;
  for (const auto& [name, latest] : latest_) {
    const Duration age = now - latest.second;
    if (age > kPulseLifetime) continue;
    Pulse& pulse = pulses.emplace_back(latest.first);
    pulse.wall += age;
    if (pulse.feed_time) *pulse.feed_time += age;
  }
  return pulses;
}

Version safely_checkpointed(std::vector<Version> claims, std::size_t servers) {
  const std::size_t majority = servers / 2 + 1;
  if (claims.size() < majority) return 0;
  std::ranges::sort(claims, std::greater());
  return claims[majority - 1];
}

}  // namespace kestrel::server
