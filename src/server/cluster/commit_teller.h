// Has the other supervisors remember each version that this server commits, before it may air.
// journal/airing-what-is-remembered.md has the reasoning.
#pragma once

#include <list>

#include "server/cluster/list_keeper.h"

namespace kestrel::cluster {

/// Each server has few calls under way, so a slow one is told less often and holds nobody up.
class CommitTeller {
 public:
  CommitTeller(std::string self, OwnStatus& status, ListKeeper& others)
      : self_(std::move(self)), status_(status), others_(others) {}
  CommitTeller(const CommitTeller&) = delete;
  CommitTeller& operator=(const CommitTeller&) = delete;
  ~CommitTeller();

  /// Call before the version is appended. The others then answer as soon as they have applied it, which
  /// etcd's leader does before this server hears of the commit.
  void ask_ahead(Version version);
  /// False if too few have answered by the deadline, or `member` has stopped. Safe to call from any thread.
  bool tell_enough(etcd_log::EtcdClient& member, std::uint64_t term, Version version, Instant deadline);

 private:
  struct Listener {
    Commit remembers;
    Commit applied;      ///< Without a term.
    Instant not_before;  ///< It has just refused, or is not there.
    Instant reconnect_not_before;
  };

  ServerSet those_who_remember(const config::ServerList& list, const Commit& commit);
  void call_the_rest(const config::ServerList& list, ServerSet remembering, const Commit& commit);
  void call(const std::string& server, const Commit& commit, std::ptrdiff_t most_under_way);
  /// False if none came in that time.
  bool take_answer(Duration patience);

  const std::string self_;
  OwnStatus& status_;
  ListKeeper& others_;
  std::mutex mutex_;
  grpc::CompletionQueue answers_;
  std::list<Telling> calls_;
  std::map<std::string, Listener> listeners_;
};

}  // namespace kestrel::cluster
