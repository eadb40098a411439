// The keys that sign the air. Terminals hold only the root's public key, which certifies signing keys.
#pragma once

#include <array>

#include "base/record/bytes.h"

namespace kestrel::wire {

using PublicKey = std::array<std::uint8_t, 32>;
using KeySeed = std::array<std::uint8_t, 32>;  ///< The secret from which an Ed25519 key pair follows.

/// A signing key, with the root's signature over its public half, its serial and the feed's id.
struct SigningKey {
  KeySeed seed{};
  std::uint32_t serial = 1;  ///< A terminal that has heard a higher serial refuses this key.
  std::array<std::uint8_t, 64> certificate{};
};

KeySeed random_seed();
PublicKey public_key_of(const KeySeed& seed);
SigningKey certify(const KeySeed& root, FeedId feed, const KeySeed& seed, std::uint32_t serial);

using Signature = std::array<std::uint8_t, 64>;
using Digest = std::array<std::uint8_t, 32>;

/// SHA-256 of the pieces joined.
Digest digest_of(std::initializer_list<ByteView> pieces);

/// The first half of that, which is enough against anybody who cannot choose the signed bytes.
using ShortDigest = std::array<std::uint8_t, 16>;
ShortDigest short_digest_of(ByteView bytes);

class Signer {
 public:
  explicit Signer(const KeySeed& seed);

  [[nodiscard]] const PublicKey& public_key() const { return public_key_; }
  [[nodiscard]] Signature sign(ByteView message) const;

 private:
  PublicKey public_key_{};
  std::array<std::uint8_t, 64> secret_{};
};

bool is_signed_by(const PublicKey& key, ByteView message, const Signature& signature);
bool is_certified_by(const PublicKey& root, FeedId feed, const PublicKey& key, std::uint32_t serial,
                     const Signature& certificate);

}  // namespace kestrel::wire
