#include "tools/admin/archive_bundle.h"

#include <fmt/format.h>

#include "base/config/settings_table.h"
#include "base/config/shared_settings.h"
#include "base/os/file.h"
#include "server/settings/peer_key.h"
#include "tools/admin/certifier.h"

namespace kestrel::admin {

ArchiveBundle ArchiveBundle::load(const std::filesystem::path& file) {
  const auto root = config::SettingsTable::load(file);
  if (root.has("root_key")) {
    throw InputError(
        file.string() +
        " is no archive's. Make one with: kestrel certify --archive --config server.toml --out FOLDER");
  }
  root.require_format(config::kSettingsFormat);
  root.allow_only({"format", "feed_id", "servers"});
  const settings::TlsFiles files = settings::tls_files_in(file.parent_path() / "tls");
  ArchiveBundle bundle{
      .feed = root.feed_id("feed_id"),
      .certificates = {read_pem(files.authority), {read_pem(files.certificate), read_pem(files.key)}}};
  for (const config::SettingsTable& server : root.tables("servers")) {
    server.allow_only({"name", "address"});
    const config::HostPort address = server.address("address");
    bundle.servers.push_back({.name = server.text("name"), .host = address.host, .peer_port = address.port});
  }
  if (bundle.servers.empty()) root.refuse("servers", "wanted at least one");
  return bundle;
}

std::filesystem::path ArchiveBundle::write(const std::filesystem::path& folder) const {
  std::string text =
      fmt::format("format = {}\nfeed_id = \"{}\"\n", config::kSettingsFormat, config::feed_id_text(feed));
  for (const config::ServerAddress& server : servers)
    text += fmt::format("\n[[servers]]\nname = \"{}\"\naddress = \"{}:{}\"\n", server.name, server.host,
                        server.peer_port);
  os::make_folder(folder);
  TlsFolder{certificates}.write(folder / "tls");
  std::filesystem::path file = folder / "archive.toml";
  os::write_file(file, as_bytes(text));
  return file;
}

}  // namespace kestrel::admin
