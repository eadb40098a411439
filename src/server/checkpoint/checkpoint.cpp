#include "server/checkpoint/checkpoint.h"

#include <fmt/core.h>
#include <zstd.h>

#include <algorithm>
#include <charconv>

#include "base/os/checked_file.h"
#include "base/os/checked_pieces.h"
#include "server/checkpoint/checkpoint_codec.h"
#include "server/checkpoint/revised_copy.h"

namespace kestrel::checkpoint {
namespace {

constexpr os::FileFormat kFormat{"checkpoint", 4};
constexpr std::size_t kDigits = 20;

constexpr int kCompressionLevel = 1;
/// No block of zstd's takes fewer than four bytes. So this refuses nothing that the writer can write.
constexpr std::size_t kMostExpansion = ZSTD_BLOCKSIZE_MAX / 4;

Bytes compress(ByteView piece) {
  thread_local const std::shared_ptr<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  Bytes compressed(ZSTD_compressBound(piece.size()));
  const std::size_t size = ZSTD_compressCCtx(context.get(), compressed.data(), compressed.size(),
                                             piece.data(), piece.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) throw std::system_error(std::make_error_code(std::errc::not_enough_memory));
  compressed.resize(size);
  return compressed;
}

Bytes expand(ByteView piece) {
  thread_local const std::shared_ptr<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const auto size = ZSTD_getFrameContentSize(piece.data(), piece.size());
  if (size > piece.size() * kMostExpansion) throw FormatError("a piece of the checkpoint has no valid size");
  Bytes expanded(size);
  if (ZSTD_decompressDCtx(context.get(), expanded.data(), size, piece.data(), piece.size()) != size) {
    throw FormatError("a piece of the checkpoint cannot be expanded");
  }
  return expanded;
}

std::optional<CheckpointFile> describe(const std::filesystem::path& path) {
  const std::string name = path.filename();
  if (name.size() <= 2 * kDigits) return std::nullopt;
  CheckpointFile file{.path = path};
  std::from_chars(name.data(), &name[kDigits], file.lineage);
  std::from_chars(&name[kDigits + 1], &name[2 * kDigits + 1], file.version);
  if (checkpoint_path({}, file.lineage, file.version) != name) return std::nullopt;
  return file;
}

}  // namespace

void write_snapshot(const std::filesystem::path& file, Snapshot snapshot, const ForEach& for_each) {
  os::CheckedFileWriter writer(file, kFormat, os::kPrivateFile);
  encode_checkpoint(
      std::move(snapshot), [&](ByteView piece) { writer.write(piece); }, compress, for_each);
  writer.commit();
}

Checkpoint read_checkpoint(const std::filesystem::path& file, const ForEach& for_each) {
  os::CheckedFileReader reader(file, kFormat);
  return decode_checkpoint([&] { return reader.next(); }, expand, for_each);
}

void copy_revised(const std::filesystem::path& file, const std::function<Bytes(ByteView)>& revise,
                  const std::function<void(ByteView)>& write) {
  constexpr std::size_t kPieceOfServerState = 1;
  constexpr std::size_t kPartBytes = std::size_t{1} << 20U;
  os::CheckedFileReader reader(file, kFormat);
  Bytes part;
  Writer out(part);
  std::uint64_t checksum = 0;
  os::put_opening(out, checksum, {kFormat.name, reader.version()});
  for (std::size_t place = 0; const std::optional<ByteView> piece = reader.next(); ++place) {
    if (place == kPieceOfServerState) {
      os::put_piece(out, checksum, compress(revise(expand(*piece))));
    } else {
      os::put_piece(out, checksum, *piece);
    }
    for (; part.size() >= kPartBytes; part.erase(part.begin(), part.begin() + kPartBytes))
      write(ByteView(part).first(kPartBytes));
  }
  os::put_end(out, checksum);
  write(part);
}

FeedId read_feed_of(const std::filesystem::path& file) {
  os::CheckedFileReader reader(file, kFormat);
  const Bytes heading = expand(reader.next().value_or(ByteView()));
  return Reader(heading).fixed<FeedId>();
}

std::filesystem::path checkpoint_path(const std::filesystem::path& folder, Lineage lineage, Version version) {
  return folder / fmt::format("{0:0{2}}-{1:0{2}}.checkpoint", lineage, version, kDigits);
}

std::vector<CheckpointFile> list_checkpoints(const std::filesystem::path& folder) {
  std::vector<CheckpointFile> files;
  if (!std::filesystem::exists(folder)) return files;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (auto file = describe(entry.path())) files.push_back(std::move(*file));
  }
  std::ranges::sort(files, std::greater<>(), &CheckpointFile::path);
  return files;
}

}  // namespace kestrel::checkpoint
