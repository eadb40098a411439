// Servers that are started, stopped, restored, recovered and given up, with the real rule for disks and no
// I/O.
#pragma once

#include <map>

#include "server/cluster/disk_rule.h"
#include "server/cluster/new_lineage.h"
#include "server/cluster/rival_sites.h"

namespace kestrel::cluster {

class SimulatedSites {
 public:
  /// What a restore or a recovery meets.
  enum class Setting : std::uint8_t { kPlain, kCutOff, kFarAbove };

  /// A feed that runs, and has acknowledged an update.
  explicit SimulatedSites(std::size_t servers) : servers_(servers) {
    servers_[0].permit = Permit{kFirstLineage};
    start_all();
    write();
  }

  [[nodiscard]] std::size_t size() const { return servers_.size(); }
  [[nodiscard]] bool serves() const { return open_ && can_write(); }
  /// Empty unless a log has opened that the operator did not ask for.
  [[nodiscard]] const std::string& violation() const { return violation_; }
  /// The server that the others name as restored, if they wait for that.
  [[nodiscard]] std::optional<std::size_t> questioned() const {
    const std::string reason = decide(0).reason;
    return reason.find("has been restored") == 2 ? std::optional<std::size_t>(reason[0] - 'a') : std::nullopt;
  }

  // Each of these says whether it could be done.

  bool write() {
    if (!serves() || acknowledged_.size() == Updates().size()) return false;
    live_.updates.set(acknowledged_.size());
    acknowledged_.push_back(now_);
    live_.held.updated = {live_.held.position.head + 1, now_};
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

  bool restore(std::size_t server, Setting setting = Setting::kPlain) { return permit(server, {}, setting); }
  bool recover(std::size_t server) {
    const std::optional<Log> best = best_log(servers_[server]);
    return best && !serves() && permit(server, *best, Setting::kPlain);
  }

  /// As `kestrel replace` does, also where that fails.
  bool give_up(std::size_t server) {
    if (servers_[server].runs) return false;
    if (!serves() && !emptied_) {
      for (std::size_t other = 0; other < size(); ++other) excused_[other] = !servers_[other].runs;
      if (excused_.count() < majority_of(size())) settle();
      excused_.reset();
    }
    if (!serves()) return false;
    if (live_.held.voters.count() > majority_of(size())) live_.held.voters.reset(server);
    if (const auto& permit = servers_[server].permit;
        permit && !live_.held.voters[server] && permit->lineage != site())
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
    HeldLog held;
    Updates updates;
  };
  struct Permit {
    Lineage lineage = 0;
    Log state;
    Consent consent;
  };
  struct Server {
    bool runs = false;
    Promise promise;
    std::optional<Permit> permit;
    std::map<Lineage, Log> logs;  ///< By site.
  };

  [[nodiscard]] Lineage site() const { return live_.held.position.lineage; }
  [[nodiscard]] bool can_write() const { return members_.count() >= majority_of(live_.held.voters.count()); }

  static std::optional<Log> best_log(const Server& server) {
    std::optional<Log> best;
    if (const auto& permit = server.permit) {
      best = {
          {{.lineage = permit->lineage, .head = permit->state.held.position.head, .branch = permit->lineage}},
          permit->state.updates};
    }
    for (const auto& [site, log] : server.logs) {
      if (!best || log.held.position.rank() > best->held.position.rank()) best = log;
    }
    return best;
  }

  [[nodiscard]] std::optional<MemberStatus> status_of(std::size_t place) const {
    const Server& server = servers_[place];
    if (excused_[place]) return MemberStatus{.phase = Phase::kSurveyed, .excused = true};
    if (!server.runs) return std::nullopt;
    MemberStatus status{.phase = Phase::kSurveyed, .promise = server.promise, .clock = now_};
    if (server.permit)
      std::tie(status.lineage, status.consent) = std::tie(server.permit->lineage, server.permit->consent);
    if (members_[place]) {
      status.phase = Phase::kVoting;
      status.writes = can_write();
      status.lineage = site();
      status.voters = {live_.held.voters, live_.held.voters};
    } else if (const std::optional<Log> best = best_log(server)) {
      status.position = best->held.position;
      status.voters = {best->held.voters, best->held.voters};
      for (const auto& [site, log] : server.logs) status.traces.logs.push_back(log.held);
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

  bool permit(std::size_t place, const Log& state, Setting setting) {
    Server& server = servers_[place];
    if (server.runs) return false;
    std::vector<LogPosition> own;
    for (const auto& [site, log] : server.logs) own.push_back(log.held.position);
    const bool reaches = setting != Setting::kCutOff;
    const Consent consent =
        consent_to(own, reaches ? statuses() : MemberStatuses(),
                   reaches && serves() ? std::optional(live_.held.position) : std::nullopt, now_);
    Lineage known = std::max(server.promise.founding, server.permit ? server.permit->lineage : 0);
    for (const LogPosition& seen : consent.seen) known = std::max(known, seen.branch);
    const FeedTime clock = now_ + std::chrono::hours(setting == Setting::kFarAbove ? 24 : 0);
    // A random step would make the runs differ.
    const Lineage lineage = std::max(lineage_after(0, clock), known + 1 + commanded_.size());
    server.permit = {lineage, state, consent};
    commanded_[lineage] = now_;
    return pass_time();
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
    live_.held.position.generation = decision.promise.generation;
    live_.held.position.index = 0;
    ++live_.held.position.branch;
    live_.held.voters.reset();
    open_ = false;
  }

  void join(std::size_t place) {
    Server& server = servers_[place];
    if (server.permit && server.permit->lineage < site()) server.permit.reset();
    server.promise.founding = 0;
    members_.set(place);
    live_.held.voters.set(place);
    if (!open_ && live_.held.voters.count() >= majority_of(size())) open();
    commit();
  }

  void open() {
    open_ = true;
    if (std::exchange(opened_site_, site()) == site()) return;
    if (std::ranges::count(given_up_, site()) > 0) violation_ = "a restore that was given up has won";
    for (std::size_t update = 0; update < acknowledged_.size(); ++update) {
      if (kept_[update] && !live_.updates[update] && acknowledged_[update] > commanded_[site()])
        violation_ = "an update from after the restore is discarded";
    }
  }

  void commit() {
    ++live_.held.position.index;
    if (open_) kept_ = live_.updates;
    for (std::size_t place = 0; place < size(); ++place) {
      if (!members_[place]) continue;
      if (open_ && emptied_ == place) emptied_.reset();
      if (open_) servers_[place] = {.runs = true, .promise = servers_[place].promise};
      servers_[place].logs[site()] = live_;
    }
  }

  /// A feed commits versions without updates too.
  bool pass_time() {
    if (serves()) {
      ++live_.held.position.head;
      commit();
    }
    now_ += std::chrono::seconds(10);
    return true;
  }

  std::vector<Server> servers_;
  ServerSet members_;  ///< Those whose members run.
  ServerSet excused_;
  Log live_;
  bool open_ = false;
  std::optional<std::size_t> emptied_;
  FeedTime now_{std::chrono::hours(500'000)};

  std::vector<FeedTime> acknowledged_;
  Updates kept_;  ///< By the log that was open last.
  Lineage opened_site_ = kFirstLineage;
  std::map<Lineage, FeedTime> commanded_;
  std::vector<Lineage> given_up_;
  std::string violation_;
};

}  // namespace kestrel::cluster
