// What the updates of `consolidated` need to know of one block's records. It never changes.
#pragma once

#include <boost/random/discrete_distribution.hpp>

#include "lab/workload/generate/channels.h"

namespace kestrel::lab::generate {

/// Draws an index by weight in constant time.
using WeightedIndex = boost::random::discrete_distribution<std::uint32_t, float>;

/// An instrument as it opened, in one line of the processor's cache.
struct alignas(64) Opening {
  std::array<char, 23> key_letters{};
  std::uint8_t key_bytes = 0;
  std::int32_t bid = 0;
  std::int32_t ask = 0;
  std::int32_t high = 0;  ///< Negative before a first trade, as is `low`.
  std::int32_t low = 0;
  std::uint16_t tick = 0;
  Kind kind = Kind::kShare;
  std::uint8_t venue = 0;
  float ticks_per_move = 0;  ///< How far its price goes when its family's spot rises by a thousandth.
  std::uint32_t family = 0;  ///< Distinct across blocks.
  float volume_per_s = 0;
  std::int64_t volume = 0;

  [[nodiscard]] std::string_view key() const { return {key_letters.data(), key_bytes}; }
};
static_assert(sizeof(Opening) == 64);

struct TickingBlock {
  /// A family with options, without its bonds.
  using Chain = std::vector<std::uint32_t>;
  /// Each field that has a value, the key first.
  using Listing = std::vector<std::pair<std::string_view, std::string>>;

  TickingBlock() = default;
  explicit TickingBlock(const MarketBlock& block);

  std::vector<Opening> records;  ///< Those that are listed throughout.
  WeightedIndex busy_record;
  std::vector<Chain> chains;
  WeightedIndex busy_chain;
  /// These have no other updates, so that no update depends on an earlier one.
  std::vector<Listing> listings;
  std::vector<std::string> delistings;
};

}  // namespace kestrel::lab::generate
