#include "format/files/manifest.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/commit.h"
#include "base/record/limits.h"
#include "base/record/text.h"

namespace kestrel::files {
namespace {

constexpr std::size_t kLeastPieceBytes = 256;

Bytes manifest_message(FeedId feed, ByteView fields) {
  Bytes message;
  Writer out(message);
  out.raw(as_bytes("kestrel file 1"));
  out.fixed(feed);
  out.raw(fields);
  return message;
}

void check_limits(const Manifest& manifest) {
  if (!is_file_name(manifest.name)) {
    throw InputError(
        fmt::format("{} cannot be a file's name: use up to {} letters, digits and ._+-, and begin with a "
                    "letter or a digit",
                    in_quotes(manifest.name), kLongestName));
  }
  if (manifest.size > kMostFileBytes) throw InputError("a file may have at most 1 GiB");
  if (manifest.piece_bytes < kLeastPieceBytes || manifest.piece_bytes > kMaxPacketBytes)
    throw InputError("the size of a piece is out of range");
  if (manifest.release && !is_file_name(manifest.release->architecture))
    throw InputError(in_quotes(manifest.release->architecture) + " is no architecture");
}

template <std::size_t kSize>
void read_into(Reader& in, std::array<std::uint8_t, kSize>& bytes) {
  std::ranges::copy(in.raw(kSize), bytes.begin());
}

/// Bytes after the known fields are skipped.
Manifest read_fields(Reader in) {
  Manifest manifest{.name = std::string(in.text()), .signed_at = read_feed_time(in), .size = in.varint()};
  read_into(in, manifest.digest);
  manifest.piece_bytes = in.bounded();
  read_into(in, manifest.piece_key);
  if (in.bounded(1) == 0) return manifest;
  Release& release = manifest.release.emplace();
  for (std::uint16_t& part : release.number.parts) part = in.bounded<std::uint16_t>();
  release.architecture = in.text();
  release.air_format = in.bounded<std::uint8_t>();
  return manifest;
}

Bytes write_fields(const Manifest& manifest) {
  Bytes fields;
  Writer out(fields);
  out.text(manifest.name);
  out.fixed(manifest.signed_at.time_since_epoch().count());
  out.varint(manifest.size);
  out.raw(manifest.digest);
  out.varint(manifest.piece_bytes);
  out.raw(manifest.piece_key);
  out.varint(manifest.release ? 1 : 0);
  if (!manifest.release) return fields;
  for (const std::uint16_t part : manifest.release->number.parts) out.varint(part);
  out.text(manifest.release->architecture);
  out.varint(manifest.release->air_format);
  return fields;
}

}  // namespace

bool is_file_name(std::string_view name) {
  const auto is_plain = [](char each) {
    return (each >= '0' && each <= '9') || (each >= 'a' && each <= 'z') || (each >= 'A' && each <= 'Z');
  };
  const auto is_allowed = [&](char each) {
    return is_plain(each) || std::string_view("._+-").find(each) != std::string_view::npos;
  };
  return !name.empty() && name.size() <= kLongestName && is_plain(name.front()) &&
         std::ranges::all_of(name, is_allowed);
}

Bytes sign_manifest(const Manifest& manifest, FeedId feed, const wire::KeySeed& root) {
  check_limits(manifest);
  const Bytes fields = write_fields(manifest);
  Bytes bytes;
  Writer out(bytes);
  out.raw(wire::Signer(root).sign(manifest_message(feed, fields)));
  out.raw(fields);
  return bytes;
}

std::optional<Manifest> open_manifest(ByteView signed_manifest, const Trust& trust) try {
  if (signed_manifest.size() > kMostManifestBytes) return std::nullopt;
  Reader in(signed_manifest);
  wire::Signature signature{};
  read_into(in, signature);
  const ByteView fields = in.rest();
  if (!wire::is_signed_by(trust.root, manifest_message(trust.feed, fields), signature)) return std::nullopt;
  Manifest manifest = read_fields(Reader(fields));
  check_limits(manifest);
  return manifest;
} catch (const InputError&) {
  return std::nullopt;
}

FileId id_of(ByteView signed_manifest) {
  const wire::Digest digest = wire::digest_of({signed_manifest});
  return Reader(digest).fixed<FileId>();
}

}  // namespace kestrel::files
