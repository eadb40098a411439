// What link.json does to one terminal's packets, apart from the delay that all terminals share.
#pragma once

#include <optional>
#include <random>
#include <span>

#include "lab/workload/link_profile.h"

namespace kestrel::lab::workload {

struct Fate {
  bool lost = false;
  bool deaf = false;  ///< The terminal is losing 90% or more, so that no design could answer.
  bool duplicated = false;
  bool reordered = false;
  Duration held{};  ///< Jitter and reordering.
};

class Weather {
 public:
  Weather(const LinkProfile& link, std::size_t terminal);
  /// The same spells and fades for the packets of one of a terminal's ports, each with luck of its own.
  Weather(const LinkProfile& link, std::size_t terminal, unsigned port);

  /// For the packet that arrives `at` this long into the run. Call in order of arrival.
  Fate next(Duration at);

  /// Instead of next(), where only loss matters: the places of the lost among packets that arrive at these
  /// ascending times, of which `zero` is the run's start. It makes one draw for each loss, and not for each
  /// packet.
  std::vector<std::uint32_t> losses_among(std::span<const Duration> arrivals, Duration zero);

 private:
  double uniform() { return std::generate_canonical<double, 53>(random_); }
  double luck() { return port_luck_ ? std::generate_canonical<float, 24>(*port_luck_) : uniform(); }
  bool happens(double chance) { return chance > 0 && luck() < chance; }
  Duration spell_length();
  double loss_at(Duration at);
  [[nodiscard]] Duration next_change(Duration at) const;

  LinkProfile link_;  ///< With only the fades that cover this terminal.
  LossClass loss_;
  std::mt19937_64 random_;
  std::optional<std::minstd_rand> port_luck_;
  bool bad_ = false;
  Duration spell_end_{};
  Duration last_in_order_ = Duration::min();
};

}  // namespace kestrel::lab::workload
