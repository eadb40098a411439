#include "format/files/pieces.h"

#include <algorithm>

#include "base/record/assert.h"
#include "format/wire/galois.h"
#include "format/wire/packet.h"

namespace kestrel::files {
namespace {

/// With more, a terminal that hears a small part of the pieces would get the same ones again too often.
constexpr std::size_t kMostNeeded = 64;
constexpr std::uint8_t kManifestKind = 1;
constexpr std::uint8_t kPieceKind = 2;

std::size_t divided_up(std::size_t amount, std::size_t divisor) { return (amount + divisor - 1) / divisor; }

/// The first pieces are the block's own parts. The others are rows of a Cauchy matrix.
void add_factors(const Cut& cut, std::uint8_t number, Bytes& matrix) {
  for (std::size_t part = 0; part < cut.needed; ++part) {
    const auto difference = static_cast<std::uint8_t>(number ^ part);
    matrix.push_back(number < cut.needed ? static_cast<std::uint8_t>(difference == 0)
                                         : wire::field_inverse(difference));
  }
}

}  // namespace

Cut::Cut(const Manifest& manifest) : piece_bytes(manifest.piece_bytes) {
  const std::size_t parts = std::max<std::size_t>(divided_up(manifest.size, piece_bytes), 1);
  blocks = divided_up(parts, kMostNeeded);
  needed = divided_up(parts, blocks);
}

Bytes code_piece(const Cut& cut, ByteView block, std::uint8_t number) {
  KESTREL_ASSERT(block.size() == cut.block_bytes());
  Bytes factors;
  add_factors(cut, number, factors);
  std::vector<const std::uint8_t*> parts(cut.needed);
  for (std::size_t part = 0; part < cut.needed; ++part) parts[part] = &block[part * cut.piece_bytes];
  Bytes piece(cut.piece_bytes);
  wire::add_multiples(factors, parts, piece);
  return piece;
}

Bytes solve_block(const Cut& cut, std::span<const Piece> pieces) {
  KESTREL_ASSERT(pieces.size() == cut.needed);
  Bytes block(cut.block_bytes());
  Bytes matrix;
  std::vector<const std::uint8_t*> inputs;
  std::vector<std::uint8_t*> outputs;
  for (const Piece& piece : pieces) {
    add_factors(cut, piece.number, matrix);
    inputs.push_back(piece.bytes.data());
    outputs.push_back(&block[outputs.size() * cut.piece_bytes]);
  }
  wire::multiply_rows(wire::invert_matrix(std::move(matrix), cut.needed), inputs, outputs, cut.piece_bytes);
  return block;
}

std::size_t piece_bytes_in(std::size_t packet_bytes) {
  return wire::body_bytes_in(packet_bytes) - kPieceOverhead;
}

Bytes manifest_body(ByteView signed_manifest) {
  Bytes body{kManifestKind};
  Writer(body).raw(signed_manifest);
  return body;
}

Bytes piece_body(const Piece& piece, const wire::Signer& piece_key) {
  Bytes body{kPieceKind};
  Writer out(body);
  out.fixed(piece.file);
  out.fixed(piece.block);
  out.fixed(piece.number);
  out.raw(piece.bytes);
  out.raw(piece_key.sign(wire::digest_of({body})));
  return body;
}

bool PieceClaim::is_signed_by(const wire::PublicKey& piece_key) const {
  wire::Signature signature{};
  std::ranges::copy(body.last(signature.size()), signature.begin());
  return wire::is_signed_by(piece_key, wire::digest_of({body.first(body.size() - signature.size())}),
                            signature);
}

std::variant<std::monostate, ManifestClaim, PieceClaim> read_body(ByteView body) {
  if (body.size() <= kPieceOverhead) return {};
  Reader in(body);
  const auto kind = in.fixed<std::uint8_t>();
  if (kind == kManifestKind) return ManifestClaim{in.rest()};
  if (kind != kPieceKind) return {};
  return PieceClaim{{in.fixed<FileId>(), in.fixed<std::uint32_t>(), in.fixed<std::uint8_t>(),
                     in.raw(body.size() - kPieceOverhead)},
                    body};
}

}  // namespace kestrel::files
