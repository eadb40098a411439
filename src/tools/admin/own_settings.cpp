#include "tools/admin/own_settings.h"

#include <fmt/core.h>

#include "base/os/file.h"
#include "server/peers/peer_calls.h"
#include "tools/admin/bundled_witnesses.h"
#include "tools/admin/settings_text.h"

namespace kestrel::admin {
namespace {

constexpr Duration kSettingsTimeout = std::chrono::seconds(10);

OwnSettings read_own_settings(Reader in, const config::ServerList& list) {
  OwnSettings own{.heading = std::string(in.text())};
  own.text = shared_part_with(std::string(in.text()), list);
  while (!in.done()) {
    Bytes& file = own.files[in.text()];
    const std::string_view bytes = in.text();
    file.assign(bytes.begin(), bytes.end());
  }
  return own;
}

}  // namespace

Bytes answer_own_settings(const std::filesystem::path& server_file) {
  const std::string text(as_text(os::read_file(server_file)));
  const settings::ServerConfig server = settings::parse_server_config(text, server_file);
  const BundledWitnesses watching = bundle_witnesses(server.witnesses, server_file);
  Bytes answer;
  Writer out(answer);
  out.text(listen_host_text(server));
  out.text(without_publishers(text));
  for (const auto& [file, bytes] : watching.files) {
    out.text(file.string());
    out.text(as_text(bytes));
  }
  return answer;
}

std::map<std::string, OwnSettings> ask_own_settings(const settings::ServerConfig& config,
                                                    const config::ServerList& list) {
  std::map<std::string, OwnSettings> by_name;
  for (const settings::ServerAddress& server : list.servers) {
    try {
      const Bytes answer =
          peers::PeerClient(config, server).ask(peers::PeerRequest::kOwnSettings, {}, kSettingsTimeout);
      by_name[server.name] = read_own_settings(Reader(answer), list);
    } catch (const peers::PeerError& error) {
      throw InputError(
          fmt::format("{} has not given its settings, which its new bundle needs: {}. Start it or replace "
                      "it, and run this again",
                      server.name, error.what()));
    }
  }
  return by_name;
}

}  // namespace kestrel::admin
