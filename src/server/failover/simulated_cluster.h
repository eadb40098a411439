// For tests: three or five simulated servers. It checks safety at every millisecond, and throws if that
// fails.
#pragma once

#include "server/failover/simulated_server.h"

namespace kestrel::failover::simulation {

class Cluster : public World {
 public:
  Cluster(std::size_t count, std::uint64_t seed) : World(count, seed) {
    for (std::size_t index = 0; index < count; ++index) servers.emplace_back(*this, log, workload, index);
  }

  void run(Duration span) {
    run_until(span, [] { return false; });
  }
  /// Gives the time taken, which is `most` if `done` never held.
  template <typename Condition>
  Duration run_until(Duration most, const Condition& done) {
    const Instant began = now;
    while (now < began + most && !done()) tick();
    return now - began;
  }
  /// Until a terminal beside the uplink has every report, up to one from a later epoch than the present one.
  Duration run_until_replaced() {
    const auto replaced = [this, epoch = log.head.epoch] {
      return log.entries.at(terminal.watermark.heard - 1).epoch > epoch;
    };
    return run_until(20s, replaced);
  }
  /// Until the monitors have heard a report that is yet to be committed.
  Duration run_until_acknowledged() {
    return run_until(60s, [this, version = log.head.version] { return acknowledged() > version; });
  }

  [[nodiscard]] std::size_t broadcaster() const { return std::stoul(log.head.holder.substr(1)); }
  [[nodiscard]] Version acknowledged() const {
    Version heard = 0;
    for (const Server& server : servers) heard = std::max(heard, server.tally.watermark.heard);
    return heard;
  }
  [[nodiscard]] std::size_t refusals() const {
    std::size_t count = 0;
    for (const Server& server : servers) count += server.refusals;
    return count;
  }
  void cut(std::size_t one, std::size_t other) {
    if (one != other) machines[one].cut_from[other] = machines[other].cut_from[one] = true;
  }
  void heal() { std::ranges::fill(machines, Machine()); }

  Workload workload;
  Log log{*this};
  std::deque<Server> servers;
  Tally terminal;

 private:
  void tick() {
    now += 1ms;
    log.tick();
    for (Server& server : servers) server.tick();
    for (std::size_t index = 0; index < servers.size(); ++index) {
      send_reports(index);
      if ((now.time_since_epoch() / 1ms + 7 * index) % 100 == 0) send_heartbeat(index);
    }
    for (; !air_.empty() && air_.front().arrival <= now; air_.pop_front()) deliver(air_.front());
    check_safety();
  }

  void send_reports(std::size_t sender) {
    for (int room = 5; room > 0; --room) {
      const std::optional<Version> report = servers[sender].take_report();
      if (!report) return;
      if (machines[sender].off_air || chance(machines[sender].uplink_loss)) continue;
      terminal.hear(*report);
      if (!chance(weather.loss)) air_.push_back({now + weather.delay, sender, *report});
    }
  }
  void deliver(const ReportInFlight& report) {
    if (now < weather.fade_until) return;
    for (std::size_t index = 0; index < servers.size(); ++index) {
      if (index == report.sender || !machines[index].runs() || chance(weather.loss)) continue;
      const Version before = servers[index].tally.watermark.heard;
      servers[index].tally.hear(report.version);
      if (servers[index].tally.watermark.heard > before) send_heartbeat(index);
    }
  }
  void send_heartbeat(std::size_t sender) {
    for (std::size_t index = 0; index < servers.size(); ++index) {
      const bool arrives =
          machines[sender].runs() && machines[index].runs() && !machines[sender].cut_from[index];
      if (index != sender && arrives) servers[index].hear_heartbeat(servers[sender]);
    }
  }

  void check_safety() const {
    if (std::ranges::count_if(servers, &Server::sends) > 1)
      throw std::logic_error("two servers send at once");
    const auto holds = [&](const Server& server) { return server.checkpoint >= log.trimmed; };
    if (std::ranges::count_if(servers, holds) <= std::ssize(servers) / 2)
      throw std::logic_error("the log is trimmed past what a majority has checkpointed");
    for (const Server& server : servers) {
      const sequencer::DeliveryWatermark& said = server.tally.watermark;
      if (said.heard > said.given_up && !terminal.beyond.at(said.heard))
        throw std::logic_error("a report that never aired counts as heard");
    }
  }

  std::deque<ReportInFlight> air_;
};

}  // namespace kestrel::failover::simulation
