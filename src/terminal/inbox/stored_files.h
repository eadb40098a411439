// How received files lie in a terminal's state folder. Earlier releases install later ones from there, so
// this must not change.
#pragma once

#include <filesystem>
#include <functional>

#include "format/files/manifest.h"

namespace kestrel::inbox {

/// Holds the whole files, and nothing else but one hidden folder.
inline std::filesystem::path files_folder(const std::filesystem::path& state_folder) {
  return state_folder / "files";
}
inline std::filesystem::path hidden_folder(const std::filesystem::path& files) { return files / ".state"; }
std::filesystem::path manifest_path(const std::filesystem::path& files, files::FileId id);
/// It exists for as long as the file is unfinished.
std::filesystem::path pieces_path(const std::filesystem::path& files, files::FileId id);

struct StoredManifest {
  files::FileId id = 0;
  files::Manifest manifest;
  Bytes signed_manifest;
};

// The next three trust nothing on the disk, so root may use them on another user's folder.

/// Nothing unless that is a plain file, which the root has signed.
std::optional<StoredManifest> read_manifest(const std::filesystem::path& path, const files::Trust& trust);
std::vector<StoredManifest> stored_manifests(const std::filesystem::path& files, const files::Trust& trust);
/// Whether the file is the manifest's. `take` is given the very bytes that were judged, piece by piece.
bool read_checked(const std::filesystem::path& path, const files::Manifest& manifest,
                  const std::function<void(ByteView)>& take = nullptr);

}  // namespace kestrel::inbox
