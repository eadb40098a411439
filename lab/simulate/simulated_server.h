// One server's process: the shipped core and parts, with their threads taking turns and a modelled disk.
#pragma once

#include <deque>

#include "lab/simulate/simulated_log.h"
#include "server/engine/server_core.h"

namespace kestrel::lab::simulate {

/// What outlasts a server's process.
struct ServerDisk {
  settings::ServerConfig config;
  wire::SigningKey key;
  std::deque<checkpoint::Checkpoint> checkpoints;  ///< The newest two, oldest first.
  peers::AirRank highest_air;
};

class SimulatedServer;

/// What the servers share. It must outlive them.
struct ServerRoom {
  ServerRoom(Dice dice, std::size_t count, std::function<void(ByteView)> on_commit)
      : machines(count), log(dice, machines, std::move(on_commit)) {}

  engine::Overlap overlap = engine::Overlap::kNever;
  Machines machines;
  SimulatedLog log;
  std::vector<ServerDisk> disks;
  std::vector<std::unique_ptr<SimulatedServer>> servers;  ///< Null while dead.
  /// Is shown each request as it leaves its origin.
  std::function<void(const sequencer::ForwardRequest&)> on_forward;
  std::function<void(std::size_t server, const std::string& warning)> on_warning;
};

class SimulatedServer {
 public:
  SimulatedServer(Dice dice, ServerRoom& room, std::size_t index, Time now);
  SimulatedServer(const SimulatedServer&) = delete;
  SimulatedServer& operator=(const SimulatedServer&) = delete;
  ~SimulatedServer() = default;

  /// Gives each thread but the monitor's a turn, if its time has come or it has been woken.
  void work(Time now, const uplink::Transmitter::Send& send);
  /// Puts a datagram in the monitor's socket, unless that is full.
  void receive(const std::shared_ptr<const Bytes>& datagram, Time arrival);
  /// The turns of the monitor, and of the threads that it wakes.
  void listen(Time now);
  /// Takes up the key and the air's settings from its disk, as after SIGHUP.
  void reload();

  engine::SharedParts& parts() { return parts_; }
  [[nodiscard]] Instant clock(Time now) const { return booted_ + now; }

 private:
  using Jobs = std::deque<std::function<void()>>;

  ServerDisk& disk() { return room_.disks[index_]; }
  [[nodiscard]] const Troubles& troubles() const { return room_.machines[index_]; }
  [[nodiscard]] Instant clock() const { return clock(now_); }
  engine::Host host();
  [[nodiscard]] engine::Gauges gauges() const;
  /// Whether a thread that sleeps on `wakeup` until `due` runs now.
  bool wakes(os::Wakeup& wakeup, Time due) const { return wakeup.take() || now_ >= due; }

  void run_jobs();
  void run_plan(Jobs& plans, double chance);
  void run_core(const uplink::Transmitter::Send& send);
  void transmit(const uplink::Transmitter::Send& send);
  /// Says whether the core may go on at once.
  bool take_step();
  void carry_out(engine::Effects effects);
  engine::Effects end_call();
  bool load(const engine::LoadCheckpoint& errand);
  bool fetch(const engine::FetchCheckpoint& errand);
  void keep(checkpoint::Checkpoint checkpoint);

  void forward_batches();
  bool deliver(const sequencer::ForwardRequest& request, std::size_t to);
  void send_heartbeats();
  void knock();
  /// Runs `message` on that server, at once or when it wakes. Says whether the answer came in time.
  bool ask(std::size_t to, std::function<void(SimulatedServer&)> message);

  Dice dice_;
  ServerRoom& room_;
  std::size_t index_;
  Time now_;
  Instant booted_;
  Jobs slow_jobs_;
  Jobs heavy_plans_;
  Jobs early_plans_;
  engine::SharedParts parts_;
  engine::ServerCore core_;

  std::optional<SimulatedLog::Follower> follower_;
  std::optional<sequencer::LogInbox::Event> news_;
  std::shared_ptr<const SimulatedLog::Call> call_;
  bool step_due_ = false;
  bool reload_due_ = false;  ///< Its thread waits for the outcome of a commit.
  Time applying_until_{};
  Duration commit_time_{};
  Time commit_timed_at_{};
  std::optional<engine::HeldCheckpoint> held_;
  std::optional<std::pair<Time, checkpoint::Snapshot>> writing_;

  std::deque<std::pair<Time, std::shared_ptr<const Bytes>>> socket_;
  std::vector<std::function<void(SimulatedServer&)>> mailbox_;
  std::uint64_t dropped_ = 0;  ///< By that socket.
  Time next_making_{};
  Time next_send_{};
  Time next_listen_{};
  Time next_settle_{};
  Time next_forward_{};
  bool forward_failed_ = false;
  std::array<Time, kMostServers> next_heartbeat_{};
};

}  // namespace kestrel::lab::simulate
