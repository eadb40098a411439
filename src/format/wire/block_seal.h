// A block's seal: the label of its payload, the digest of the block before, and the signature over all.
#pragma once

#include <optional>

#include "base/record/lineage.h"
#include "format/wire/keys.h"
#include "format/wire/packet.h"

namespace kestrel::wire {

struct BlockLabel {
  Traffic traffic = Traffic::kBulk;
  Epoch epoch = 0;
  Lineage lineage = 0;
  std::uint32_t schema_version = 0;
  bool with_certificate = false;  ///< Lets a terminal that does not know the signing key accept it.
  bool chained = false;           ///< It names the digest of its sender's last block in this traffic.
  LineageName name = 0;           ///< Without one, the next two are not on air either.
  Lineage origin = 0;
  Version reach = 0;  ///< Nothing in the block, or that it vouches for, is of a later version.
  std::uint8_t channel = 0;

  /// A lineage without a name is a site of its own.
  [[nodiscard]] LineageRank rank() const { return {name != 0 ? origin : lineage, lineage}; }
  bool operator==(const BlockLabel&) const = default;
};

constexpr std::size_t seal_bytes(const BlockLabel& label) {
  return 86 + (label.with_certificate ? sizeof(PublicKey) + sizeof(Signature) : 0) +
         (label.chained ? sizeof(ShortDigest) : 0) + (label.name != 0 ? 3 * sizeof(std::uint64_t) : 0);
}
constexpr std::size_t most_seal_bytes(LineageName name) {
  return seal_bytes({.with_certificate = true, .chained = true, .name = name});
}

/// A block as it claims to be. Nothing in it has been verified. The views point into its bytes.
struct SealedBlock {
  BlockLabel label;
  std::uint32_t key_serial = 0;
  std::uint8_t cipher = 0;  ///< Zero for a plain payload, which is all that this release reads.
  PublicKey key{};          ///< Only with a certificate.
  Signature certificate{};  ///< Likewise.
  Signature signature{};
  ShortDigest previous{};  ///< Only if it is chained. The signature thus vouches for that block too.
  Digest digest{};         ///< What is signed.
  ByteView payload;
};

struct BlockSigner {
  BlockSigner(FeedId feed_id, const SigningKey& signing_key)
      : feed(feed_id), key(signing_key), signer(signing_key.seed) {}

  FeedId feed;
  SigningKey key;
  Signer signer;
};

/// The data shards, joined, which take `size` bytes. `chain` has the last block's digest, and gets this
/// one's.
Bytes seal_block(const BlockSigner& signer, BlockId id, const BlockLabel& label, std::size_t size,
                 ByteView payload, ShortDigest& chain);
/// Gives nothing if the bytes cannot be a block.
std::optional<SealedBlock> parse_block(FeedId feed, std::uint8_t channel, BlockId id, ByteView bytes);
ShortDigest shorten(const Digest& digest);

}  // namespace kestrel::wire
