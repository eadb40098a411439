// Servers that are started, stopped, restored, recovered and given up, with the real rule for disks and no
// I/O.
#pragma once

#include <algorithm>
#include <map>

#include "server/cluster/disk_rule.h"

namespace kestrel::cluster {

class SimulatedServers {
 public:
  /// What a restore or a recovery meets.
  enum class Setting : std::uint8_t {
    kPlain,
    kCutOff,       ///< It reaches no other server, and the operator wrongly vouches that they are off.
    kInterrupted,  ///< It ends after its first order.
    kFastClock,
  };

  /// A feed that runs, and has acknowledged an update.
  explicit SimulatedServers(std::size_t servers) : servers_(servers) {
    servers_[0].permit = Permit{kFirstLineage};
    start_all();
    write();
  }

  [[nodiscard]] std::size_t size() const { return servers_.size(); }
  [[nodiscard]] bool serves() const { return open_ && can_write(); }
  /// Empty unless a log has opened that the operator did not ask for.
  [[nodiscard]] const std::string& violation() const { return violation_; }
  [[nodiscard]] bool asks() const { return decide(0).reason.starts_with("two histories"); }
  [[nodiscard]] bool serves_last_restore() const { return serves() && origin() == last_restore_; }

  // Each of these says whether it could be done.

  bool write() {
    if (!serves() || acknowledged_.size() == Updates().size()) return false;
    live_.updates.set(acknowledged_.size());
    acknowledged_.push_back(now_);
    return pass_time();
  }

  bool start(std::size_t server) { return !std::exchange(servers_[server].runs, true) && settle(); }
  /// Everything ends after that many members have started.
  bool start_all(std::size_t members = SIZE_MAX) {
    if (std::ranges::all_of(servers_, &Server::runs)) return false;
    for (Server& server : servers_) server.runs = true;
    settle(members);
    if (members != SIZE_MAX) stop_all();
    return true;
  }

  bool stop(std::size_t server) {
    members_.reset(server);
    return std::exchange(servers_[server].runs, false) && settle();
  }
  bool stop_all() {
    const bool any = std::ranges::any_of(servers_, &Server::runs);
    members_.reset();
    for (Server& server : servers_) server.runs = false;
    return any && pass_time();
  }

  bool restore(std::size_t server, Setting setting = Setting::kPlain) { return begin(server, {}, setting); }
  bool recover(std::size_t server) {
    const std::optional<Log> best = best_log(servers_[server]);
    return best && !serves() && !servers_[server].runs && begin(server, *best, Setting::kPlain);
  }

  /// As `kestrel replace` does, also where that fails.
  bool give_up(std::size_t server) {
    if (servers_[server].runs) return false;
    if (!serves() && !emptied_) excuse_the_stopped();
    if (!serves()) return false;
    if (live_.voters.count() > majority_of(size())) live_.voters.reset(server);
    if (const auto& permit = servers_[server].permit;
        permit && !live_.voters[server] && permit->lineage != origin())
      given_up_.push_back(permit->lineage);
    return pass_time();
  }

  /// The promises allow for one missing log, so until it has rejoined no other is emptied or done without.
  bool move_data_away(std::size_t server) {
    if (servers_[server].runs || emptied_) return false;
    emptied_ = server;
    servers_[server] = {};
    return true;
  }

 private:
  using Updates = std::bitset<64>;
  struct Log {
    LogPosition position;
    ServerSet voters;
    Updates updates;
  };
  struct Permit {
    Lineage lineage = 0;
    Log state;
  };
  struct Server {
    bool runs = false;
    Promise promise;
    Lineage reached = 0;
    std::optional<Permit> permit;
    std::map<Lineage, Log> logs;  ///< By origin.
  };

  [[nodiscard]] Lineage origin() const { return live_.position.lineage; }
  [[nodiscard]] bool can_write() const { return members_.count() >= majority_of(live_.voters.count()); }

  static std::optional<Log> best_log(const Server& server) {
    std::optional<Log> best;
    if (const auto& permit = server.permit) {
      best = {.position = {.lineage = permit->lineage,
                           .head = permit->state.position.head,
                           .branch = permit->lineage},
              .updates = permit->state.updates};
    }
    for (const auto& [origin, log] : server.logs) {
      if (!best || log.position.rank() > best->position.rank()) best = log;
    }
    return best;
  }

  [[nodiscard]] std::optional<MemberStatus> status_of(std::size_t place) const {
    const Server& server = servers_[place];
    if (excused_[place]) return MemberStatus{.phase = Phase::kSurveyed, .excused = true};
    if (!server.runs) return std::nullopt;
    MemberStatus status{.phase = Phase::kSurveyed, .promise = server.promise, .reached = server.reached};
    if (members_[place]) {
      status.phase = Phase::kVoting;
      status.writes = can_write();
      status.lineage = origin();
      status.voters = {live_.voters, live_.voters};
    } else if (const std::optional<Log> best = best_log(server)) {
      status.position = best->position;
      status.voters = {best->voters, best->voters};
      status.lineage = best->position.lineage;
      status.restored =
          server.permit && server.permit->lineage == status.lineage && status.lineage != kFirstLineage;
    }
    return status;
  }

  [[nodiscard]] MemberStatuses statuses() const {
    MemberStatuses all;
    for (std::size_t server = 0; server < size(); ++server) all.push_back(status_of(server));
    return all;
  }

  [[nodiscard]] Decision decide(std::size_t server) const {
    DiskRule rule({"a", "b", "c", "d", "e"}, server);
    const MemberStatuses all = statuses();
    rule.decide(all, Instant());
    return rule.decide(all, Instant(std::chrono::hours(1)));
  }

  void excuse_the_stopped() {
    for (std::size_t other = 0; other < size(); ++other) excused_[other] = !servers_[other].runs;
    if (excused_.count() < majority_of(size())) settle();
    excused_.reset();
  }

  /// As admin::Restoration does.
  bool begin(std::size_t place, const Log& state, Setting setting) {
    std::vector<std::size_t> reached;
    for (std::size_t server = 0; server < size(); ++server) {
      if (servers_[server].runs && (setting != Setting::kCutOff || server == place))
        reached.push_back(server);
    }
    const bool majority = reached.size() >= majority_of(size());
    if (!servers_[place].runs) reached.insert(reached.begin(), place);
    Lineage known = 0;
    for (const std::size_t server : reached) {
      known = std::max(known, servers_[server].promise.founding);
      if (const std::optional<Log> best = best_log(servers_[server]))
        known = std::max(known, best->position.branch);
    }
    if (majority && !servers_[place].runs) reached.erase(reached.begin());
    if (setting == Setting::kInterrupted) reached.resize(1);
    // A random step would make the runs differ.
    last_restore_ = std::max<Lineage>(1000 * (now_ + (setting == Setting::kFastClock ? 10'000 : 0)),
                                      known + 1 + commanded_.size());
    commanded_[last_restore_] = now_;
    for (const std::size_t server : reached) {
      servers_[server].permit = {last_restore_, state};
      servers_[server].reached = last_restore_;
      members_.reset(server);
    }
    if (majority && setting != Setting::kInterrupted) excuse_the_stopped();
    return settle();
  }

  bool settle(std::size_t starts = SIZE_MAX) {
    for (std::size_t server = 0; server < size() && starts > 0;) {
      const Decision decision = servers_[server].runs ? decide(server) : Decision();
      if (decision.action == Decision::Action::kWait) {
        ++server;
        continue;
      }
      if (decision.action == Decision::Action::kStop) {
        members_.reset(server);
      } else {
        if (decision.action == Decision::Action::kSeed) seed(decision);
        join(server);
        --starts;
      }
      server = 0;
    }
    return pass_time();
  }

  void seed(const Decision& decision) {
    for (Server& server : servers_) {
      if (server.runs)
        server.promise = {decision.promise.generation,
                          std::max(decision.promise.founding, server.promise.founding)};
    }
    live_ = *best_log(servers_[decision.sponsor]);
    live_.position.generation = decision.promise.generation;
    live_.position.index = 0;
    ++live_.position.branch;
    live_.voters.reset();
    open_ = false;
  }

  void join(std::size_t place) {
    Server& server = servers_[place];
    server.promise.founding = 0;
    members_.set(place);
    live_.voters.set(place);
    if (!open_ && live_.voters.count() >= majority_of(size())) open();
    commit();
  }

  void open() {
    open_ = true;
    if (std::exchange(opened_origin_, origin()) == origin()) return;
    if (std::ranges::count(given_up_, origin()) > 0) violation_ = "a restore that was given up has won";
    for (std::size_t update = 0; update < acknowledged_.size(); ++update) {
      if (kept_[update] && !live_.updates[update] && acknowledged_[update] > commanded_[origin()])
        violation_ = "an update from after the restore is discarded";
    }
  }

  void commit() {
    ++live_.position.index;
    if (open_) kept_ = live_.updates;
    for (std::size_t place = 0; place < size(); ++place) {
      if (!members_[place]) continue;
      if (open_ && emptied_ == place) emptied_.reset();
      if (open_)
        servers_[place] = {
            .runs = true, .promise = servers_[place].promise, .reached = servers_[place].reached};
      servers_[place].logs[origin()] = live_;
    }
  }

  /// A feed commits versions without updates too.
  bool pass_time() {
    if (serves()) {
      ++live_.position.head;
      commit();
    }
    ++now_;
    return true;
  }

  std::vector<Server> servers_;
  ServerSet members_;  ///< Those whose members run.
  ServerSet excused_;
  Log live_;
  bool open_ = false;
  std::optional<std::size_t> emptied_;
  std::uint64_t now_ = 1;  ///< Counts steps. Only the judge and the choice of a number read it.

  std::vector<std::uint64_t> acknowledged_;
  Updates kept_;  ///< By the log that was open last.
  Lineage opened_origin_ = kFirstLineage;
  std::map<Lineage, std::uint64_t> commanded_;
  std::vector<Lineage> given_up_;
  Lineage last_restore_ = 0;
  std::string violation_;
};

}  // namespace kestrel::cluster
