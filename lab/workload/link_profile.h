// A workload's link.json, and the channels and groups of terminals in its channels.json.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/record/by_channel.h"
#include "base/record/channel_table.h"

namespace kestrel::lab::workload {

/// A Gilbert-Elliott channel. Independent loss is one that never leaves its good state.
struct LossClass {
  double share = 1;
  double loss_good = 0;
  double loss_bad = 0;
  Duration mean_good{};
  Duration mean_bad{};  ///< Zero for independent loss.
};

struct Fade {
  Duration start{};
  Duration length{};
  double first = 0;
  double share = 1;
  double loss = 1;
};

/// Terminals with the same cache and channels.
struct TerminalGroup {
  double share = 1;
  std::size_t cache_bytes = 0;
  std::vector<std::string> channels;  ///< None if the workload has none.
};

/// What an operator would declare of a link.
struct DeclaredWeather {
  double loss = 0;  ///< Between bursts.
  Duration burst{};

  bool operator==(const DeclaredWeather&) const = default;
};

/// What a run sets on the servers in place of the link's own weather, and of the usual period of prices.
struct AirOverrides {
  std::optional<double> design_loss;
  std::optional<double> design_burst_ms;
  std::optional<double> price_period_s;

  [[nodiscard]] DeclaredWeather over(DeclaredWeather own) const {
    return {design_loss.value_or(own.loss),
            design_burst_ms ? from_seconds(*design_burst_ms / 1000) : own.burst};
  }
};

struct LinkProfile {
  std::uint64_t rate_bits_per_second = 0;
  std::size_t max_packet_bytes = 0;
  std::size_t terminals = 0;
  std::size_t terminal_cache_bytes = 0;
  std::uint64_t seed = 0;
  Duration delay{};
  Duration jitter{};
  double reorder_share = 0;
  Duration reorder_delay{};
  double duplicate_share = 0;
  std::vector<LossClass> loss;
  std::vector<Fade> fades;
  /// They take consecutive shares of the positions. The last has any terminals that are left over.
  std::vector<TerminalGroup> groups;
  ChannelTable channels;        ///< The first also takes the keys that no prefix claims.
  ByChannel<Duration> skews{};  ///< What a run adds to `delay`.

  [[nodiscard]] double position_of(std::size_t terminal) const {
    return (static_cast<double>(terminal) + 0.5) / static_cast<double>(terminals);
  }
  [[nodiscard]] std::size_t group_of(std::size_t terminal) const;
  [[nodiscard]] ChannelSet heard_by(std::size_t terminal) const;
  /// That of the slowest among them.
  [[nodiscard]] Duration delay_of(ChannelSet heard) const;
  /// The worst of its classes of loss, and no milder than a new feed's. Nobody declares fades or a storm.
  [[nodiscard]] DeclaredWeather weather() const;
};

/// Throws InputError.
LinkProfile read_link_profile(const std::filesystem::path& workload);

}  // namespace kestrel::lab::workload
