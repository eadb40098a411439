// A workload's link.json, and the channels and groups of terminals in its channels.json.
#pragma once

#include <filesystem>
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
};

/// Throws InputError.
LinkProfile read_link_profile(const std::filesystem::path& workload);

}  // namespace kestrel::lab::workload
