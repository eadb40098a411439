#include "format/cipher/packet_cipher.h"

#include <sodium.h>

#include <algorithm>
#include <ranges>

#include "base/record/assert.h"

namespace kestrel::cipher {
namespace {

constexpr std::size_t kNonceBytes = crypto_shorthash_BYTES;
static_assert(kNonceBytes + sizeof(std::uint16_t) == wire::kCipherBytes);

/// The nonce, the header's flow, sender and number, and two bytes that count the blocks.
Keystream::Counter first_counter(ByteView enciphered) {
  Keystream::Counter counter{};
  const auto copied =
      std::ranges::copy(enciphered.last(wire::kCipherBytes).first(kNonceBytes), counter.begin());
  std::ranges::copy(enciphered.first(wire::kPacketHeaderBytes).subspan(wire::kFlowOffset), copied.out);
  return counter;
}

}  // namespace

PacketCipher::PacketCipher(std::span<const ChannelKey> keys) {
  for (const ChannelKey& key : std::views::reverse(keys)) held_.push_back({key});
}

Keystream* PacketCipher::find(std::uint8_t channel, std::uint16_t tag) {
  for (Held& each : held_) {
    const auto step = static_cast<std::uint16_t>(tag - tag_of(each.key.name));
    if (each.key.channel != channel || step > kMostKeySteps) continue;
    if (!each.streams.contains(step)) each.streams.emplace(step, stepped(each.key.key, step));
    return &each.streams.at(step);
  }
  return nullptr;
}

void PacketCipher::encipher(Bytes& datagram, Name key, const Secret& nonce_key) {
  Keystream* stream = find(datagram[wire::kChannelOffset], tag_of(key));
  KESTREL_ASSERT(stream != nullptr);
  std::array<std::uint8_t, kNonceBytes> nonce{};
  crypto_shorthash(nonce.data(), datagram.data(), datagram.size(), nonce_key.data());
  const std::size_t body_bytes = datagram.size() - wire::kPacketHeaderBytes;
  datagram.reserve(datagram.size() + wire::kCipherBytes);
  Writer(datagram).raw(nonce);
  Writer(datagram).fixed(tag_of(key));
  datagram[wire::kFlowOffset] ^= wire::kEncipheredFlag;
  const auto body = std::span(datagram).subspan(wire::kPacketHeaderBytes, body_bytes);
  stream->apply(first_counter(datagram), body, body.data());
  wire::set_checksum(datagram);
}

std::optional<ByteView> PacketCipher::decipher(ByteView datagram) {
  if (!wire::is_enciphered(datagram) || !std::holds_alternative<wire::AirPacket>(wire::read_packet(datagram)))
    return datagram;
  const auto tag = Reader(datagram.last(sizeof(std::uint16_t))).fixed<std::uint16_t>();
  Keystream* stream = find(datagram[wire::kChannelOffset], tag);
  if (stream == nullptr) return std::nullopt;
  const ByteView packet = datagram.first(datagram.size() - wire::kCipherBytes);
  plain_.resize(std::max(plain_.size(), packet.size()));
  const auto plain = std::span(plain_).first(packet.size());
  std::ranges::copy(packet.first(wire::kPacketHeaderBytes), plain.begin());
  plain[wire::kFlowOffset] ^= wire::kEncipheredFlag;
  stream->apply(first_counter(datagram), packet.subspan(wire::kPacketHeaderBytes),
                &plain[wire::kPacketHeaderBytes]);
  wire::set_checksum(plain);
  return plain;
}

}  // namespace kestrel::cipher
