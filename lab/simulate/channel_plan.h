// How a run's keys are shared among channels, and which of those each terminal hears.
#pragma once

#include "lab/simulate/traffic.h"
#include "server/broadcast/air_plan.h"
#include "terminal/types/terminal_types.h"

namespace kestrel::lab::simulate {

/// What one terminal hears, and how it comes.
struct Dish {
  /// Has weather and mishaps of its own.
  struct Carrier {
    ChannelSet channels = ChannelSet::every();
    Duration skew{};
  };

  std::vector<Carrier> carriers{Carrier{}};
  ChannelSet channels = ChannelSet::only(kRestChannel);
  bool hears_all = true;

  [[nodiscard]] core::CoreSettings tuned(core::CoreSettings settings) const {
    settings.channels = channels;
    settings.hears_all = hears_all;
    return settings;
  }
  [[nodiscard]] std::string describe() const;
};

/// Two runs in five have several channels, or may gain them.
class ChannelPlan {
 public:
  /// `traffic` must outlive it.
  ChannelPlan(Dice dice, const Traffic& traffic);

  [[nodiscard]] const Schema& first_schema() const { return first_schema_; }
  /// Each further channel has seals and beacons on air, and tables and models in a terminal.
  [[nodiscard]] broadcast::AirSettings widened(broadcast::AirSettings air) const;
  [[nodiscard]] std::size_t further_cache_bytes() const { return (most_channels_ - 1) * 250'000; }
  Dish draw_dish();
  /// Now and then, a later schema that splits one more channel off.
  std::optional<Schema> draw_split(const Schema& schema, Duration step);

 private:
  void add_channel(ChannelTable& table, std::uint32_t since);

  Dice dice_;
  const Traffic& traffic_;
  std::size_t most_channels_;
  Schema first_schema_;
};

}  // namespace kestrel::lab::simulate
