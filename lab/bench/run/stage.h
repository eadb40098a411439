// All that is running during a bench: the servers, the link, the publisher and the terminals.
#pragma once

#include <future>

#include "lab/bench/publisher/publisher.h"
#include "lab/bench/run/desks.h"
#include "lab/bench/run/servers.h"

namespace kestrel::lab::bench {

/// Tells the person who is waiting, on standard error.
void tell(std::string_view news);

class Stage {
 public:
  /// Creates the feed and starts its servers. The run's folder already holds the plans.
  Stage(std::filesystem::path workload, const recording::RunFolder& run, std::size_t servers,
        bool separate_hosts, std::optional<double> history_share);
  Stage(const Stage&) = delete;
  Stage& operator=(const Stage&) = delete;
  ~Stage();

  /// Starts the terminals and the publisher, and gives the workload's time zero.
  recording::Time begin();
  /// Lets time pass while it watches over the processes.
  void pass(Duration span);
  /// Waits until every server answers reads. Gives false if that takes too long.
  bool await_servers();
  /// Whether the updates have run out, or the bench has been interrupted.
  [[nodiscard]] bool over() const;
  /// Waits for the last read or update, stops the terminals and the publisher, and reads the servers back.
  void finish();

  void record(const recording::FaultMade& fault);
  void record(const recording::ServersBack& back);
  void record_trouble(std::string description);

  [[nodiscard]] const recording::RunFolder& run() const { return run_; }
  [[nodiscard]] const Network& network() const { return network_; }
  Servers& servers() { return servers_; }
  link::Link& link() { return link_; }
  Desks& desks() { return *desks_; }
  [[nodiscard]] Duration start_up_time() const { return start_up_time_; }

 private:
  std::filesystem::path workload_;
  recording::RunFolder run_;
  workload::Layout layout_;
  workload::LinkProfile profile_;
  recording::EventWriter run_log_;
  recording::EventWriter publisher_log_;
  Network network_;
  Servers servers_;
  link::Link link_;
  Duration start_up_time_{};
  recording::Time start_;
  std::unique_ptr<Desks> desks_;
  std::unique_ptr<publisher::Publisher> publisher_;
  std::stop_source stop_publishing_;
  std::future<void> publishing_;
};

}  // namespace kestrel::lab::bench
