// The supervisors as an operator sees them at one moment, and what the operator may ask of them.
#pragma once

#include <memory>

#include "server/cluster/cluster_settings.h"
#include "server/cluster/member_status.h"

namespace kestrel::cluster {

enum class Removal : std::uint8_t {
  kDone,
  kNotNeeded,
  kUnconfirmed,  ///< The log did not answer or was not ready. A new Roster may try again.
};

class Roster {
 public:
  /// Asks every supervisor. It needs no server to be running, not even the one whose settings these are.
  explicit Roster(ClusterSettings settings);
  /// The same, with so long for each to answer.
  Roster(ClusterSettings settings, Duration patience);
  Roster(const Roster&) = delete;
  Roster& operator=(const Roster&) = delete;
  ~Roster();

  struct Row {
    std::string name;
    std::string seat;  ///< "voter", "learner" or "none" in etcd's list, or "?" without a quorum.
    std::optional<MemberStatus> status;
  };
  [[nodiscard]] const std::vector<Row>& rows() const { return rows_; }
  /// Enough servers vote, and can write, for the feed to use the log.
  [[nodiscard]] bool has_quorum() const;

  [[nodiscard]] MemberStatuses statuses() const;

  /// These three throw InputError unless the server is one of the feed's and is silent when asked again.
  [[nodiscard]] std::size_t find_silent(const std::string& name) const;
  /// Notes in the log that it is off, and takes it off the voters if a majority of the servers remain. The
  /// log then shows that the others have gone on without it.
  Removal remove_voter(const std::string& name);
  /// Lets the others seed a generation as if it had come back with an empty disk. It must really be off.
  void go_on_without(const std::string& name);

 private:
  struct Calls;

  ClusterSettings settings_;
  std::unique_ptr<Calls> calls_;
  std::vector<Row> rows_;
};

}  // namespace kestrel::cluster
