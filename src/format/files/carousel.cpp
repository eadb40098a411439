#include "format/files/carousel.h"

#include <sodium.h>

#include <algorithm>

#include "format/wire/packet.h"

namespace kestrel::files {
namespace {

/// A terminal can use no piece until it has the manifest.
constexpr std::size_t kPiecesPerManifest = 32;

/// From the root and all else in the manifest, so that the same signing can be made again.
wire::KeySeed piece_seed_of(Manifest draft, FeedId feed, const wire::KeySeed& root) {
  draft.piece_key = {};
  const Bytes rest = sign_manifest(draft, feed, root);
  wire::KeySeed seed{};
  crypto_generichash(seed.data(), seed.size(), rest.data(), rest.size(), root.data(), root.size());
  return seed;
}

}  // namespace

SignedFile sign_file(Manifest draft, Bytes content, FeedId feed, const wire::KeySeed& root) {
  draft.size = content.size();
  draft.digest = wire::digest_of({content});
  const wire::KeySeed piece_seed = piece_seed_of(draft, feed, root);
  draft.piece_key = wire::public_key_of(piece_seed);
  return {sign_manifest(draft, feed, root), piece_seed, std::move(content)};
}

Manifest checked_manifest(const SignedFile& file, const Trust& trust) {
  std::optional<Manifest> manifest = open_manifest(file.signed_manifest, trust);
  if (!manifest || wire::public_key_of(file.piece_seed) != manifest->piece_key)
    throw InputError("its manifest is damaged, or was not signed with this feed's root key");
  if (wire::digest_of({file.content}) != manifest->digest)
    throw InputError("it has changed since its manifest was signed");
  return *std::move(manifest);
}

void Carousel::add(SignedFile file, const Trust& trust) {
  const Manifest manifest = checked_manifest(file, trust);
  remove(manifest.name);
  const Cut cut(manifest);
  file.content.resize(cut.blocks * cut.block_bytes());
  files_.push_back({manifest.name, manifest_body(file.signed_manifest), id_of(file.signed_manifest), cut,
                    wire::Signer(file.piece_seed), std::move(file.content)});
}

void Carousel::remove(const std::string& name) {
  std::erase_if(files_, [&](const Aired& file) { return file.name == name; });
  file_ = block_ = 0;
  has_given_manifest_ = false;
}

Bytes Carousel::next() {
  const Aired& file = files_.at(file_);
  has_given_manifest_ = !has_given_manifest_ && block_ % kPiecesPerManifest == 0;
  if (has_given_manifest_) return file.manifest_body;
  const ByteView block =
      ByteView(file.blocks).subspan(block_ * file.cut.block_bytes(), file.cut.block_bytes());
  const Bytes piece = code_piece(file.cut, block, round_);
  Bytes body = piece_body({file.id, block_, round_, piece}, file.piece_key);
  if (++block_ < file.cut.blocks) return body;
  block_ = 0;
  file_ = (file_ + 1) % files_.size();
  if (file_ == 0) ++round_;
  return body;
}

std::uint64_t Carousel::turn_bytes() const {
  constexpr std::size_t kHeaders = wire::kIpAndUdpHeaderBytes + wire::kPacketHeaderBytes;
  std::uint64_t round = 0;
  std::size_t rounds = 0;
  for (const Aired& file : files_) {
    const std::size_t piece = kPieceOverhead + file.cut.piece_bytes;
    const std::size_t manifests = (file.cut.blocks + kPiecesPerManifest - 1) / kPiecesPerManifest;
    round += file.cut.blocks * (kHeaders + piece) + manifests * (kHeaders + file.manifest_body.size());
    rounds = std::max(rounds, file.cut.needed);
  }
  return round * rounds;
}

}  // namespace kestrel::files
