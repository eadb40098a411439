// A feed's servers around a model of the log, with the uplink and the way from it to their monitors.
#pragma once

#include "lab/simulate/simulated_server.h"

namespace kestrel::lab::simulate {

struct ClusterSettings {
  std::size_t servers = 3;
  Duration checkpoint_interval = 12s;
  Duration monitor_delay{};  ///< The servers are not told of it.
  double monitor_loss = 0;   ///< At each, in clear weather.
  bool may_probe = true;
  engine::Overlap overlap = engine::Overlap::kNever;
};

/// Its steps throw Violation if two servers send at once, or the log is trimmed past a majority's
/// checkpoints.
class ServerCluster : public ServerRoom {
 public:
  /// Every server starts from `first`. `on_commit` is given each entry at the moment when it commits.
  ServerCluster(Dice dice, const ClusterSettings& settings, const broadcast::AirSettings& air,
                const checkpoint::Checkpoint& first, std::function<void(ByteView)> on_commit);
  ServerCluster(const ServerCluster&) = delete;
  ServerCluster& operator=(const ServerCluster&) = delete;
  ~ServerCluster() = default;

  /// Gives what the servers put on the air at `now`. Call listen() with it next.
  std::vector<Bytes> transmit(Time now);
  /// Gives what a sender had taken before a pause, and has now sent.
  std::vector<Bytes> release_held(Time now);
  void listen(const std::vector<Bytes>& air, Time now);

  /// The server that last took over.
  [[nodiscard]] std::size_t broadcaster() const {
    return log.head().holder.empty() ? 0 : server_index(log.head().holder);
  }
  /// Whether anything is wrong but a clock.
  [[nodiscard]] bool troubled(Time now) const { return in_storm(now) || troubled_servers(now) > 0; }
  [[nodiscard]] std::size_t troubled_servers(Time now) const;
  [[nodiscard]] bool in_storm(Time now) const { return now < storm_until_; }
  /// Stops the sender between taking its next datagrams and sending them.
  void pause_sender_midway(Duration length) { midway_pause_ = length; }
  /// The monitors lose this share of the air.
  void storm(double loss, Time until);
  /// Stops every server, and starts a lineage from `backup` on one of them.
  void restore(checkpoint::Checkpoint backup, Time back_at);
  /// What all the servers keep through a stop.
  struct Copy {
    SimulatedLog::Copy log;
    std::vector<ServerDisk> disks;
  };
  [[nodiscard]] Copy copy() const { return {log.copy(), disks}; }
  /// Stops every server, and starts them from `from` as a new generation.
  void restart_all(Copy from, Lineage lineage, Time back_at);
  /// Changes what is on every disk, and has the running servers reload it.
  void reconfigure(const std::function<void(ServerDisk&)>& change);
  /// Ends every trouble but a wrong clock.
  void heal();

 private:
  struct InFlight {
    Time arrival{};
    std::optional<std::size_t> only_to;
    std::shared_ptr<const Bytes> datagram;
  };

  void start_and_stop(Time now);
  void send(std::size_t sender, std::vector<Bytes> datagrams, Time now, std::vector<Bytes>& air);
  void check_one_sender(std::size_t sender, const Bytes& datagram, Time now);
  void check_trimming() const;

  Dice dice_;
  ClusterSettings settings_;
  Duration midway_pause_{};
  std::multimap<Time, Bytes> held_;
  std::deque<InFlight> to_monitors_;
  double storm_loss_ = 0;
  Time storm_until_{};
  Version first_version_;  ///< Of the present lineage.
  std::vector<Time> epochs_begun_;
  std::array<Epoch, kMostServers> epochs_held_{};  ///< The latest, by server.
  std::map<std::uint8_t, Epoch> epochs_by_tag_;
  Epoch epoch_on_air_ = 0;
  std::size_t stale_bytes_ = 0;  ///< Of earlier epochs, since that one came on the air.
};

}  // namespace kestrel::lab::simulate
