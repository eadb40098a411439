// A model of one terminal's repair and gaps that counts packets and equations, and decodes nothing.
#pragma once

#include "lab/crowd/hearing.h"

namespace kestrel::lab::crowd {

/// What every such terminal needs to know of the air.
struct CountedAir {
  /// A block, with the places of the packets that it announces.
  struct Block {
    std::uint32_t number = 0;                           ///< In the map.
    std::vector<std::vector<std::uint32_t>> announced;  ///< By frame. Of the sums, only the long ones.
    std::vector<std::uint32_t> short_sums;
  };

  /// Nothing unless the reports from `from` on form one stream. `air` must outlive the result.
  static std::optional<CountedAir> of(const AirMap& air, Duration from);

  const AirMap& map;
  Duration from{};
  std::vector<Block> blocks;  ///< Of reports, from that time on.
  std::size_t row_bytes = 0;
  const wire::BeaconFrame* beacon = nullptr;  ///< The last before that time.
  Version first_version = 0;                  ///< Likewise.
  /// Where each report ends, from that one on.
  BySection<std::vector<wire::StreamOffset>> ends;
};

Hearing listen_by_counting(const CountedAir& air, const LostPackets& lost);

}  // namespace kestrel::lab::crowd
