// The channels of `consolidated`, the blocks of records that they are made of, and who hears them.
#pragma once

#include "lab/workload/generate/scenario.h"
#include "lab/workload/generate/text_file.h"
#include "lab/workload/generate/universe.h"

namespace kestrel::lab::generate {

/// A channel is named by the letter that its keys begin with. These take turns to make most of the updates.
inline constexpr std::string_view kBusyChannels = "DKH";
/// What each fifth of the terminals hears. The last fifth has ten times the cache.
inline constexpr std::array<std::string_view, 5> kHeardChannels = {"DK", "DHK", "DFHK", "DHIKN",
                                                                   "ABCDEFGHIJKLMNOP"};

/// A small market of its own, so that blocks can be made on many threads.
struct MarketBlock {
  std::string prefix;  ///< Of every key: the channel's letter, the block's letter and a full stop.
  std::size_t number = 0;
  std::size_t records = 0;
  std::uint64_t seed = 0;

  [[nodiscard]] char channel() const { return prefix.front(); }
  [[nodiscard]] Universe universe() const;
};

/// In key order.
std::vector<MarketBlock> market_blocks(const Scenario& scenario);

void write_channels(TextFile& out, const Scenario& scenario);

}  // namespace kestrel::lab::generate
