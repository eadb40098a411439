// A desk with its lines, its socket and its trader, and the mishaps that befall them.
#pragma once

#include <deque>

#include "lab/simulate/channel_plan.h"
#include "lab/simulate/line.h"
#include "lab/simulate/trader.h"

namespace kestrel::lab::simulate {

class Site {
 public:
  /// It keeps some of the market if `keeps`. `flow_dice` are for the spells in which some flows are late.
  Site(Dice dice, Dice flow_dice, bool keeps, const Truth& truth, const Traffic& traffic,
       std::size_t cache_bytes, const Dish& dish, Tally& tally);

  void step(const std::vector<Bytes>& air, Time now);
  /// Starts reads, and now and then a mishap.
  void stir(const Schema& schema, Time now, Duration step, const Narrator& tell);
  /// Ends every trouble but the loss that the link is designed for, and insists on answers.
  void heal(double loss, Time now);
  /// Adds to the tally what it has counted.
  void finish(Time now);

  [[nodiscard]] const Auditor& auditor() const { return desk_.auditor(); }
  Trader& trader() { return trader_; }
  [[nodiscard]] core::CoreStatus status(Time now) const { return desk_.status(now); }

 private:
  void start_mishap(Time now, const Narrator& tell);
  void trouble_carriers(Time now, const Narrator& tell);
  void hold_up_flows(Time now, const Narrator& tell);
  void switch_off(Time until, const Narrator& tell);
  void restart(Time now);
  void count_since_start(Time now);
  void fall_behind(Duration extra, Time now);
  void keep_for_replay(const std::vector<Bytes>& air, Time now);

  Dice dice_;
  Dice flow_dice_;
  Tally& tally_;
  SimulatedTerminal desk_;
  Trader trader_;
  std::vector<AirLine> lines_;
  std::size_t carriers_;  ///< The first of the lines. They share the channels out.
  Duration between_mishaps_;
  InFlight in_flight_;
  std::deque<std::pair<Time, Bytes>> socket_;
  std::size_t socket_packets_;
  std::optional<Time> wall_wrong_until_;
  Time paused_until_{};
  Time starved_until_{};
  std::size_t starved_packets_ = 0;  ///< The most that it then takes in a turn.
  std::optional<Disk> restart_with_;
  Time next_turn_{};
  std::deque<std::pair<Time, Bytes>> recent_air_;
  Time taping_until_{};
  Duration replay_delay_{};
  bool healed_ = false;
  bool insisted_ = false;
};

}  // namespace kestrel::lab::simulate
