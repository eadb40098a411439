// How a file is cut into blocks and coded as pieces, and the bodies of the packets that carry them.
#pragma once

#include <variant>

#include "format/files/manifest.h"

namespace kestrel::files {

/// A block has so many different pieces. Any Cut::needed of them give it.
inline constexpr std::size_t kPiecesOfBlock = 256;
/// What a body has besides its piece's bytes.
inline constexpr std::size_t kPieceOverhead = 1 + sizeof(FileId) + 4 + 1 + sizeof(wire::Signature);

/// The blocks are equal, and the file is filled up with zeros.
struct Cut {
  explicit Cut(const Manifest& manifest);

  [[nodiscard]] std::size_t block_bytes() const { return needed * piece_bytes; }
  [[nodiscard]] std::size_t all_needed() const { return blocks * needed; }

  std::size_t piece_bytes = 0;
  std::size_t blocks = 0;
  std::size_t needed = 0;
};

struct Piece {
  FileId file = 0;
  std::uint32_t block = 0;
  std::uint8_t number = 0;
  ByteView bytes;
};

Bytes code_piece(const Cut& cut, ByteView block, std::uint8_t number);
/// Takes Cut::needed different pieces of one block.
Bytes solve_block(const Cut& cut, std::span<const Piece> pieces);

/// The largest piece for a packet of this size, which counts IP and UDP headers.
std::size_t piece_bytes_in(std::size_t packet_bytes);

Bytes manifest_body(ByteView signed_manifest);
Bytes piece_body(const Piece& piece, const wire::Signer& piece_key);

struct ManifestClaim {
  ByteView signed_manifest;
};
struct PieceClaim {
  Piece piece;
  ByteView body;

  [[nodiscard]] bool is_signed_by(const wire::PublicKey& piece_key) const;
};
/// What a body claims to be, if it is of a known kind. The claim points into it.
std::variant<std::monostate, ManifestClaim, PieceClaim> read_body(ByteView body);

}  // namespace kestrel::files
