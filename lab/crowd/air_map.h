// A recorded air reduced to what decides a terminal's gaps and waits: packets, blocks and what each airs.
#pragma once

#include <map>

#include "inspect/recording.h"
#include "wire/frames.h"
#include "wire/packet.h"

namespace kestrel::lab::crowd {

/// Times count from the first packet.
struct RecordedAir {
  AirSource source;
  std::vector<std::pair<Duration, Bytes>> packets;
};

RecordedAir load_air(const std::filesystem::path& file, Duration longest);

struct AirMap {
  struct Packet {
    Duration at{};
    std::uint32_t block = 0;
    std::uint8_t index = 0;
  };
  struct Block {
    AirPacket header;                                          ///< With no shard.
    std::vector<std::variant<ReportFrame, BeaconFrame>> news;  ///< Reports have no bytes.
  };
  /// A way to get a page's group: the page itself, or a window that clears a copy held since some version.
  struct Chance {
    std::uint32_t block = 0;
    Version version = 0;
    std::optional<Version> unchanged_since;
  };
  using Item = std::pair<PageNumber, GroupIndex>;

  std::vector<Packet> packets;
  std::vector<Block> blocks;
  std::map<Item, std::vector<Chance>> chances;  ///< In the order in which their blocks end.
  std::map<Duration, Version> newest_aired;     ///< Each time that it rose.

  // As they stood at the end of the warm-up.
  BeaconFrame beacon;
  std::map<std::string, PageNumber> pages_by_lower_key;
  FeedTime first_packets_time;  ///< Judged from the report that came soonest.
};

/// Throws InputError unless the air has one lineage, and a whole turn of keys within `warm_up`.
AirMap map_air(const RecordedAir& air, Duration warm_up);

}  // namespace kestrel::lab::crowd
