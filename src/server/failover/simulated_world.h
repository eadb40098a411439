// For tests: the machines, the log and the air around some failover cores, a millisecond at a time.
#pragma once

#include <algorithm>
#include <bitset>
#include <deque>
#include <random>

#include "server/etcd_log/replicated_log.h"
#include "server/etcd_log/slow_spell.h"
#include "server/failover/failover_types.h"

namespace kestrel::failover::simulation {

using namespace std::chrono_literals;

struct Machine {
  bool dead = false;
  bool paused = false;
  bool off_air = false;     ///< What it sends is lost.
  double uplink_loss = 0;   ///< Of its reports, for every listener.
  Duration disk = 2ms;      ///< What it adds to a commit.
  Duration work = 1ms;      ///< To apply an entry.
  std::bitset<5> cut_from;  ///< The machines that do not hear it.

  [[nodiscard]] bool runs() const { return !dead && !paused; }
};

struct Weather {
  Duration delay = 10ms;
  double loss = 0;  ///< Of reports, once on the way up and again at each monitor.
  Instant fade_until;
};

struct World {
  World(std::size_t servers, std::uint64_t seed) : machines(servers), random(seed) {}

  [[nodiscard]] bool linked(std::size_t one, std::size_t other) const {
    return machines[one].runs() && machines[other].runs() && !machines[one].cut_from[other] &&
           !machines[other].cut_from[one];
  }
  bool chance(double share) { return std::generate_canonical<double, 53>(random) < share; }
  Duration between(Duration least, Duration most) {
    return least + 1ms * (random() % ((most - least) / 1ms + 1));
  }

  Instant now{1h};
  std::vector<Machine> machines;
  Weather weather;
  std::mt19937_64 random;
};

/// Raft as a server sees it: a member writes through the leader, and the leader needs a majority.
class Log {
 public:
  explicit Log(World& world) : world_(world) {}

  void tick() {
    if (leader_ && !has_majority(*leader_)) elect_after(world_.between(200ms, 400ms));
    if (leader_ && world_.now >= next_probe_) probe();
    if (leader_ || world_.now < election_ends_) return;
    const std::size_t candidate = world_.random() % world_.machines.size();
    if (has_majority(candidate)) leader_ = candidate;
  }

  [[nodiscard]] bool serves(std::size_t server) const {
    return leader_ && world_.now >= stalled_until && world_.linked(server, *leader_);
  }
  [[nodiscard]] Duration commit_time(std::size_t server) const {
    std::vector<Duration> disks;
    for (const Machine& machine : world_.machines) disks.push_back(machine.disk);
    std::ranges::sort(disks);
    return std::max({disks[disks.size() / 2], world_.machines[server].disk, world_.machines[leader()].disk});
  }
  [[nodiscard]] std::size_t leader() const { return leader_.value_or(0); }
  void move_leader(std::size_t server) { leader_ = server; }

  etcd_log::LogHead head;
  std::vector<AppliedEntry> entries;  ///< From version 1.
  Version trimmed = 0;
  Instant stalled_until;

 private:
  [[nodiscard]] bool has_majority(std::size_t server) const {
    std::size_t voters = 0;
    for (std::size_t other = 0; other < world_.machines.size(); ++other)
      voters += world_.linked(server, other) ? 1 : 0;
    return voters > world_.machines.size() / 2;
  }
  void elect_after(Duration span) {
    leader_.reset();
    election_ends_ = world_.now + span;
  }
  /// As the leader's supervisor does.
  void probe() {
    next_probe_ = world_.now + commit_time(leader()) + 50ms;
    if (slow_spell_.lasts() && world_.now >= yield_not_before_.at(leader())) {
      yield_not_before_.at(leader()) = world_.now + 30s;
      stalled_until = world_.now + commit_time(leader());
      leader_ = (leader() + 1) % world_.machines.size();
    }
    slow_spell_.note(commit_time(leader()));
  }

  World& world_;
  std::optional<std::size_t> leader_ = 0;
  Instant election_ends_;
  Instant next_probe_;
  etcd_log::SlowSpell slow_spell_;
  std::array<Instant, 5> yield_not_before_{};
};

/// The reports that one listener has heard, and those that others vouch for.
struct Tally {
  void hear(Version version) {
    if (beyond.size() <= version) beyond.resize(version + 1);
    beyond[version] = true;
    newest = std::max(newest, version);
    merge({});
  }
  void merge(const sequencer::DeliveryWatermark& other) {
    watermark.merge(other);
    while (watermark.heard + 1 < beyond.size() && beyond[watermark.heard + 1]) ++watermark.heard;
  }

  sequencer::DeliveryWatermark watermark;
  Version newest = 0;
  std::vector<bool> beyond;
};

struct ReportInFlight {
  Instant arrival;
  std::size_t sender = 0;
  Version version = 0;
};

}  // namespace kestrel::failover::simulation
