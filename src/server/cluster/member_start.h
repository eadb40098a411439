// The two ways in which a member comes to vote: by seeding a generation, or by joining one.
#pragma once

#include <stop_token>

#include "server/cluster/etcd_process.h"
#include "server/cluster/own_status.h"
#include "server/cluster/supervisor_link.h"
#include "server/cluster/sync_meter.h"

namespace kestrel::cluster {

struct RunningMember {
  RunningMember(const ClusterSettings& settings, const LogFolder& home, const EtcdLaunch& launch)
      : folder(launch.folder),
        etcd_minor(launch.program.minor),
        process(settings, home, launch),
        client(std::make_shared<etcd_log::EtcdClient>(folder)),
        syncs(folder) {}

  std::filesystem::path folder;
  std::uint32_t etcd_minor;
  EtcdProcess process;
  std::shared_ptr<etcd_log::EtcdClient> client;
  SyncMeter syncs;
  bool announced = false;  ///< It has answered, or has been started again for that.
  std::optional<Instant> took_snapshot_at;
};

/// Both ways throw std::runtime_error, with the member dead, if a step fails. The old log is untouched.
class MemberStarter {
 public:
  MemberStarter(const ClusterSettings& settings, LogFolder& folder, SupervisorLinks& links, OwnStatus& status,
                std::stop_token stop)
      : settings_(settings), folder_(folder), links_(links), status_(status), stop_(std::move(stop)) {}

  std::unique_ptr<RunningMember> seed(const MemberStatuses& statuses, const Decision& decision);
  std::unique_ptr<RunningMember> join(const MemberStatuses& statuses, std::size_t sponsor);

 private:
  std::unique_ptr<RunningMember> launch_alone(const EtcdProgram& program, StoredLog log,
                                              Generation generation);
  void copy_log(RunningMember& member, StoredLog log, Generation generation);
  void await_sound_copy(RunningMember& member, std::size_t sponsor, std::uint64_t index);
  void judge_link(const RunningMember& learner, std::size_t sponsor, Duration copying_for);
  void remove_dead_members(std::size_t sponsor);
  bool is_abandoned(const etcd::Member& learner, std::size_t sponsor);
  [[nodiscard]] std::string list_for_launch(const etcd::MemberAddResponse& added) const;
  /// Polls the member until `done`, for as long as it makes progress.
  void await(RunningMember& member, std::string_view goal, std::optional<std::size_t> sponsor,
             const std::function<bool(const etcd::StatusResponse&)>& done, bool promoting = false);

  const ClusterSettings& settings_;
  LogFolder& folder_;
  SupervisorLinks& links_;
  OwnStatus& status_;
  std::stop_token stop_;
  MemberStatus chosen_sponsor_;
  bool restart_in_doubt_ = false;  ///< No member has answered since a learner was started again.
};

/// By its name, or by its address if it never started.
bool belongs_to(const etcd::Member& member, const ClusterSettings& settings, std::size_t server);
/// Null if that server has none.
const etcd::Member* find_member(const etcd::MemberListResponse& members, const ClusterSettings& settings,
                                std::size_t server);
/// One whose server has been removed or has moved, or else null.
const etcd::Member* find_stray(const etcd::MemberListResponse& members, const ClusterSettings& settings);
std::size_t count_voters(const etcd::MemberListResponse& members);
Voters voters_of(const StoredMembers& members, const ClusterSettings& settings);

}  // namespace kestrel::cluster
