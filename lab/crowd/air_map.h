// A recorded air reduced to what decides a terminal's gaps and waits: packets, blocks and what each airs.
#pragma once

#include <deque>
#include <map>

#include "format/repair/air_receiver.h"
#include "lab/bench/check/manifests.h"
#include "lab/workload/digest.h"
#include "tools/inspect/recording.h"

namespace kestrel::lab::crowd {

/// Times count from the first packet.
struct RecordedAir {
  inspect::AirSource source;
  std::vector<std::pair<Duration, Bytes>> packets;
};

RecordedAir load_air(const std::filesystem::path& file, Duration longest);

/// Frames point into its blocks, so it can only be moved.
struct AirMap {
  AirMap() = default;
  AirMap(AirMap&&) = default;
  AirMap& operator=(AirMap&&) = default;
  ~AirMap() = default;

  struct Packet {
    std::uint32_t block = 0;
    bool is_bulk = false;                 ///< It then has no block.
    std::uint32_t manifest = UINT32_MAX;  ///< The place of the one that vouches for it, if any.
  };
  /// One of the bulk streams, under one sender.
  struct BulkStream {
    struct Sum {
      std::uint32_t place = 0;
      repair::Sum rows;
      std::uint32_t most_unknowns = 0;
    };
    std::vector<std::pair<std::uint64_t, std::uint32_t>> rows;  ///< Each one's number and place, in order.
    std::vector<Sum> sums;
  };
  /// The seals of some reports with their spares, or else one row or sum of the reports.
  struct Block {
    wire::PacketId id;      ///< Of its first packet.
    std::size_t seals = 0;  ///< Any so many of its packets give it.
    wire::BlockLabel label;
    Bytes contents;                   ///< The payload of a block of reports, or the row of a repair packet.
    std::vector<wire::Frame> frames;  ///< Of that payload.
    std::vector<std::uint32_t> packets;  ///< Their places.
    Duration whole_at{};                 ///< For a terminal that loses nothing.
  };
  /// A way to get a page's group: the page itself, or a window that clears a copy held since some version.
  struct Chance {
    static constexpr Version kWholePage = UINT64_MAX;
    Duration at{};  ///< For a terminal that loses nothing.
    Version version = 0;
    Version unchanged_since = kWholePage;
    std::uint32_t stream = 0;
    std::uint64_t first_row = 0;  ///< With `last_row`: where its frame lies.
    std::uint64_t last_row = 0;
  };

  /// Empty if the page never airs in this group.
  [[nodiscard]] std::span<const Chance> chances_of(PageNumber page, GroupIndex group) const;
  [[nodiscard]] const std::vector<wire::DiskPlan>& disks_at(Duration at) const;
  [[nodiscard]] std::uint32_t first_packet_at(Duration at) const;

  Lineage lineage = 0;
  std::vector<Packet> packets;
  std::vector<Duration> arrivals;  ///< Of each packet.
  std::vector<workload::Digest>
      digests;  ///< Of each packet, as the bench's terminals name those that they drop.
  std::deque<Block> blocks;
  std::vector<BulkStream> streams;
  check::Manifests manifests;                              ///< By their places.
  std::map<wire::PacketId, std::uint32_t> places;          ///< In `blocks`.
  std::vector<std::vector<std::vector<Chance>>> chances;   ///< By group and page, in order of time.
  std::vector<std::pair<Duration, Version>> newest_aired;  ///< Each time that it rose.
  std::map<Duration, std::vector<wire::DiskPlan>> disks;   ///< From each beacon.

  /// Only pages that last from the warm-up to the end. They stand in for neighbours that come and go.
  std::map<std::string, PageNumber> pages_by_lower_key;
  wire::BeaconFrame beacon;     ///< The last of the warm-up.
  Schema schema;                ///< Likewise.
  FeedTime first_packets_time;  ///< Judged from the beacon that came soonest.
};

/// Both throw InputError unless the air has one lineage, and a whole turn of keys within `warm_up`.
AirMap map_air(const RecordedAir& air, Duration warm_up);
/// Never holds the recording in memory.
AirMap map_air(const std::filesystem::path& file, Duration warm_up);

}  // namespace kestrel::lab::crowd
