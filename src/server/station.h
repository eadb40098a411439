// The parts of a server that its threads share.
#pragma once

#include "log/replicated_log.h"
#include "os/crew.h"
#include "server/checkpoint_keeper.h"
#include "server/desk.h"
#include "server/monitor.h"
#include "server/publisher_access.h"
#include "server/publisher_watch.h"
#include "server/standing.h"

namespace kestrel::server {

struct Station {
  /// Both must outlive it.
  Station(const ServerConfig& settings, ReplicatedLog& replicated_log);

  /// Takes in what another server has heard, and acknowledges the batches that waited for it.
  void learn(Lineage lineage, const Hearing& hearing);
  /// Blocks briefly. Says whether the replica now holds everything that was committed before the call.
  [[nodiscard]] bool catch_up() const;
  [[nodiscard]] Pulse own_pulse() const;
  /// The recent pulses of this server's lineage, with its own last.
  [[nodiscard]] std::vector<Pulse> pulses() const;
  /// How many of those servers hold that signing key, or a later one.
  [[nodiscard]] std::size_t holders_of_key(std::uint32_t serial) const;

  const ServerConfig& config;
  ReplicatedLog& log;
  FoldedLog warnings;
  SharedStanding standing;
  std::atomic<Version> trimmed = 0;  ///< How far this server has trimmed the log.
  Peers peers;
  std::vector<Bell> pulse_bells;  ///< One for each server, rung when there is news for it.
  PublisherAccess access;
  PublisherWatch publishers;
  Intake intake;
  Crew crew;  ///< Shares the work of a large version, or of loading a checkpoint.
  Transmitter transmitter;
  Replica replica;
  CheckpointKeeper checkpoints;
  Desk desk;
  HighestAir highest_air;
  Monitor monitor;
};

/// The other servers' names, starting with the one after `name` in the settings and wrapping round.
std::vector<std::string> servers_after(const ServerConfig& config, const std::string& name);

}  // namespace kestrel::server
