// The servers' machines, the network between them, and the troubles that each may be in.
#pragma once

#include <array>
#include <vector>

#include "base/record/channel_set.h"
#include "lab/simulate/world.h"

namespace kestrel::lab::simulate {

inline constexpr std::size_t kMostServers = 5;
inline constexpr Time kForEver = Time::max() / 2;

struct Troubles {
  Time dead_until{};
  Time paused_until{};
  Time cut_from_log_until{};     ///< Its member of the log hangs, while its heartbeats go on.
  Time cut_from_air_until{};     ///< What it sends reaches only its own monitor.
  Time monitor_starved_until{};  ///< Its monitor's thread gets no turn.
  std::array<Time, kMostServers> unheard_by_until{};  ///< What it sends to that machine is lost.
  double uplink_loss = 0;                             ///< Of its packets, for every listener.
  double queue_loss = 0;                              ///< The same, but probes slip through.
  Duration queue_delay{};  ///< Before the monitors hear the air, while it is the broadcaster.
  Duration disk = 2ms;     ///< What it adds to a commit.
  Duration work{};         ///< To apply an entry.
  Duration wall_error{};
  ChannelSet cut_channels;  ///< What it sends on these reaches nobody.

  [[nodiscard]] bool runs(Time now) const { return now >= dead_until && now >= paused_until; }
};

class Machines : public std::vector<Troubles> {
 public:
  using vector::vector;

  [[nodiscard]] bool reaches(std::size_t from, std::size_t to, Time now) const {
    return now >= at(from).unheard_by_until.at(to);
  }
  /// Whether both run, and each hears the other.
  [[nodiscard]] bool linked(std::size_t one, std::size_t other, Time now) const {
    return at(one).runs(now) && at(other).runs(now) && reaches(one, other, now) && reaches(other, one, now);
  }

  void cut(std::size_t one, std::size_t other, Time until) {
    if (one != other) at(one).unheard_by_until.at(other) = at(other).unheard_by_until.at(one) = until;
  }
  void isolate(std::size_t one, Time until) {
    for (std::size_t other = 0; other < size(); ++other) cut(one, other, until);
  }
};

inline std::string server_name(std::size_t index) { return fmt::format("s{}", index); }
inline std::size_t server_index(const std::string& name) { return std::stoul(name.substr(1)); }

}  // namespace kestrel::lab::simulate
