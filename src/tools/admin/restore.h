// Begins a new history from a backup or from a salvaged disk. It replaces only the logs that it reaches.
#pragma once

#include "server/checkpoint/checkpoint.h"
#include "server/cluster/log_folder.h"
#include "server/cluster/supervisor_link.h"
#include "server/peers/air_rank.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

class Restoration {
 public:
  /// Asks every server, and changes nothing. The one whose settings these are may be stopped, and is then
  /// kept from starting. Throws InputError if another is silent and not among `confirmed_off`.
  Restoration(settings::ServerConfig config, const std::vector<std::string>& confirmed_off);

  /// As the servers last answered.
  [[nodiscard]] const cluster::MemberStatuses& statuses() const { return statuses_; }
  /// Whether any server can commit just now.
  [[nodiscard]] bool can_commit();
  /// Stops the log on every server that answers, until that server starts again. Gives the newest state that
  /// their disks hold. Throws InputError if that takes another server's checkpoint.
  [[nodiscard]] checkpoint::Checkpoint stop_and_salvage();
  /// The servers that answer will go on as if there were no others, for as long as their processes run.
  void leave_out_the_silent();

  /// A line for each server, which says what it will give up.
  [[nodiscard]] std::string describe();
  /// What the running feed holds, or else this server's disk, if either can be read.
  [[nodiscard]] std::optional<checkpoint::Checkpoint> present_state() const;

  /// Gives the servers `state` under a new lineage, and gives that lineage. `heard` is what terminals may
  /// have heard though no server knows of it. Throws InputError, with nothing changed, if the signing key is
  /// retired. Any other error says what has changed.
  Lineage begin(checkpoint::Checkpoint state, const peers::AirRank& heard);
  /// Waits for the feed to go on, if enough servers run. Gives lines that say what is left to do.
  [[nodiscard]] std::string finish(Lineage lineage);

 private:
  [[nodiscard]] bool is_stopped_here() const;
  [[nodiscard]] bool majority_answers() const;
  [[nodiscard]] std::string names_of(cluster::ServerSet servers) const;
  [[nodiscard]] Lineage highest_known(std::uint32_t key_serial);
  void stage(const checkpoint::Checkpoint& state);
  void await_quorum(Lineage lineage);

  settings::ServerConfig config_;
  std::optional<cluster::SupervisorLinks> links_;  ///< Empty while the bundle has no certificates.
  cluster::MemberStatuses statuses_;
  std::vector<std::size_t> answering_;
  std::vector<std::string> left_out_;
  cluster::ServerSet off_;                      ///< Without this server.
  std::optional<cluster::LogFolder> own_disk_;  ///< If this server is stopped, and has a log folder.
};

}  // namespace kestrel::admin
