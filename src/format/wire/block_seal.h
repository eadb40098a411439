// The heading that labels a block's payload, and the signature over both.
#pragma once

#include <optional>

#include "format/wire/keys.h"
#include "format/wire/packet.h"

namespace kestrel::wire {

struct BlockLabel {
  Channel channel = Channel::kBulk;
  Epoch epoch = 0;
  Lineage lineage = 0;
  std::uint32_t schema_version = 0;
  bool with_certificate = false;  ///< Lets a terminal that does not know the signing key accept it.

  bool operator==(const BlockLabel&) const = default;
};

constexpr std::size_t seal_bytes(bool with_certificate) { return with_certificate ? 181 : 85; }

/// A block as it claims to be. Nothing in it has been verified. The views point into its bytes.
struct SealedBlock {
  BlockLabel label;
  std::uint32_t key_serial = 0;
  PublicKey key{};          ///< Only with a certificate.
  Signature certificate{};  ///< Likewise.
  Signature signature{};
  ByteView payload;
  ByteView covered;  ///< The bytes under the signature.
};

/// `signer` is made from `key`.
Bytes seal_block(FeedId feed, BlockId id, const BlockLabel& label, ByteView payload, const SigningKey& key,
                 const Signer& signer);
/// Gives nothing if the bytes cannot be a block.
std::optional<SealedBlock> parse_block(BlockId id, ByteView bytes);
bool is_sealed_by(const PublicKey& key, FeedId feed, BlockId id, const SealedBlock& block);

}  // namespace kestrel::wire
