#include "tools/admin/prepared_move.h"

#include <spdlog/spdlog.h>

#include "base/os/clock.h"
#include "tools/admin/certifier.h"
#include "tools/admin/server_changes.h"

namespace kestrel::admin {
namespace {

/// Each try may be the second, after the first has committed unseen.
config::ServerList try_to_move(const settings::ServerConfig& from, const settings::ServerConfig& to) {
  if (config::ServerList list = ServerChange(to).list();
      list.revision > from.servers_revision && !list.holds(from.self()))
    return list;
  ServerChange change(from);
  std::vector<settings::ServerAddress> servers = change.list().servers;
  std::ranges::replace(servers, from.self(), to.self());
  change.commit(std::move(servers), to.tls ? serial_in(*to.tls) : "");
  return change.list();
}

}  // namespace

void make_prepared_move(const std::filesystem::path& file, settings::ServerConfig& config,
                        const std::function<bool()>& gives_up) {
  const std::filesystem::path folder = move_folder_of(absolute(file).parent_path());
  if (!exists(folder / "server.toml")) return;
  const settings::ServerConfig from = settings::load_server_config(folder / "server.toml");
  for (std::string said; !gives_up(); os::sleep_until(os::local_now() + std::chrono::milliseconds(500))) {
    try {
      // Its disk has a later list once it has run, though the folder may be read-only.
      config::ServerList list =
          config.servers_revision > from.servers_revision ? config.list() : try_to_move(from, config);
      config.displaced = !list.holds(config.self());
      if (config.displaced) return;
      config.servers_revision = list.revision;
      config.servers = std::move(list.servers);
      std::error_code stays;
      remove(folder / "server.toml", stays);
      remove_all(folder, stays);
      return;
    } catch (const std::runtime_error& error) {
      if (std::exchange(said, error.what()) != error.what())
        spdlog::warn("waiting to take the place of {} at {}: {}", config.name, from.self().host,
                     error.what());
    }
  }
}

}  // namespace kestrel::admin
