// A block's head: the label of its payload, a digest of each later shard, and the signature over both.
#pragma once

#include <bitset>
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

constexpr std::size_t seal_bytes(bool with_certificate) { return with_certificate ? 182 : 86; }
/// For each shard past the head: its digest, and where its first frame starts.
inline constexpr std::size_t kManifestEntryBytes = sizeof(ShortDigest) + sizeof(std::uint16_t);

using ShardFlags = std::bitset<kMaxBlockPackets>;

/// A block as it claims to be. Nothing in it has been verified. The views point into its bytes.
struct SealedBlock {
  BlockLabel label;
  BlockShape shape;
  std::uint32_t key_serial = 0;
  std::uint8_t cipher = 0;  ///< Zero for a plain payload, which is all that this release reads.
  PublicKey key{};          ///< Only with a certificate.
  Signature certificate{};  ///< Likewise.
  Signature signature{};
  ByteView manifest;
  ByteView payload;
  ByteView bytes;  ///< All the data shards.
};

struct BlockSigner {
  BlockSigner(FeedId feed_id, const SigningKey& signing_key)
      : feed(feed_id), key(signing_key), signer(signing_key.seed) {}

  FeedId feed;
  SigningKey key;
  Signer signer;
};

/// The data shards, joined. They must have room for the seal, the manifest and the payload.
Bytes seal_block(const BlockSigner& signer, BlockId id, const BlockLabel& label, BlockShape shape,
                 std::size_t shard_bytes, ByteView payload);
/// Gives nothing if the bytes cannot be a block. It reads only the head.
std::optional<SealedBlock> parse_block(BlockId id, BlockShape shape, ByteView bytes);
bool is_sealed_by(const PublicKey& key, FeedId feed, BlockId id, const SealedBlock& block);

// These two are for a block whose signature holds.

/// Of the shards that are `present`, those that the signature or a digest vouches for.
ShardFlags sound_shards(const SealedBlock& block, const ShardFlags& present);
/// The frames that lie wholly in sound shards, in order.
std::vector<ByteView> intact_frames(const SealedBlock& block, const ShardFlags& sound);

}  // namespace kestrel::wire
