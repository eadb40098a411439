// Draws what goes wrong with the servers in one seeded run.
#pragma once

#include "lab/simulate/exchange.h"

namespace kestrel::lab::simulate {

class ServerFaults {
 public:
  /// `exchange` must outlive it.
  ServerFaults(Dice dice, Exchange& exchange, Narrator tell)
      : dice_(dice),
        exchange_(exchange),
        cluster_(exchange.cluster()),
        tell_(std::move(tell)),
        overlapping_(dice_.chance(0.3)) {}

  /// Starts a fault. In most runs, it does nothing while another lasts.
  void start_one(Time now);
  /// The sender dies having aired its last version or two on only some of the channels.
  void kill_between_channels(Time now);
  void restore(Time now);
  /// The monitors lose most of the air or all of it, for so long that thousands of reports wait.
  void start_long_storm(Time now);
  /// Every clock is ahead until the feed has believed that, and is then set back.
  void start_fast_clocks(Time now);
  /// Ends the faults whose time is up.
  void step(Time now);
  /// When the last fault will have ended.
  [[nodiscard]] Time over_at() const { return over_at_; }

 private:
  /// Each gives the kind of fault that it made.
  const char* trouble_process(std::size_t victim, Time now, Time until);
  const char* trouble_links(std::size_t victim, Time until);
  const char* trouble_speed(std::size_t victim, Time until);
  const char* trouble_clocks(std::size_t victim, Time until);
  /// Sets one of a machine's troubles until then.
  template <typename Setting>
  void set(std::size_t victim, Setting Troubles::*setting, Setting value, Time until);

  Dice dice_;
  Exchange& exchange_;
  ServerCluster& cluster_;
  Narrator tell_;
  bool overlapping_;
  Time over_at_{};
  std::multimap<Time, std::function<void()>> endings_;
};

}  // namespace kestrel::lab::simulate
