// One server: the shipped state and Broadcaster, with a clock of its own and the troubles that it may be in.
#pragma once

#include <deque>

#include "lab/simulate/world.h"
#include "server/broadcast/broadcaster.h"
#include "server/sequencer/committed_state.h"

namespace kestrel::lab::simulate {

struct Troubles {
  Time paused_until{};
  Time cut_from_log_until{};
  Time cut_from_air_until{};
};

class SimulatedServer {
 public:
  SimulatedServer(Dice dice, Lineage lineage, const wire::SigningKey& key,
                  const broadcast::AirSettings& settings, store::Store checkpoint);
  SimulatedServer(const SimulatedServer&) = delete;
  SimulatedServer& operator=(const SimulatedServer&) = delete;
  ~SimulatedServer() = default;

  void apply(const sequencer::Entry& entry, Time now);
  /// Also finishes, sooner or later, the jobs that the broadcaster has handed out.
  void poll(Time now, std::vector<Bytes>& datagrams);

  [[nodiscard]] Instant clock(Time now) const { return booted_ + now; }
  [[nodiscard]] const store::Store& store() const { return state_.store(); }
  broadcast::Broadcaster& broadcaster() { return broadcaster_; }

  Troubles troubles;
  Epoch epoch = 0;  ///< The one that it believes it holds, or zero.

 private:
  Dice dice_;
  Instant booted_;
  sequencer::CommittedState state_;
  std::deque<std::function<void()>> jobs_;
  broadcast::Broadcaster broadcaster_;
};

}  // namespace kestrel::lab::simulate
