// Enciphers finished packets, and gives them back. Their integrity rests on the signatures inside.
#pragma once

#include <map>

#include "format/cipher/secret.h"
#include "format/wire/packet.h"

namespace kestrel::cipher {

/// The part of a key's name that its packets bear.
constexpr std::uint16_t tag_of(Name key) { return static_cast<std::uint16_t>(key); }

struct ChannelKey {
  Name name = 0;
  std::uint8_t channel = 0;
  Secret key{};
};

/// One thread at a time may use it.
class PacketCipher {
 public:
  /// Each key stands for its later steps too. Of two with one tag and channel, the later counts.
  explicit PacketCipher(std::span<const ChannelKey> keys = {});

  /// Makes the packet wire::kCipherBytes longer. It must have the key for the packet's channel.
  /// Only the servers know `nonce_key`, so nobody can choose two packets that get one nonce.
  void encipher(Bytes& datagram, Name key, const Secret& nonce_key);
  /// The plain packet, which is good until the next call, or nothing if it lacks the key.
  /// A datagram that is clear or damaged comes back as it is.
  std::optional<ByteView> decipher(ByteView datagram);

 private:
  struct Held {
    ChannelKey key;
    std::map<std::uint16_t, Keystream> streams;  ///< By step, from its first use.
  };
  Keystream* find(std::uint8_t channel, std::uint16_t tag);

  std::vector<Held> held_;
  Bytes plain_;
};

}  // namespace kestrel::cipher
