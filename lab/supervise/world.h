// The machines of one story, the links between them, and its time.
#pragma once

#include <functional>

#include "lab/supervise/disk.h"
#include "lab/workload/generate/random.h"

namespace kestrel::lab::supervise {

/// A running etcd. Its entries are in its disk's newest log.
struct Member {
  MemberId id = 0;
  Contents applied;
  std::size_t committed = 0;
  std::uint64_t term = 0;
  std::optional<std::size_t> leader;  ///< The server whose member it follows. Its own while it leads.
  Instant led_at;                     ///< When it last heard that leader, or a quorum while it leads.
  std::map<MemberId, std::size_t> matched;
};

struct Machine {
  enum class Harm : std::uint8_t { kNone, kEmpty, kOld };

  Disk disk{.has_permit = true};
  Harm harm = Harm::kNone;                      ///< To the disk, since it last voted in an open log.
  std::optional<cluster::SupervisorCore> core;  ///< While its server runs.
  cluster::Memory memory;                       ///< As its last process left it.
  bool keeps_memory = true;                     ///< Its next or present process does.
  std::uint64_t starts = 0;
  std::optional<Member> member;
  Instant dark_until;  ///< It is rebooting, and does not even refuse connections.
  Instant paused_until;
  Instant lags_until;  ///< Its member takes few of the entries that it is sent.
  std::array<Instant, config::kMostServers> cut_until{};

  /// Of its running member.
  [[nodiscard]] cluster::Reach reach() const {
    const std::size_t applied = member->committed;
    return {applied == 0 ? 0 : disk.newest->entries[applied - 1].term, applied,
            member->applied.writes.size()};
  }
};

struct World {
  /// A request whose sender has given up. It is lost if its addressee restarts.
  struct LateCall {
    std::size_t from = 0;
    std::size_t to = 0;
    std::uint64_t starts = 0;
    std::function<void()> take;
  };

  generate::Random random;
  std::vector<Machine> machines;
  Instant now{std::chrono::hours(1)};
  bool stormy = true;  ///< Steps stall, and replies are lost.
  std::uint64_t last_number = 0;
  std::vector<LateCall> late_calls;
  std::function<void(std::size_t server, const std::string& event)> tell;
  /// Is shown each seed, and the statuses on which it was decided.
  std::function<void(const std::shared_ptr<const Seed>&, const cluster::MemberStatuses&)> judge_seed;

  [[nodiscard]] std::size_t size() const { return machines.size(); }
  std::uint64_t unique_number() { return ++last_number; }
  [[nodiscard]] bool is_awake(std::size_t server) const {
    return machines[server].core && now >= machines[server].paused_until;
  }
  [[nodiscard]] bool is_linked(std::size_t from, std::size_t to) const {
    return from == to || (now >= machines[from].cut_until.at(to) && now >= machines[to].cut_until.at(from));
  }
  [[nodiscard]] bool hears(std::size_t from, std::size_t to) const {
    return is_awake(to) && is_linked(from, to);
  }
  [[nodiscard]] bool finds_port_closed(std::size_t from, std::size_t to) const {
    return !machines[to].core && now >= machines[to].dark_until && is_linked(from, to);
  }
};

inline std::string name_of(std::size_t server) { return std::string(1, static_cast<char>('a' + server)); }

}  // namespace kestrel::lab::supervise
