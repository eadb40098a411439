#include "server/seats/air_cipher.h"

#include <algorithm>

namespace kestrel::seats {

std::uint32_t key_rate_on(std::uint64_t bits_per_second) {
  constexpr std::uint64_t kLinkDivisor = 20;
  return static_cast<std::uint32_t>(
      std::clamp<std::uint64_t>(bits_per_second / 8 / kLinkDivisor, 1, kMostKeyRate));
}

void AirCipher::configure(const wire::SigningKey& key, std::size_t max_packet_bytes) {
  seals_.change_key(key);
  seals_.change_packet_bytes(max_packet_bytes);
}

void AirCipher::follow(const SeatState& state) {
  state_ = state;
  cipher_ = cipher::PacketCipher(state.channel_keys());
  plan_.reset();
}

void AirCipher::encipher(std::span<Bytes> datagrams) {
  if (!state_.current) return;
  const cipher::Name name = state_.current->name() + state_.current->step;
  const Secret nonce_key = state_.current->for_nonces();
  for (Bytes& datagram : datagrams) cipher_.encipher(datagram, name, nonce_key);
}

void AirCipher::add_keys(wire::BlockLabel sender, Carrier carrier, Instant now,
                         std::vector<Bytes>& datagrams) {
  // Every seat hashes each frame, and a lost one costs all its seats a turn, so jumbo packets would not help.
  constexpr std::size_t kMostFrameBytes = 1300;
  const double start = seconds(now.time_since_epoch() % std::chrono::seconds(1));
  Stream& stream = streams_.try_emplace(carrier.channel, Stream{KeyStream(start)}).first->second;
  sender.channel = carrier.channel;
  sender.with_certificate = true;
  const auto seal = [&](ByteView frame) { return seals_.write_keys(sender, stream.packets++, frame); };
  const std::size_t room = std::min(seals_.room(sender), kMostFrameBytes);
  while (std::optional<Bytes> datagram =
             stream.keys.take(plan(), room, key_rate_on(carrier.bits_per_second), now, seal))
    datagrams.push_back(std::move(*datagram));
}

}  // namespace kestrel::seats
