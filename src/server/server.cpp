#include "server/server.h"

#include <algorithm>

#include "cluster/supervisor.h"
#include "os/clock.h"
#include "os/file.h"
#include "server/answers.h"
#include "server/chores.h"
#include "server/engine.h"
#include "server/part_settings.h"
#include "server/service.h"
#include "server/status.h"
#include "server/status_server.h"
#include "server_config/fixed_settings.h"
#include "server_config/peer_key.h"

namespace kestrel::server {
namespace {

constexpr Duration kLongestFarewell = std::chrono::seconds(3);

Descriptor claim_folder(const std::filesystem::path& folder) {
  make_folder(folder);
  return lock_folder(folder);
}

}  // namespace

struct Server::Parts {
  explicit Parts(ServerConfig settings) : config(std::move(settings)) {
    save_peer_key(config);
    fixed_settings = fixed_settings_of(config);
  }

  RespSettings front_door_settings() {
    RespSettings settings = resp_settings_of(config);
    settings.warn = [this](const std::string& message) { front_door_log.warn(message); };
    return settings;
  }

  /// Before the engine starts, so that no write meets a front door that has not heard of a revocation.
  Station& connect_access() {
    station.access.tell(std::bind_front(&RespServer::change_publishers, &front_door));
    return station;
  }

  std::function<std::string()> status_source() {
    return [this] { return status_json(station, supervisor.describe(), front_door.counters()); };
  }

  ServerConfig config;
  FixedSettings fixed_settings;
  FoldedLog front_door_log;  ///< Apart from the warnings in the status, which anybody may read.
  Descriptor folder_lock = claim_folder(config.data_folder);
  Supervisor supervisor{cluster_settings_of(config)};
  Station station{config, supervisor.log()};
  Service service{station};
  RespServer front_door{front_door_settings(), service};
  PeerServer peer_server{config, answers_of(station, status_source())};
  StatusServer status_server{{config.listen_host, config.self().status_port},
                             {[this] { return station.standing.get().ready(); }, status_source()}};
  Chores chores{station};
  Engine engine{connect_access()};
};

Server::Server(ServerConfig config) : parts_(std::make_unique<Parts>(std::move(config))) {}

Server::~Server() = default;

void Server::check() const { parts_->engine.check(); }

std::vector<std::string> Server::reload(const ServerConfig& config) {
  if (config.feed != parts_->config.feed) throw InputError("the settings are for another feed");
  const FixedSettings fixed_settings = fixed_settings_of(config);
  Station& station = parts_->station;
  station.transmitter.reload(config);
  station.access.reload(config);
  station.publishers.reload(config.publishers, local_now());
  return changed_settings(parts_->fixed_settings, fixed_settings);
}

void Server::leave() {
  Station& station = parts_->station;
  station.desk.close("the server is stopping");
  parts_->engine.leave();
  const auto done = [&] {
    const Standing standing = station.standing.get();
    const bool relieved = standing.role != Role::kBroadcaster && standing.broadcaster != station.config.name;
    const bool relief_exists = std::ranges::count(station.peers.live(local_now()), true, &Pulse::ready) > 0;
    return station.desk.counters().unanswered == 0 &&
           (relieved || !relief_exists || standing.role < Role::kStandby);
  };
  for (const Instant deadline = local_now() + kLongestFarewell; !done() && local_now() < deadline;) {
    sleep_until(local_now() + std::chrono::milliseconds(5));
  }
}

}  // namespace kestrel::server
