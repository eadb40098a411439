#include "tools/admin/file_source.h"

#include "base/os/file.h"
#include "format/files/offered_releases.h"
#include "tools/admin/manifest_file.h"

namespace kestrel::admin {

FileSource::FileSource(std::filesystem::path path, std::optional<Signer> signer)
    : path_(std::move(path)), signer_(std::move(signer)) {
  if (file_size(path_) > files::kMostFileBytes)
    throw InputError(path_.string() + ": a file may have at most 1 GiB");
}

files::SignedFile FileSource::sign(FeedTime now, const Schema& live) const {
  const auto& [root, packet_bytes, release] = signer_.value();
  Bytes content = os::read_file(path_);
  files::Manifest draft{.name = path_.filename(),
                        .digest = wire::digest_of({content}),
                        .piece_bytes = files::piece_bytes_in(packet_bytes),
                        .release = release};
  draft.signed_at = files::known_signing(live, draft).value_or(now);
  return naming_file(
      path_, [&, &key = root] { return files::sign_file(draft, std::move(content), key.feed, key.seed); });
}

files::SignedFile FileSource::read(FeedTime now, const Schema& live) const {
  if (signer_) return sign(now, live);
  files::SignedFile file = naming_file(path_, [&] { return read_manifest_beside(path_); });
  file.content = os::read_file(path_);
  return file;
}

bool FileSource::is_signed_anew(ByteView signed_manifest) const try {
  return !signer_ && !std::ranges::equal(read_manifest_beside(path_).signed_manifest, signed_manifest);
} catch (const std::runtime_error&) {
  return false;  // It is being copied there, or has been tidied away.
}

}  // namespace kestrel::admin
