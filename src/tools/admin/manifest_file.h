// The FILE.manifest that `kestrel files sign` leaves for `send`, so that the root key can stay offline.
#pragma once

#include <filesystem>

#include "format/files/carousel.h"

namespace kestrel::admin {

/// Gives its path.
std::filesystem::path write_manifest_beside(const std::filesystem::path& path, const files::SignedFile& file);
/// Leaves the content out, and checks no signature. Throws InputError or std::system_error.
files::SignedFile read_manifest_beside(const std::filesystem::path& path);

}  // namespace kestrel::admin
