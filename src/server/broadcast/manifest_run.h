// A run of the bulk streams' packets, and the manifests that vouch for them.
#pragma once

#include <deque>

#include "format/wire/frames.h"
#include "server/broadcast/block_maker.h"
#include "server/broadcast/bulk_packet.h"

namespace kestrel::broadcast {

/// A run's manifests are sealed together, so that one signature check does for them all.
class ManifestRun {
 public:
  /// In the order of airing, each with the count of rows and sums that have been made before it.
  using Sealed = std::deque<std::pair<std::int64_t, Bytes>>;

  /// `loss` is what the manifests' sums are to bear.
  void plan(double packets_per_second, double loss, std::size_t terminal_cache_bytes,
            const BlockMaker& maker);
  /// About how many rows and sums a full run has.
  [[nodiscard]] std::size_t usual_packets() const { return usual_packets_; }
  /// The air of manifests and their sums, for each of those packets.
  [[nodiscard]] double overhead_bytes() const { return overhead_bytes_; }

  /// Call before add(). It ends the manifest if that has no room for a packet of the stream.
  void make_room(wire::BulkStream stream);
  /// `window` is how the stream stood just before the packet, if it has sums.
  void add(wire::BulkStream stream, BulkPacket packet, const std::optional<wire::BulkWindow>& window,
           BlockMaker& maker);
  [[nodiscard]] bool empty() const { return packets_.empty(); }
  [[nodiscard]] bool is_full() const {
    return ended_.size() >= most_manifests_ || packets_.size() >= most_packets_;
  }
  /// Of all runs.
  [[nodiscard]] std::int64_t made() const { return made_; }
  [[nodiscard]] std::int64_t sealed() const { return made_ - std::ssize(packets_); }

  void seal(BlockMaker& maker, Sealed& out);
  /// Drops what it has. Later manifests are of new streams.
  void clear();

 private:
  void end_manifest();
  /// Makes the datagrams of one that has ended, and gives its frame. It touches nothing of the others.
  Bytes finish_manifest(std::size_t index, const BlockMaker& maker);
  /// Manifests air in pairs, with their sums straight after, so that the usual loss holds up no row.
  void air_manifests(std::span<const Bytes> manifests, std::int64_t place, BlockMaker& maker, Sealed& out);

  std::size_t most_manifests_ = 1;
  std::size_t most_packets_ = 1;
  std::size_t usual_packets_ = 1;
  double overhead_bytes_ = 0;
  double sums_per_manifest_ = 0;
  std::size_t window_ = 0;  ///< How many manifests a sum takes.
  bool ends_with_sum_ = false;

  std::uint32_t serial_ = 0;
  std::int64_t made_ = 0;
  wire::ManifestFrame manifest_;
  std::size_t room_ = 0;  ///< What is left of that one.
  std::vector<wire::ManifestFrame> ended_;
  std::vector<std::size_t> ends_;  ///< Where the packets of each of those end.
  std::vector<std::pair<wire::PacketId, BulkPacket>> packets_;
  std::vector<Bytes> recent_;  ///< The datagrams of the latest manifests.
  double sums_owed_ = 0;
};

}  // namespace kestrel::broadcast
