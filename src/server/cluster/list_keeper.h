// Moves a supervisor on to each later list of servers, and keeps that on its disk.
#pragma once

#include <shared_mutex>

#include "server/cluster/own_status.h"
#include "server/cluster/supervisor_link.h"

namespace kestrel::cluster {

class ListKeeper {
 public:
  ListKeeper(ClusterSettings& settings, SupervisorLinks& links, OwnStatus& status);

  /// Takes a committed list if it is later than its own, and says whether it was.
  bool follow(const config::ServerList& list);
  /// Tries again, if the disk has not taken the list.
  void store();

  /// These are safe to call from any thread.
  [[nodiscard]] bool is_displaced() const { return displaced_; }
  std::optional<MemberStatus> ask(const std::string& name, Duration timeout, const Warning& warning = {});
  bool pass_promise(const supervision::Request& request);
  /// False if the list no longer has that server.
  bool tell(Telling& call, grpc::CompletionQueue& answers);

 private:
  ClusterSettings& settings_;
  SupervisorLinks& links_;
  OwnStatus& status_;
  std::shared_mutex changing_;
  std::atomic<bool> displaced_ = false;
  bool warned_ = false;
};

}  // namespace kestrel::cluster
