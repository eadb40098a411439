// What the root key says of one file. docs/formats/air.md has the bytes.
#pragma once

#include <optional>

#include "format/files/release.h"
#include "format/wire/keys.h"

namespace kestrel::files {

inline constexpr std::uint64_t kMostFileBytes = std::uint64_t{1} << 30U;
inline constexpr std::size_t kLongestName = 100;
/// So that a manifest fits the smallest packet.
inline constexpr std::size_t kMostManifestBytes = 500;

/// Tells one signing from all others.
using FileId = std::uint64_t;

/// Whose manifests are believed.
struct Trust {
  FeedId feed = 0;
  wire::PublicKey root{};
};

struct Manifest {
  std::string name;
  FeedTime signed_at;  ///< Of two with one name, the later replaces the earlier.
  std::uint64_t size = 0;
  wire::Digest digest{};
  std::size_t piece_bytes = 0;
  wire::PublicKey piece_key{};  ///< It signs this file's pieces, and nothing else.
  std::optional<Release> release;

  bool operator==(const Manifest&) const = default;
};

/// Such a name is one plain file, in whatever folder it is put.
bool is_file_name(std::string_view name);

/// Throws InputError if no terminal would take it.
Bytes sign_manifest(const Manifest& manifest, FeedId feed, const wire::KeySeed& root);
/// Nothing unless that root has signed it for that feed, and it is within the limits.
std::optional<Manifest> open_manifest(ByteView signed_manifest, const Trust& trust);
FileId id_of(ByteView signed_manifest);

}  // namespace kestrel::files
