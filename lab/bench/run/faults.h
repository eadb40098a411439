// Kills, pauses, cuts, bad weather and bad disks. Each is undone, and the servers are back, before the next
// begins.
#pragma once

#include <random>

#include "lab/bench/run/stage.h"

namespace kestrel::lab::bench {

class Faults {
 public:
  static std::vector<std::string> names();

  /// The stage's servers must have separate hosts.
  Faults(Stage& stage, std::uint64_t seed) : stage_(stage), random_(seed) {}

  /// Kills the broadcaster first, and then deals the `kinds` in seeded order, again and again.
  void make_until(recording::Time end, std::vector<std::string> kinds);
  /// Gives false if the servers did not come back.
  bool make(const std::string& kind);
  /// The broadcaster's site goes dark for the rest of the run, and closes no connection.
  void lose_site();
  /// The uplink loses all that is sent in this span.
  void lose_bunch(Duration span);
  void pause_terminals(const std::vector<std::size_t>& terminals, Duration span);

 private:
  using Maker = void (Faults::*)();
  using Group = std::vector<std::size_t>;
  static const std::map<std::string, Maker>& makers();
  bool await_servers_after(const std::string& kind);

  void kill_broadcaster() { kill({broadcaster()}); }
  void kill_minority() { kill(minority()); }
  void kill_all();
  void kill_etcd();
  void pause_broadcaster() { pause({broadcaster()}); }
  void pause_minority() { pause(minority()); }
  void partition() { cut(minority(), true, true); }
  void partition_one_way();
  void cut_from_peers() { cut({broadcaster()}, true, true); }
  void cut_from_air();
  void cut_all_from_air();
  void deafen_monitor();
  void silence_channel();
  void cut_one_link();
  void distant_monitors();
  void slow_disk();
  void roll_back_disk();
  void empty_disk();
  void restart_terminal();
  void pause_terminal();

  void kill(const Group& group);
  void pause(const Group& group);
  void cut(const Group& group, bool outward, bool inward);
  /// What a fault does to a broadcaster that it hits.
  enum class Effect : std::uint8_t { kNone, kSilences, kStops };
  void announce(const std::string& what, const Group& group, Effect effect = Effect::kSilences);

  [[nodiscard]] std::size_t broadcaster() const { return stage_.link().last_sender(); }
  Group minority();
  std::size_t draw(std::size_t count) { return random_() % count; }
  /// Evenly spread in its logarithm, so that short faults are as common as long ones.
  Duration draw_span(double least_seconds, double most_seconds);

  Stage& stage_;
  std::mt19937_64 random_;
};

}  // namespace kestrel::lab::bench
