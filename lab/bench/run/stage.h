// All that is running during a bench: the servers, the link, the publishers and the terminals.
#pragma once

#include "lab/bench/publisher/publishers.h"
#include "lab/bench/run/desks.h"
#include "lab/bench/run/servers.h"
#include "lab/workload/layout.h"

namespace kestrel::lab::bench {

/// Tells the person who is waiting, on standard error.
void tell(std::string_view news);

struct StageSettings {
  std::filesystem::path workload;
  Sites sites;
  bool separate_hosts = false;
  std::optional<double> history_share;
  workload::AirOverrides air;
  std::size_t publishers = 1;
  std::vector<Duration> skews;  ///< Added to the link's delay, by channel.
  std::filesystem::path saved_feed;
  bool encrypted = false;
};

class Stage {
 public:
  /// Creates the feed and starts its servers. The run's folder already holds the plans. `updates` must
  /// outlive it.
  Stage(StageSettings settings, const workload::Updates& updates, const recording::RunFolder& run);
  Stage(const Stage&) = delete;
  Stage& operator=(const Stage&) = delete;
  ~Stage() = default;

  /// Starts the terminals and the publishers, and gives the workload's time zero.
  recording::Time begin();
  /// Lets time pass while it watches over the processes.
  void pass(Duration span);
  /// Waits until every server that has not been killed answers reads. Gives false if that takes too long.
  bool await_servers();
  /// Whether the updates have run out, or the bench has been interrupted.
  [[nodiscard]] bool over() const;
  /// Waits for the last read or update, stops the terminals and the publishers, and reads the servers back.
  void finish();

  void record(const recording::FaultMade& fault);
  void record(const recording::ServersBack& back);
  void record_trouble(std::string description);

  [[nodiscard]] const recording::RunFolder& run() const { return run_; }
  [[nodiscard]] const Network& network() const { return network_; }
  Servers& servers() { return servers_; }
  [[nodiscard]] const ChannelTable& channels() const { return profile_.channels; }
  link::Link& link() { return link_; }
  Desks& desks() { return *desks_; }
  [[nodiscard]] recording::Time start() const { return start_; }
  [[nodiscard]] Duration start_up_time() const { return start_up_time_; }
  /// After finish(): the processor time of the bench's own process from begin(), and its publishers' part.
  [[nodiscard]] Duration own_time() const { return own_time_; }
  [[nodiscard]] Duration publishers_time() const { return publishers_time_; }

 private:
  StageSettings settings_;
  const workload::Updates& updates_;
  recording::RunFolder run_;
  workload::Layout layout_;
  workload::LinkProfile profile_;
  recording::EventWriter run_log_;
  recording::EventWriter publisher_log_;
  Network network_;
  Servers servers_;
  link::Link link_;
  Duration start_up_time_{};
  Duration own_time_{};
  Duration publishers_time_{};
  recording::Time start_;
  std::unique_ptr<Desks> desks_;
  std::unique_ptr<publisher::Publishers> publishers_;
};

}  // namespace kestrel::lab::bench
