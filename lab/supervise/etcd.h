// A model of etcd: raft with learners, a vote before each election, and leaders that step down without a
// quorum. An exchange between two members is one step. A change of members takes effect once it is applied.
#pragma once

#include "lab/supervise/world.h"

namespace kestrel::lab::supervise {

/// Where a leader has put an entry.
struct Place {
  std::shared_ptr<const Seed> seed;
  std::size_t index = 0;
  std::uint64_t term = 0;
};

class Etcd {
 public:
  explicit Etcd(World& world) : world_(world) {}

  /// Starts that server's member in a new folder. The one that the seed names leads at once.
  void launch(std::size_t server, std::shared_ptr<const Seed> seed, MemberId id);
  /// Lets each member that is awake send entries, or stand for election.
  void step();

  /// Through that server's member. Gives nothing if that reaches no leader, or the leader refuses.
  std::optional<Place> propose(std::size_t server, Entry entry);
  [[nodiscard]] bool has_applied(std::size_t server, const Place& place) const;
  [[nodiscard]] bool leads(std::size_t server) const;
  /// Whether a write through that server's member would commit if nothing changed.
  [[nodiscard]] bool has_quorum(std::size_t server) const;

 private:
  [[nodiscard]] Member& member(std::size_t server) const { return *world_.machines[server].member; }
  [[nodiscard]] MemberLog& log(std::size_t server) const { return *world_.machines[server].disk.newest; }
  [[nodiscard]] bool reaches(std::size_t server, const Seat& seat) const;
  [[nodiscard]] std::optional<std::size_t> leader_for(std::size_t server) const;
  /// Of the voters as that server's member knows them.
  [[nodiscard]] bool is_quorum(std::size_t server, const std::function<bool(const Seat&)>& counts) const;
  [[nodiscard]] bool takes_change(std::size_t leader, const Entry& change) const;

  void lead(std::size_t server);
  void send_entries(std::size_t leader, const Seat& seat);
  void stand(std::size_t server);
  void commit(std::size_t server, std::size_t count);

  World& world_;
};

}  // namespace kestrel::lab::supervise
