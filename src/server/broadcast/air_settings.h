// What the operator decides about the air.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/record/basics.h"
#include "base/record/limits.h"

namespace kestrel::broadcast {

/// Terminals that hear the same channels, and have the same cache.
struct TerminalKind {
  std::vector<std::string> channels;  ///< By name. None stands for all.
  std::size_t cache_bytes = 0;
};

/// What a new feed declares, unless it is told otherwise.
inline constexpr Duration kUsualBurst = std::chrono::milliseconds(30);

struct AirSettings {
  /// Makes packets smaller on a slow link. No second may pass the rate, so the pacer gives up two packets of
  /// each.
  void fit_packets_to_rate() {
    constexpr std::uint64_t kLeastPacketsPerSecond = 24;
    max_packet_bytes = std::min<std::uint64_t>(
        max_packet_bytes,
        std::max<std::uint64_t>(rate_bits_per_second / 8 / kLeastPacketsPerSecond, kMinPacketBytes));
  }

  std::uint64_t rate_bits_per_second = 40'000'000;  ///< Counts IP and UDP headers.
  std::size_t max_packet_bytes = 1500;              ///< Likewise.
  double encapsulation_overhead = 0;  ///< What the link adds to each byte. It comes out of the rate.
  std::size_t terminal_cache_bytes = 64'000'000;  ///< What terminals have. Repair is sized for it.
  double design_loss = 0.01;                      ///< The usual packet loss, which parity is sized for.
  /// The mean length of the bursts of loss that come besides, up to one every five seconds. A feed that has
  /// never declared them keeps the sums of release 0.6.0.
  Duration design_burst = std::chrono::milliseconds(150);
  /// How often keys and prices are to air. They air more often where that costs other reads little.
  Duration price_period = std::chrono::seconds(15);
  /// The most of the air that old versions take. Unless it is set, that depends on the market and its
  /// updates.
  std::optional<double> history_share;

  Duration repair_window = std::chrono::seconds(17);  ///< About the longest gap that is repaired.
  double repair_share = 0.15;                         ///< The most of the air that repair takes.
  /// How many seconds of a gap are repaired in one second: for keys and the first group, and for the rest.
  double first_repair_speed = 3.3;
  double other_repair_speed = 1.8;

  std::size_t hot_records = 10'000;  ///< The most that the hot disk carries.
  Duration hot_period = std::chrono::milliseconds(3500);
  double hot_share = 0.04;                ///< The most of the air that it takes. Past that it turns slower.
  std::vector<std::string> popular_keys;  ///< Most read first. Twice `hot_records` is plenty.

  std::map<std::string, std::uint64_t, std::less<>> channel_caps;  ///< In bits a second, by name.
  std::vector<TerminalKind> terminal_kinds;

  std::uint8_t channel = 0;  ///< The number that every packet bears, under the signature.
};

}  // namespace kestrel::broadcast
