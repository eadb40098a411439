// The replicated log as servers see it: a member writes through the leader, and the leader needs a majority.
#pragma once

#include <functional>
#include <memory>

#include "lab/simulate/machines.h"
#include "server/engine/effects.h"
#include "server/etcd_log/slow_spell.h"
#include "server/sequencer/log_inbox.h"

namespace kestrel::lab::simulate {

class SimulatedLog {
 public:
  using Request = std::variant<engine::WriteMarker, failover::Claim, engine::AppendEntry>;
  /// A call takes effect at some time before its answer, and may still do so after its caller has given up.
  struct Call {
    std::size_t server = 0;
    Request request;
    Time began{};
    Time due{};              ///< Of its next piece, its effect, or its answer once it has a result.
    std::size_t pieces = 0;  ///< Still to store.
    std::optional<etcd_log::LogResult> result;
    etcd_log::LogHead head;  ///< As of its effect.
  };
  /// How far one server has been told.
  struct Follower {
    Version version = 0;
    Lineage lineage = 0;
    Epoch epoch = 0;
    std::uint64_t pulses = 0;
  };

  struct Stored {
    Bytes bytes;
    Time committed{};
  };
  /// What its members keep on their disks.
  struct Copy {
    etcd_log::LogHead head;
    std::deque<Stored> entries;
    Version trimmed = 0;
    std::size_t bytes = 0;
  };

  /// `machines` must outlive it. `on_commit` is given each entry at the moment when it commits.
  SimulatedLog(Dice dice, const Machines& machines, std::function<void(ByteView)> on_commit)
      : dice_(dice), machines_(machines), on_commit_(std::move(on_commit)) {}

  /// Forgets everything, as a restore does.
  void begin_lineage(Lineage lineage, Version version);
  [[nodiscard]] Copy copy() const { return {head_, entries_, trimmed_, bytes_}; }
  /// Goes on from a copy as a new generation, as at a start of all servers.
  void seed(Copy from, Lineage lineage);
  void step(Time now);

  std::shared_ptr<const Call> call(std::size_t server, Request request);
  [[nodiscard]] bool answers(const Call& call) const {
    return call.result && now_ >= call.due && serves(call.server);
  }
  /// What that server is to hear next, if anything. `clock` is its local time.
  std::optional<sequencer::LogInbox::Event> news(std::size_t server, Follower& follower, Instant clock) const;
  void trim(std::size_t server, Version version);

  [[nodiscard]] bool serves(std::size_t server) const;
  [[nodiscard]] Duration commit_time(std::size_t server) const;
  [[nodiscard]] const etcd_log::LogHead& head() const { return head_; }
  [[nodiscard]] Version trimmed() const { return trimmed_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  void move_leader(std::size_t server) { leader_ = server % machines_.size(); }
  void stall(Time until) { stalled_until_ = until; }

 private:
  [[nodiscard]] bool has_majority(std::size_t server) const;
  void elect();
  /// Says whether the call is over, as far as the log is concerned.
  bool advance(Call& call, bool abandoned);
  etcd_log::LogResult decide(Call& call);

  Dice dice_;
  const Machines& machines_;
  std::function<void(ByteView)> on_commit_;
  Time now_{};
  Time last_step_{};

  etcd_log::LogHead head_;
  std::deque<Stored> entries_;  ///< Those after `trimmed_`.
  Version trimmed_ = 0;
  std::size_t bytes_ = 0;
  std::uint64_t pulses_ = 0;
  std::vector<std::shared_ptr<Call>> calls_;

  std::optional<std::size_t> leader_ = 0;
  Time stalled_until_{};
  Time election_ends_{};
  Time next_probe_{};
  etcd_log::SlowSpell slow_spell_;
  std::array<Time, kMostServers> yield_not_before_{};
};

}  // namespace kestrel::lab::simulate
