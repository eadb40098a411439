#include "server/settings/peer_key.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "base/config/settings_table.h"
#include "base/os/file.h"
#include "base/record/text.h"
#include "server/settings/key_files.h"

namespace kestrel::settings {
namespace {
constexpr std::int64_t kPeerKeyFormat = 1;
}  // namespace

TlsFiles tls_files_in(const std::filesystem::path& folder) {
  return {folder / "authority.pem", folder / "server.pem", folder / "server.key"};
}

std::filesystem::path servers_tls_folder(const TlsFiles& files) {
  return files.certificate.parent_path() / "servers";
}

TlsFiles among_servers(const TlsFiles& files) {
  const std::filesystem::path folder = servers_tls_folder(files);
  return exists(folder) ? tls_files_in(folder) : files;
}

wire::KeySeed read_peer_key(const ServerConfig& config) {
  if (!exists(config.peer_key_file)) {
    return wire::digest_of({as_bytes("Kestrel Feed peer key"), read_signing_key(config).seed});
  }
  const auto table = config::SettingsTable::load(config.peer_key_file);
  table.require_format(kPeerKeyFormat);
  table.allow_only({"format", "seed"});
  wire::KeySeed key{};
  table.hex("seed", key);
  return key;
}

void write_peer_key(const std::filesystem::path& file, const wire::KeySeed& key) {
  const std::string text = fmt::format(
      "# The secret by which the feed's servers know each other. It is the same on all of them.\n"
      "format = {}\nseed = \"{}\"\n",
      kPeerKeyFormat, to_hex(as_text(key)));
  os::write_file(file, as_bytes(text), os::kPrivateFile);
}

void save_peer_key(const ServerConfig& config) {
  if (config.tls || exists(config.peer_key_file)) return;
  try {
    write_peer_key(config.peer_key_file, read_peer_key(config));
  } catch (const std::system_error& error) {
    spdlog::warn("{}. Without that file, change the signing key only while every server is stopped",
                 error.what());
  }
}

}  // namespace kestrel::settings
