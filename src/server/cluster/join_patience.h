// Decides how long a new member is waited for. It owns no clock.
#pragma once

#include <optional>

#include "server/cluster/member_status.h"

namespace kestrel::cluster {

/// How long a new member waits for a sponsor that cannot write. A promotion that has been asked for may yet
/// commit, and a member that left then would take the quorum with it.
Duration patience_with(const std::optional<MemberStatus>& sponsor, bool promoting);

class JoinPatience {
 public:
  JoinPatience(bool promoting, Instant now) : promoting_(promoting), progressed_(now), sponsored_(now) {}

  /// The member has stored more of the log.
  void progressed(Instant now);
  /// Takes the sponsor's latest answer, if one came. Says whether to go on waiting for it.
  bool bears_with(const std::optional<MemberStatus>& sponsor, Instant now);
  [[nodiscard]] bool is_stuck(Instant now) const;

 private:
  bool promoting_;
  Instant progressed_;
  Instant sponsored_;
  bool sponsor_silent_ = false;
  Instant copying_until_;
};

}  // namespace kestrel::cluster
