// Begins a new history from a backup or from a salvaged disk. It replaces only the logs that it reaches.
#pragma once

#include "server/cluster/log_folder.h"
#include "server/cluster/supervisor_link.h"
#include "tools/admin/authority.h"

namespace kestrel::admin {

class Restoration {
 public:
  /// Asks every server of the latest list that any of them knows, and changes nothing. The one whose settings
  /// these are may be stopped, and is then kept from starting. Throws InputError if another is silent and not
  /// among `confirmed_off`.
  /// The list that a backup has `saved` counts too, unless the feed runs or this server is not in it.
  Restoration(settings::ServerConfig config, const std::vector<std::string>& confirmed_off,
              const config::ServerList& saved = {}, bool is_dry_run = false);

  /// With that list.
  [[nodiscard]] const settings::ServerConfig& config() const { return config_; }
  /// As the servers last answered.
  [[nodiscard]] const cluster::MemberStatuses& statuses() const { return statuses_; }
  /// Whether any server can commit just now.
  [[nodiscard]] bool can_commit();
  /// Stops the log on every server that answers, until that server starts again. Gives the newest state that
  /// their disks hold. Throws InputError if that takes another server's checkpoint. Whatever `settle` would
  /// refuse is refused before the stop.
  [[nodiscard]] SettledState stop_and_salvage(Past past, const OperatorsWord& word);
  /// Call after any error. Unless an order has gone out, this site's servers go on as before the stop. Gives
  /// words to add to the error.
  [[nodiscard]] std::string resume();
  /// The state was chosen while the servers were as `judged`. Throws InputError if any has answered since, or
  /// has moved on, and so does begin().
  void rely_on(cluster::MemberStatuses judged);
  /// The servers that answer will go on as if there were no others, for as long as their processes run.
  void leave_out_the_silent();

  /// A line for each server, which says what it will give up.
  [[nodiscard]] std::string describe();

  /// Adds to `state` what every server that answers knows, as `settle_authority` does. Changes nothing.
  [[nodiscard]] SettledState settle(checkpoint::Checkpoint state, Past past, OperatorsWord word);

  /// Call after settle(). Throws InputError if only lost disks could know of a certificate that was revoked
  /// after that backup.
  void require_known_revocations(const checkpoint::Checkpoint& backup) const;

  /// Gives the servers that state under a new lineage, and gives the one that airs, if enough run. An
  /// InputError leaves everything unchanged. Any other error says what has changed.
  Lineage begin(SettledState& settled);
  /// Waits for the feed to go on, if enough servers run. Gives lines that say what is left to do.
  [[nodiscard]] std::string finish();

 private:
  void ask_servers(const config::ServerList& saved, bool is_dry_run);
  void end_waits_for_moves(const config::ServerList& saved);
  [[nodiscard]] std::vector<Memory> recall() const;
  [[nodiscard]] checkpoint::Checkpoint salvage_stopped();
  [[nodiscard]] bool is_stopped_here() const;
  [[nodiscard]] bool majority_answers() const;
  [[nodiscard]] bool majority_is_off() const;
  [[nodiscard]] bool is_last_site();
  void require_final();
  [[nodiscard]] std::string names_of(cluster::ServerSet servers) const;
  [[nodiscard]] Lineage highest_known(std::uint32_t key_serial);
  void stage(const checkpoint::Checkpoint& state);
  void require_unmoved();
  void require_room() const;
  void require_no_later_history(Lineage known);
  void hold_further_changes() const;
  void require_good_certificates(cluster::Serials revoked) const;
  void require_key_everywhere(std::uint32_t current) const;
  void deliver(const cluster::RestoreOrder& order);
  [[nodiscard]] cluster::ServerSet yet_to_take(Lineage lineage, const cluster::MemberStatuses& now) const;
  [[nodiscard]] Lineage await_quorum(Lineage lineage);

  settings::ServerConfig config_;
  std::optional<cluster::SupervisorLinks> links_;  ///< Empty while the bundle has no certificates.
  cluster::MemberStatuses statuses_;
  std::optional<cluster::MemberStatuses> judged_;
  std::vector<std::size_t> answering_;  ///< This server comes first.
  std::optional<std::vector<Memory>> memories_;
  std::map<std::size_t, std::optional<Progress>> progress_;  ///< By server, from before those.
  std::vector<std::string> left_out_;
  std::vector<std::uint64_t> stops_;
  std::vector<std::size_t> halted_;  ///< Those that wrote until stop_and_salvage().
  bool has_stopped_ = false;
  bool has_quorum_ = false;
  bool is_last_site_ = false;
  cluster::ServerSet off_;                      ///< Without this server.
  std::optional<cluster::LogFolder> own_disk_;  ///< If this server is stopped, and has a log folder.
  bool is_for_one_site_ = false;                ///< As `survive` is, whose other site must be emptied.
  bool is_reunion_ = false;
};

}  // namespace kestrel::admin
