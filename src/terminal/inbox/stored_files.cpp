#include "terminal/inbox/stored_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>

#include "base/os/file.h"

namespace kestrel::inbox {
namespace {

/// A pipe would block, and a device might never end.
std::optional<os::Descriptor> open_plain_file(const std::filesystem::path& path) {
  std::error_code error;
  if (!is_regular_file(symlink_status(path, error))) return std::nullopt;
  os::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK),
                      "cannot open " + path.string());
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return file;
}

}  // namespace

std::filesystem::path manifest_path(const std::filesystem::path& files, files::FileId id) {
  return hidden_folder(files) / fmt::format("{:016x}.manifest", id);
}

std::filesystem::path pieces_path(const std::filesystem::path& files, files::FileId id) {
  return manifest_path(files, id).replace_extension(".pieces");
}

std::optional<StoredManifest> read_manifest(const std::filesystem::path& path, const files::Trust& trust) {
  const std::optional<os::Descriptor> file = open_plain_file(path);
  if (!file) return std::nullopt;
  Bytes bytes(files::kMostManifestBytes);
  bytes.resize(os::read_fully(*file, bytes));
  std::optional<files::Manifest> manifest = files::open_manifest(bytes, trust);
  if (!manifest) return std::nullopt;
  return StoredManifest{files::id_of(bytes), *std::move(manifest), bytes};
}

std::vector<StoredManifest> stored_manifests(const std::filesystem::path& files, const files::Trust& trust) {
  std::vector<StoredManifest> all;
  if (!exists(hidden_folder(files))) return all;
  for (const auto& entry : std::filesystem::directory_iterator(hidden_folder(files))) {
    if (entry.path().extension() != ".manifest") continue;
    std::optional<StoredManifest> stored = read_manifest(entry.path(), trust);
    if (stored && entry.path() == manifest_path(files, stored->id)) all.push_back(*std::move(stored));
  }
  return all;
}

bool read_checked(const std::filesystem::path& path, const files::Manifest& manifest,
                  const std::function<void(ByteView)>& take) {
  const std::optional<os::Descriptor> file = open_plain_file(path);
  if (!file) return false;
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  Bytes buffer(std::size_t{64} << 10U);
  for (std::uint64_t left = manifest.size; const std::size_t count = os::read_fully(*file, buffer);) {
    if (count > left) return false;
    left -= count;
    crypto_hash_sha256_update(&state, buffer.data(), count);
    if (take) take(ByteView(buffer).first(count));
  }
  wire::Digest digest{};
  crypto_hash_sha256_final(&state, digest.data());
  return digest == manifest.digest;
}

}  // namespace kestrel::inbox
