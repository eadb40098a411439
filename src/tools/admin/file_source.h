// A file that `kestrel files` signs or sends, and where its signature comes from.
#pragma once

#include <filesystem>

#include "base/record/schema.h"
#include "format/files/carousel.h"
#include "server/settings/key_files.h"

namespace kestrel::admin {

/// Its calls throw std::system_error, or an InputError that names the file.
class FileSource {
 public:
  struct Signer {
    settings::RootKey root;
    std::size_t packet_bytes = 0;
    std::optional<files::Release> release;
  };

  /// Without a signer, the file has its manifest beside it.
  FileSource(std::filesystem::path path, std::optional<Signer> signer);

  /// It must have a signer. A release that `live` already knows keeps its time.
  [[nodiscard]] files::SignedFile sign(FeedTime now, const Schema& live = {}) const;
  /// Reads the file, and signs it if it has a signer.
  [[nodiscard]] files::SignedFile read(FeedTime now, const Schema& live) const;
  /// Whether another manifest than that lies beside it.
  [[nodiscard]] bool is_signed_anew(ByteView signed_manifest) const;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  std::optional<Signer> signer_;
};

/// Names the file in whatever `use` objects to.
template <class Use>
auto naming_file(const std::filesystem::path& path, const Use& use) try {
  return use();
} catch (const InputError& error) {
  throw InputError(path.string() + ": " + error.what());
}

}  // namespace kestrel::admin
