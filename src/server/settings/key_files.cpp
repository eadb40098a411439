#include "server/settings/key_files.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "base/config/settings_table.h"
#include "base/record/text.h"

namespace kestrel::settings {
namespace {
constexpr std::int64_t kKeyFileFormat = 1;

wire::SigningKey read_key(const ServerConfig& server, const std::filesystem::path& file) {
  const auto table = config::SettingsTable::load(file);
  table.require_format(kKeyFileFormat);
  table.allow_only({"format", "serial", "seed", "certificate"});
  wire::SigningKey key;
  key.serial = static_cast<std::uint32_t>(table.integer("serial", 1, UINT32_MAX));
  table.hex("seed", key.seed);
  table.hex("certificate", key.certificate);
  if (!wire::is_certified_by(server.root_key, server.feed, wire::public_key_of(key.seed), key.serial,
                             key.certificate))
    throw InputError(file.string() + " is not certified by this feed's root key");
  return key;
}

wire::SigningKey read_installed_or_kept_key(const ServerConfig& server) {
  if (!exists(server.kept_key_file())) return read_signing_key(server);
  const auto read_or_none = [&](const std::filesystem::path& file) {
    try {
      return read_key(server, file);
    } catch (const std::runtime_error& error) {
      spdlog::warn("ignoring a signing key: {}", error.what());
      return wire::SigningKey{.serial = 0};
    }
  };
  const wire::SigningKey kept = read_or_none(server.kept_key_file());
  if (kept.serial == 0) return read_signing_key(server);
  const wire::SigningKey installed = read_or_none(server.signing_key_file);
  return installed.serial > kept.serial ? installed : kept;
}

}  // namespace

wire::SigningKey read_signing_key(const ServerConfig& server) {
  return read_key(server, server.signing_key_file);
}

wire::SigningKey read_best_signing_key(const ServerConfig& server) {
  const wire::SigningKey found = read_installed_or_kept_key(server);
  const wire::SigningKey spare = read_spare_signing_key(server);
  // Another key under the serial in use would retire nothing, though the operator believes that it has.
  return spare.serial == found.serial ? spare : found;
}

wire::SigningKey read_spare_signing_key(const ServerConfig& server) try {
  return read_key(server, server.spare_key_file());
} catch (const std::runtime_error&) {
  return {.serial = 0};
}

std::string signing_key_text(const wire::SigningKey& key) {
  return fmt::format(
      "# The secret key that signs the air. Only the feed's servers may hold it.\n"
      "format = {}\nserial = {}\nseed = \"{}\"\ncertificate = \"{}\"\n",
      kKeyFileFormat, key.serial, to_hex(as_text(key.seed)), to_hex(as_text(key.certificate)));
}

RootKey read_root_key(const std::filesystem::path& file) {
  const auto table = config::SettingsTable::load(file);
  table.require_format(kKeyFileFormat);
  table.allow_only({"format", "feed_id", "last_serial", "root_seed", "has_seats"});
  RootKey key;
  key.feed = table.feed_id("feed_id");
  key.last_serial = static_cast<std::uint32_t>(table.integer("last_serial", 1, UINT32_MAX - 1));
  table.hex("root_seed", key.seed);
  key.has_seats = table.flag("has_seats", false);
  return key;
}

std::string root_key_text(const RootKey& key) {
  return fmt::format(
      "# The feed's secret root key. Keep it offline: no server needs it.\n"
      "format = {}\nfeed_id = \"{}\"\nlast_serial = {}\nroot_seed = \"{}\"\n{}",
      kKeyFileFormat, config::feed_id_text(key.feed), key.last_serial, to_hex(as_text(key.seed)),
      key.has_seats ? "has_seats = true\n" : "");
}

}  // namespace kestrel::settings
