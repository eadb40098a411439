// One server: the shipped Store and Broadcaster, with a clock of its own and the troubles that it may be in.
#pragma once

#include <deque>

#include "broadcast/broadcaster.h"
#include "lab/simulate/world.h"

namespace kestrel::lab::simulate {

struct LogEntry {
  Commit commit;
  std::optional<Schema> schema;  ///< If this version extends it.
};

struct Troubles {
  Time paused_until{};
  Time cut_from_log_until{};
  Time cut_from_air_until{};
};

class Station {
 public:
  Station(Dice dice, Lineage lineage, const SigningKey& key, const AirSettings& settings, Store checkpoint);
  Station(const Station&) = delete;
  Station& operator=(const Station&) = delete;
  ~Station() = default;

  void apply(const LogEntry& entry, Time now);
  /// Also finishes, sooner or later, the jobs that the broadcaster has handed out.
  void poll(Time now, std::vector<Bytes>& datagrams);

  [[nodiscard]] Instant clock(Time now) const { return booted_ + now; }
  [[nodiscard]] const Store& store() const { return store_; }
  Broadcaster& broadcaster() { return broadcaster_; }

  Troubles troubles;
  Epoch epoch = 0;  ///< The one that it believes it holds, or zero.

 private:
  Dice dice_;
  Instant booted_;
  Store store_;
  std::deque<std::function<void()>> jobs_;
  Broadcaster broadcaster_;
};

}  // namespace kestrel::lab::simulate
