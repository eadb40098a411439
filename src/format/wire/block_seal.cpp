#include "format/wire/block_seal.h"

#include <algorithm>

namespace kestrel::wire {
namespace {

/// Ed25519 hashes its message with SHA-512, twice to sign. SHA-256 first is much cheaper for large blocks.
Digest signed_message(FeedId feed, BlockId id, ByteView covered) {
  Bytes identity;
  Writer out(identity);
  out.fixed(feed);
  out.fixed(id);
  return digest_of({as_bytes("kestrel block 1"), identity, covered});
}

void fill(std::span<std::uint8_t> field, Reader& in) {
  std::ranges::copy(in.raw(field.size()), field.begin());
}

}  // namespace

Bytes seal_block(FeedId feed, BlockId id, const BlockLabel& label, ByteView payload, const SigningKey& key,
                 const Signer& signer) {
  Bytes block(sizeof(Signature));
  Writer out(block);
  out.fixed(label.lineage);
  out.fixed(label.schema_version);
  out.fixed(key.serial);
  out.fixed(static_cast<std::uint32_t>(payload.size()));
  out.fixed<std::uint8_t>(label.with_certificate ? 1 : 0);
  if (label.with_certificate) {
    out.raw(signer.public_key());
    out.raw(key.certificate);
  }
  out.raw(payload);
  const ByteView covered = ByteView(block).subspan(sizeof(Signature));
  std::ranges::copy(signer.sign(signed_message(feed, id, covered)), block.begin());
  return block;
}

std::optional<SealedBlock> parse_block(BlockId id, ByteView bytes) {
  if (bytes.size() < seal_bytes(false)) return std::nullopt;
  SealedBlock block{.label = {.channel = channel_of(id), .epoch = epoch_of(id)}};
  Reader in(bytes);
  fill(block.signature, in);
  block.label.lineage = in.fixed<Lineage>();
  block.label.schema_version = in.fixed<std::uint32_t>();
  block.key_serial = in.fixed<std::uint32_t>();
  const std::size_t length = in.fixed<std::uint32_t>();
  block.label.with_certificate = in.fixed<std::uint8_t>() != 0;
  const std::size_t end = seal_bytes(block.label.with_certificate) + length;
  if (bytes.size() < end) return std::nullopt;
  if (block.label.with_certificate) {
    fill(block.key, in);
    fill(block.certificate, in);
  }
  block.payload = in.raw(length);
  block.covered = bytes.first(end).subspan(sizeof(Signature));
  return block;
}

bool is_sealed_by(const PublicKey& key, FeedId feed, BlockId id, const SealedBlock& block) {
  return is_signed_by(key, signed_message(feed, id, block.covered), block.signature);
}

}  // namespace kestrel::wire
