#include "checkpoint/checkpoint.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "checkpoint/checkpoint_codec.h"
#include "os/checked_file.h"

namespace kestrel {
namespace {

constexpr FileFormat kFormat{"checkpoint", 1};
constexpr std::size_t kDigits = 20;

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

void write_checkpoint(const std::filesystem::path& file, const Checkpoint& checkpoint) {
  CheckedFileWriter writer(file, kFormat, kPrivateFile);
  encode_checkpoint(checkpoint, [&writer](ByteView piece) { writer.write(piece); });
  writer.commit();
}

Checkpoint read_checkpoint(const std::filesystem::path& file) {
  CheckedFileReader reader(file, kFormat);
  return decode_checkpoint([&reader] { return reader.next(); });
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

}  // namespace kestrel
