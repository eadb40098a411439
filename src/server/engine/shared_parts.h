// The parts of a server that its core shares with its other threads. None owns a socket, thread or clock.
#pragma once

#include "server/engine/gauges.h"
#include "server/engine/holders.h"
#include "server/engine/publisher_access.h"
#include "server/engine/state_machine.h"
#include "server/failover/failover_types.h"
#include "server/failover/node_status.h"
#include "server/ingest/batch_forwarder.h"
#include "server/ingest/leader_inbox.h"
#include "server/uplink/awaited_report.h"
#include "server/uplink/deliveries.h"
#include "server/uplink/monitors.h"
#include "server/uplink/uplink_watch.h"

namespace kestrel::engine {

/// When a broadcaster plans the next version while the last commits. See journal/planning-ahead.md.
enum class Overlap : std::uint8_t {
  kNever,  ///< For a slow link, which fills first, and whose pages are picked too late to outlast a commit.
  kWhenBehind,
  kAlways,  ///< For the simulation, in which planning takes no time. It only delays a feed that keeps up.
};

/// What a process, or a simulation of one, lends to its server.
struct Host {
  uplink::AirSetup air;
  sequencer::OriginId origin = 0;
  peers::AirRank highest_air;  ///< As it was last written.
  uplink::HighestAir::Write write_highest_air;
  std::function<Instant()> clock;
  ForEach for_each;      ///< Shares the work of a large version.
  Executor slow_jobs;    ///< Codes pages and trains models.
  Executor heavy_plans;  ///< Works beside the core. Call ServerCore::step after each job.
  Executor early_plans;  ///< The same, but the next version waits for it, so it must not queue behind those.
  Overlap overlap = Overlap::kNever;
};

/// Its functions are safe to call from any thread.
struct SharedParts {
  /// `settings` must outlive it.
  SharedParts(const settings::ServerConfig& settings, Host host);

  /// Takes a publisher's batch. `stream` stands for its connection.
  void submit(std::uint64_t stream, Batch batch, ingest::InflightBatches::Done done, Instant now,
              const publishers::ClosedTest& closed = nullptr);
  /// Takes batches that another server forwards. Says whether this one is the broadcaster of their epoch.
  bool take_request(sequencer::ForwardRequest request, Instant now);
  /// Throws InputError if it is from no other server of this feed.
  void take_heartbeat(peers::Heartbeat heartbeat, Instant now);
  /// Takes in what another server has heard, and acknowledges the batches that waited for it.
  void learn(Lineage lineage, const sequencer::Watermarks& watermarks);
  /// Takes in what this server's destinations vouch for, and tells whoever waits for that.
  void review_deliveries(const uplink::Deliveries::Vouch& vouch, Instant now);
  /// Acknowledges the batches that have been heard, delivered to every destination and saved.
  void release_receipts(uplink::Monitors::View air);
  /// Has an entry that is about to be appended say how far the destinations have vouched.
  void note_undelivered(sequencer::Entry& entry) const;
  /// Tells the servers that have receipts in that entry that this one holds it.
  void note_applied(const sequencer::Entry& entry, const Gauges& gauges);

  [[nodiscard]] peers::Heartbeat own_heartbeat(const Gauges& gauges) const;
  /// The recent heartbeats of this server's lineage, with its own last.
  [[nodiscard]] std::vector<peers::Heartbeat> heartbeats(const Gauges& gauges) const;
  struct Silence {
    std::string server;
    Instant since;  ///< Its last heartbeat.
    bool operator==(const Silence&) const = default;
  };
  /// The broadcaster, if half of its lease has passed and a heartbeat is overdue. It is then to be knocked
  /// at.
  [[nodiscard]] std::optional<Silence> silent_broadcaster(Instant now) const;

  const settings::ServerConfig& config;
  ForEach for_each;
  Executor heavy_plans;
  Executor early_plans;
  Overlap overlap;
  std::function<Instant()> clock;  ///< For work that begins later than the core's step.
  failover::SharedNodeStatus node_status;
  std::atomic<bool> leaving = false;  ///< Set it to hand over if another server is ready, and lead no more.
  std::atomic<bool> checkpoint_wanted = false;  ///< Set it to have one written at the next entry.
  peers::Peers peers;
  const sequencer::OriginId origin;
  Holders holders{config.name};
  uplink::Deliveries deliveries;
  PublisherAccess access;
  ingest::LeaderInbox leader_inbox;
  uplink::Transmitter transmitter;
  StateMachine state_machine;
  ingest::BatchForwarder forwarder;
  uplink::HighestAir highest_air;
  uplink::Monitors monitor;
  uplink::UplinkWatch uplinks{config, transmitter};
  uplink::AwaitedReport awaited_report;
};

/// What the heartbeats say of the servers. The last is this one's own.
failover::Observation view_servers(const settings::ServerConfig& config,
                                   std::span<const peers::Heartbeat> heartbeats);
/// How many of those servers hold that signing key, or a later one.
std::size_t holders_of_key(std::span<const peers::Heartbeat> heartbeats, std::uint32_t serial);
/// False for one that has been removed.
bool is_at_another_site(const settings::ServerConfig& config, const std::string& server);
/// The other servers' names, starting with the one after this server in the settings and wrapping round.
std::vector<std::string> other_servers(const settings::ServerConfig& config);

}  // namespace kestrel::engine
