#include "tools/admin/manifest_file.h"

#include <fmt/format.h>

#include "base/config/settings_table.h"
#include "base/os/file.h"
#include "base/record/text.h"

namespace kestrel::admin {
namespace {

constexpr std::int64_t kManifestFileFormat = 1;

std::filesystem::path manifest_beside(std::filesystem::path path) { return path += ".manifest"; }

}  // namespace

std::filesystem::path write_manifest_beside(const std::filesystem::path& path,
                                            const files::SignedFile& file) {
  const std::string text = fmt::format(
      "# For `kestrel files send`. Keep it from terminals: whoever has it can delay this file.\n"
      "format = {}\nmanifest = \"{}\"\npiece_seed = \"{}\"\n",
      kManifestFileFormat, to_hex(as_text(file.signed_manifest)), to_hex(as_text(file.piece_seed)));
  os::write_file(manifest_beside(path), as_bytes(text), os::kPrivateFile);
  return manifest_beside(path);
}

files::SignedFile read_manifest_beside(const std::filesystem::path& path) {
  files::SignedFile file;
  if (!exists(manifest_beside(path)))
    throw InputError("it has no manifest: run `kestrel files sign`, or add --root");
  const auto table = config::SettingsTable::load(manifest_beside(path));
  table.require_format(kManifestFileFormat);
  table.allow_only({"format", "manifest", "piece_seed"});
  Writer(file.signed_manifest).raw(as_bytes(from_hex(table.text("manifest"))));
  table.hex("piece_seed", file.piece_seed);
  return file;
}

}  // namespace kestrel::admin
