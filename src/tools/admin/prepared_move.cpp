#include "tools/admin/prepared_move.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "base/http/page_server.h"
#include "base/os/clock.h"
#include "server/cluster/list_listener.h"
#include "server/peers/part_settings.h"
#include "server/status/feed_health.h"
#include "tools/admin/certifier.h"
#include "tools/admin/data_folder.h"
#include "tools/admin/server_changes.h"

namespace kestrel::admin {
namespace {

/// Empty if none of the servers that these settings name answers.
config::ServerList list_known_to(const settings::ServerConfig& config) {
  try {
    return ServerChange(config).list();
  } catch (const NobodyAnswers&) {
    return {};
  }
}

/// Each try may be the second, after the first has committed unseen. The others may all have moved since, and
/// then only the old machine knows where they are, or else they call this one.
config::ServerList try_to_move(const settings::ServerConfig& from, const settings::ServerConfig& to,
                               const cluster::ListListener& calls) {
  const auto is_made = [&](const config::ServerList& list) {
    return list.revision > from.servers_revision && !list.holds(from.self());
  };
  if (config::ServerList list = calls.heard(); is_made(list)) return list;
  if (config::ServerList list = list_known_to(to); is_made(list)) return list;
  ServerChange change(from);
  std::vector<settings::ServerAddress> servers = change.list().servers;
  std::ranges::replace(servers, from.self(), to.self());
  change.commit(std::move(servers), to.tls ? serial_in(*to.tls) : "");
  return change.list();
}

/// Says on the status port and in the log what the move waits for. A machine that cannot have that port makes
/// no move.
class WaitingRoom {
 public:
  explicit WaitingRoom(const settings::ServerConfig& config)
      : name_(config.name),
        server_({config.listen_host, config.self().status_port},
                {{"/",
                  [this] {
                    return http::Reply{words() + "\n", 503, "text/plain"};
                  }},
                 {"/ready",
                  [] {
                    return http::Reply{"not ready\n", 503, "text/plain"};
                  }},
                 {"/status.json", [this] {
                    return http::Reply{report(), 200, "application/json"};
                  }}}) {}

  void note(const std::string& obstacle) {
    std::unique_lock lock(mutex_);
    if (std::exchange(obstacle_, obstacle) == obstacle) return;
    lock.unlock();
    spdlog::warn("{}", words());
  }

 private:
  std::string words() {
    const std::scoped_lock lock(mutex_);
    return "waiting to take the old machine's place: " + obstacle_;
  }

  std::string report() {
    return status::to_text({{"name", name_},
                            {"role", "starting"},
                            {"ready", false},
                            {"healthy", false},
                            {"problems", status::Report::array({name_ + " is " + words()})},
                            {"log", {{"member", words()}}}});
  }

  std::string name_;
  std::mutex mutex_;
  std::string obstacle_ = "the other servers have yet to take the change";
  http::PageServer server_;
};

}  // namespace

void make_prepared_move(const std::filesystem::path& file, settings::ServerConfig& config,
                        const std::function<void(const settings::ServerConfig&)>& try_machine,
                        const std::function<bool()>& gives_up) {
  const std::filesystem::path folder = move_folder_of(absolute(file).parent_path());
  if (!exists(folder / "server.toml")) return;
  const settings::ServerConfig from = settings::load_server_config(folder / "server.toml");
  // Its disk has a later list once it has run, though the folder may be read-only.
  const bool has_run = config.servers_revision > from.servers_revision;
  if (!has_run) {
    claim_data_folder(config);
    try_machine(config);
  }
  const cluster::ListListener calls(peers::cluster_settings_of(config));
  for (WaitingRoom room(config); !gives_up();
       os::sleep_until(os::local_now() + std::chrono::milliseconds(500))) {
    try {
      config::ServerList list = has_run ? config.list() : try_to_move(from, config, calls);
      config.displaced = !list.holds(config.self());
      if (config.displaced) return;
      config.servers_revision = list.revision;
      config.servers = std::move(list.servers);
      std::error_code stays;
      remove(folder / "server.toml", stays);
      remove_all(folder, stays);
      return;
    } catch (const std::runtime_error& error) {
      room.note(error.what());
    }
  }
}

}  // namespace kestrel::admin
