// The parts of a server that its threads share.
#pragma once

#include "base/os/thread_pool.h"
#include "server/etcd_log/log_trimmer.h"
#include "server/failover/node_status.h"
#include "server/ingest/batch_forwarder.h"
#include "server/ingest/publisher_watch.h"
#include "server/node/checkpointer.h"
#include "server/node/publisher_access.h"
#include "server/uplink/monitor.h"

namespace kestrel::node {

struct NodeContext {
  /// Both must outlive it.
  NodeContext(const settings::ServerConfig& settings, etcd_log::ReplicatedLog& replicated_log);

  /// Takes in what another server has heard, and acknowledges the batches that waited for it.
  void learn(Lineage lineage, const sequencer::DeliveryWatermark& watermark);
  /// Blocks briefly. Says whether the state machine now holds everything that was committed before the call.
  [[nodiscard]] bool catch_up() const;
  [[nodiscard]] peers::Heartbeat own_heartbeat() const;
  /// The recent heartbeats of this server's lineage, with its own last.
  [[nodiscard]] std::vector<peers::Heartbeat> heartbeats() const;
  /// How many of those servers hold that signing key, or a later one.
  [[nodiscard]] std::size_t holders_of_key(std::uint32_t serial) const;

  const settings::ServerConfig& config;
  etcd_log::ReplicatedLog& log;
  peers::FoldedLog warnings;
  failover::SharedNodeStatus node_status;
  std::atomic<Version> trimmed = 0;  ///< How far this server has trimmed the log.
  etcd_log::LogTrimmer trimmer;
  peers::Peers peers;
  std::vector<os::Wakeup> heartbeat_wakeups;  ///< By server, for when there is news for it.
  PublisherAccess access;
  ingest::PublisherWatch publishers;
  ingest::LeaderInbox leader_inbox;
  os::ThreadPool pool;  ///< Shares the work of a large version, or of loading a checkpoint.
  uplink::Transmitter transmitter;
  StateMachine state_machine;
  Checkpointer checkpoints;
  ingest::BatchForwarder forwarder;
  uplink::HighestAir highest_air;
  uplink::Monitor monitor;
};

std::vector<std::string> server_names(const settings::ServerConfig& config);
/// The other servers' names, starting with the one after `name` in the settings and wrapping round.
std::vector<std::string> servers_after(const settings::ServerConfig& config, const std::string& name);

}  // namespace kestrel::node
