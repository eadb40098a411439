#include "format/wire/block_seal.h"

#include <algorithm>

namespace kestrel::wire {
namespace {

constexpr std::uint8_t kWithCertificate = 1;
constexpr std::uint8_t kChained = 2;
constexpr std::uint8_t kNamed = 4;

/// Ed25519 hashes its message with SHA-512, twice to sign. SHA-256 first is much cheaper for large blocks.
Digest signed_message(FeedId feed, std::uint8_t channel, BlockId id, ByteView bytes) {
  const std::array identity{feed, id, std::uint64_t{channel}};
  return digest_of({as_bytes("kestrel block 4"),
                    {reinterpret_cast<const std::uint8_t*>(identity.data()), sizeof identity},
                    bytes.subspan(sizeof(Signature))});
}

void fill(std::span<std::uint8_t> field, Reader& in) {
  std::ranges::copy(in.raw(field.size()), field.begin());
}

}  // namespace

ShortDigest shorten(const Digest& digest) {
  ShortDigest half{};
  std::copy_n(digest.begin(), half.size(), half.begin());
  return half;
}

Bytes seal_block(const BlockSigner& signer, BlockId id, const BlockLabel& label, std::size_t size,
                 ByteView payload, ShortDigest& chain) {
  Bytes block(sizeof(Signature));
  block.reserve(size);
  Writer out(block);
  out.fixed(label.lineage);
  out.fixed(label.schema_version);
  out.fixed(signer.key.serial);
  out.fixed(static_cast<std::uint32_t>(payload.size()));
  out.fixed<std::uint8_t>(0);
  out.fixed<std::uint8_t>((label.with_certificate ? kWithCertificate : 0) | (label.chained ? kChained : 0) |
                          (label.name != 0 ? kNamed : 0));
  if (label.with_certificate) {
    out.raw(signer.signer.public_key());
    out.raw(signer.key.certificate);
  }
  if (label.chained) out.raw(chain);
  out.raw(payload);
  // After the payload, where release 0.3.0 takes it for padding.
  if (label.name != 0) {
    for (const std::uint64_t number : {label.name, label.origin, label.reach}) out.fixed(number);
  }
  block.resize(size);
  const Digest digest = signed_message(signer.feed, label.channel, id, block);
  std::ranges::copy(signer.signer.sign(digest), block.begin());
  chain = shorten(digest);
  return block;
}

std::optional<SealedBlock> parse_block(FeedId feed, std::uint8_t channel, BlockId id, ByteView bytes) {
  if (bytes.size() < seal_bytes({})) return std::nullopt;
  SealedBlock block{.label = {.traffic = traffic_of(id), .epoch = epoch_of(id), .channel = channel}};
  Reader in(bytes);
  fill(block.signature, in);
  block.label.lineage = in.fixed<Lineage>();
  block.label.schema_version = in.fixed<std::uint32_t>();
  block.key_serial = in.fixed<std::uint32_t>();
  const std::size_t length = in.fixed<std::uint32_t>();
  block.cipher = in.fixed<std::uint8_t>();
  const auto flags = in.fixed<std::uint8_t>();
  block.label.with_certificate = (flags & kWithCertificate) != 0;
  block.label.chained = (flags & kChained) != 0;
  block.label.name = flags & kNamed;  // Only its presence counts until it has been read.
  if (seal_bytes(block.label) + length > bytes.size()) return std::nullopt;
  if (block.label.with_certificate) {
    fill(block.key, in);
    fill(block.certificate, in);
  }
  if (block.label.chained) fill(block.previous, in);
  block.payload = in.raw(length);
  if (block.label.name != 0) {
    for (std::uint64_t* number : {&block.label.name, &block.label.origin, &block.label.reach})
      *number = in.fixed<std::uint64_t>();
  }
  block.digest = signed_message(feed, channel, id, bytes);
  return block;
}

}  // namespace kestrel::wire
