// What the operator decides about the air.
#pragma once

#include <string>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::broadcast {

struct AirSettings {
  std::uint64_t rate_bits_per_second = 40'000'000;  ///< Counts IP and UDP headers.
  std::size_t max_packet_bytes = 1500;              ///< Likewise.
  double encapsulation_overhead = 0;  ///< What the link adds to each byte. It comes out of the rate.
  std::size_t terminal_cache_bytes = 64'000'000;  ///< The schedule counts on terminals keeping this much.
  double design_loss = 0.01;                      ///< The packet loss that parity is sized for.
  double history_share = 0.05;                    ///< Of the air, for old versions.
  std::size_t hot_records = 10'000;               ///< The most that the hot disk carries.
  std::vector<std::string> popular_keys;          ///< Most read first. Twice `hot_records` is plenty.
};

}  // namespace kestrel::broadcast
