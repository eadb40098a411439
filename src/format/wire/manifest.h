// The frame that describes a run of the bulk channel's packets, and vouches for them.
#pragma once

#include "base/record/section.h"
#include "format/wire/keys.h"

namespace kestrel::wire {

/// The bulk channel's frames lie end to end in three streams, which are cut into rows of one packet. Each has
/// a code of its own, since terminals keep them for different spans.
enum Lane : std::uint8_t {
  kQuickLane,  ///< Pages of the keys and the first group.
  kFlatLane,   ///< Pages of the other groups.
  kLooseLane,  ///< All that a terminal does not keep as it aired.
  kLaneCount
};
template <typename Each>
using ByLane = std::array<Each, kLaneCount>;

constexpr Lane lane_of(GroupIndex group) {
  return section_of(group) == kFirstSection ? kQuickLane : kFlatLane;
}

/// A row starts with the place of the first frame that begins in the rest of it.
using FirstFrame = std::uint16_t;
inline constexpr FirstFrame kNoFrameBegins = UINT16_MAX;
/// In place of a frame's kind: the rest of the row is zeros, which its packet leaves out.
inline constexpr std::uint8_t kPadding = 0;
inline constexpr std::size_t kMostLaneWindowRows = 1 << 17;
inline constexpr std::size_t kMostLaneWindowBytes = 1 << 28;
/// The end of a larger frame goes out at once, since a small cache has no room for one in each lane.
inline constexpr std::size_t kLargeFrameBytes = 32'000;
/// It bounds the unknowns in an equation, and so a terminal's work.
inline constexpr std::size_t kMostSumsInClass = 2048;
inline constexpr std::size_t kMostRunPackets = 4096;

struct ManifestFrame {
  struct Window {
    std::uint64_t next_row = 0;  ///< The lane's first in this run.
    std::uint64_t next_sum = 0;  ///< Likewise. A sum's number gives its class and its coefficients.
    std::uint32_t rows = 0;      ///< No sum reaches further back.
    std::uint8_t classes = 1;    ///< A sum takes the rows whose numbers leave one remainder by this.
    std::uint32_t sums = 0;      ///< How many each class gets while so many rows air.
  };
  /// A lane's next row, or a sum over those before that.
  struct Packet {
    Lane lane = kQuickLane;
    std::uint32_t reach = 0;  ///< How many rows back the sum starts. Zero for a row.
    std::uint16_t successor =
        0;  ///< Unless zero, the sum that is this many later will start where this one ends.
    ShortDigest digest{};
  };
  std::uint32_t serial = 0;  ///< With the block's lineage and epoch, it names the lanes.
  std::uint16_t row_bytes = 0;
  ByLane<Window> windows;
  std::uint32_t first_number = 0;  ///< Of the first packet. The others follow it.
  std::vector<Packet> packets;
};

}  // namespace kestrel::wire
