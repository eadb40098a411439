#include "format/wire/block_seal.h"

#include <algorithm>

namespace kestrel::wire {
namespace {

constexpr std::uint16_t kNoFrameStarts = UINT16_MAX;

std::size_t shard_bytes_of(const SealedBlock& block) { return block.bytes.size() / block.shape.data; }

/// Ed25519 hashes its message with SHA-512, twice to sign. SHA-256 first is much cheaper for large blocks.
Digest signed_message(FeedId feed, BlockId id, BlockShape shape, ByteView bytes) {
  Bytes identity;
  Writer out(identity);
  out.fixed(feed);
  out.fixed(id);
  out.fixed(shape.data);
  out.fixed(shape.head);
  const ByteView head = bytes.first(bytes.size() / shape.data * shape.head);
  return digest_of({as_bytes("kestrel block 3"), identity, head.subspan(sizeof(Signature))});
}

void fill(std::span<std::uint8_t> field, Reader& in) {
  std::ranges::copy(in.raw(field.size()), field.begin());
}

/// The size of the frame at the start of `bytes`. Nothing if it passes their end.
std::optional<std::size_t> frame_size(ByteView bytes) {
  try {
    Reader in(bytes);
    in.raw(1);
    in.sized();
    return bytes.size() - in.remaining();
  } catch (const FormatError&) {
    return std::nullopt;
  }
}

void write_manifest(std::span<std::uint8_t> block, BlockShape shape, std::size_t manifest_at,
                    ByteView payload) {
  const std::size_t shard_bytes = block.size() / shape.data;
  const std::size_t payload_at = manifest_at + (shape.data - shape.head) * kManifestEntryBytes;
  Bytes manifest;
  Writer out(manifest);
  std::size_t frame = 0;
  for (std::size_t begin = shape.head * shard_bytes; begin < block.size(); begin += shard_bytes) {
    while (frame < payload.size() && payload_at + frame < begin)
      frame += frame_size(payload.subspan(frame)).value_or(payload.size());
    const bool starts_here = frame < payload.size() && payload_at + frame < begin + shard_bytes;
    out.raw(short_digest_of(block.subspan(begin, shard_bytes)));
    out.fixed(starts_here ? static_cast<std::uint16_t>(payload_at + frame - begin) : kNoFrameStarts);
  }
  std::ranges::copy(manifest, block.subspan(manifest_at).begin());
}

Reader manifest_entry(const SealedBlock& block, std::size_t shard) {
  return Reader(block.manifest.subspan((shard - block.shape.head) * kManifestEntryBytes));
}

}  // namespace

Bytes seal_block(const BlockSigner& signer, BlockId id, const BlockLabel& label, BlockShape shape,
                 std::size_t shard_bytes, ByteView payload) {
  Bytes block(sizeof(Signature));
  block.reserve(shape.data * shard_bytes);
  Writer out(block);
  out.fixed(label.lineage);
  out.fixed(label.schema_version);
  out.fixed(signer.key.serial);
  out.fixed(static_cast<std::uint32_t>(payload.size()));
  out.fixed<std::uint8_t>(0);
  out.fixed<std::uint8_t>(label.with_certificate ? 1 : 0);
  if (label.with_certificate) {
    out.raw(signer.signer.public_key());
    out.raw(signer.key.certificate);
  }
  const std::size_t manifest_at = block.size();
  block.resize(manifest_at + (shape.data - shape.head) * kManifestEntryBytes);
  out.raw(payload);
  block.resize(shape.data * shard_bytes);
  write_manifest(block, shape, manifest_at, payload);
  std::ranges::copy(signer.signer.sign(signed_message(signer.feed, id, shape, block)), block.begin());
  return block;
}

std::optional<SealedBlock> parse_block(BlockId id, BlockShape shape, ByteView bytes) {
  if (bytes.size() < seal_bytes(false)) return std::nullopt;
  SealedBlock block{
      .label = {.channel = channel_of(id), .epoch = epoch_of(id)}, .shape = shape, .bytes = bytes};
  Reader in(bytes);
  fill(block.signature, in);
  block.label.lineage = in.fixed<Lineage>();
  block.label.schema_version = in.fixed<std::uint32_t>();
  block.key_serial = in.fixed<std::uint32_t>();
  const std::size_t length = in.fixed<std::uint32_t>();
  block.cipher = in.fixed<std::uint8_t>();
  block.label.with_certificate = in.fixed<std::uint8_t>() != 0;
  const std::size_t manifest_bytes = (shape.data - shape.head) * kManifestEntryBytes;
  const std::size_t payload_at = seal_bytes(block.label.with_certificate) + manifest_bytes;
  if (payload_at > shape.head * shard_bytes_of(block) || payload_at + length > bytes.size())
    return std::nullopt;
  if (block.label.with_certificate) {
    fill(block.key, in);
    fill(block.certificate, in);
  }
  block.manifest = in.raw(manifest_bytes);
  block.payload = in.raw(length);
  return block;
}

bool is_sealed_by(const PublicKey& key, FeedId feed, BlockId id, const SealedBlock& block) {
  return is_signed_by(key, signed_message(feed, id, block.shape, block.bytes), block.signature);
}

ShardFlags sound_shards(const SealedBlock& block, const ShardFlags& present) {
  const std::size_t shard_bytes = shard_bytes_of(block);
  ShardFlags sound;
  for (std::size_t shard = 0; shard < block.shape.data; ++shard) {
    sound[shard] =
        shard < block.shape.head ||
        (present[shard] &&
         std::ranges::equal(manifest_entry(block, shard).raw(sizeof(ShortDigest)),
                            short_digest_of(block.bytes.subspan(shard * shard_bytes, shard_bytes))));
  }
  return sound;
}

std::vector<ByteView> intact_frames(const SealedBlock& block, const ShardFlags& sound) {
  const std::size_t shard_bytes = shard_bytes_of(block);
  const auto payload_at = static_cast<std::size_t>(block.payload.data() - block.bytes.data());
  const auto first_frame_in = [&](std::size_t shard) -> std::size_t {
    if (shard < block.shape.head) return payload_at;
    Reader entry = manifest_entry(block, shard);
    entry.raw(sizeof(ShortDigest));
    return shard * shard_bytes + entry.fixed<std::uint16_t>();
  };
  std::vector<ByteView> frames;
  for (std::size_t shard = 0; shard < block.shape.data; ++shard) {
    if (!sound[shard] || (shard > 0 && first_frame_in(shard) >= (shard + 1) * shard_bytes)) continue;
    std::size_t at = first_frame_in(shard);
    while (shard < block.shape.data && sound[shard]) ++shard;
    const std::size_t end = std::min(shard * shard_bytes, payload_at + block.payload.size());
    while (at < end) {
      const std::optional<std::size_t> size = frame_size(block.bytes.subspan(at, end - at));
      if (!size) break;
      frames.push_back(block.bytes.subspan(std::exchange(at, at + *size), *size));
    }
  }
  return frames;
}

}  // namespace kestrel::wire
