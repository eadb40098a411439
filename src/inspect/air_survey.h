// Tallies what the air is spent on. It owns no socket or clock.
#pragma once

#include <set>

#include "inspect/disk_timer.h"
#include "inspect/recording.h"
#include "wire/block_receiver.h"
#include "wire/last_second.h"

namespace kestrel {

struct AirTally {
  Duration length{};
  std::uint64_t bytes_heard = 0;  ///< With IP and UDP headers, as are the other sizes.
  std::uint64_t busiest_second_bytes = 0;
  /// Of the blocks that were completed, as they were sent: the listener's losses do not skew the shares.
  std::map<std::string_view, std::uint64_t> bytes_by_use;
  std::uint64_t block_bytes = 0;
  std::uint64_t unreadable_blocks = 0;

  Lineage lineage = 0;
  std::set<Epoch> epochs;
  std::set<Version> versions;  ///< Of the present lineage, those with a report heard.
  std::optional<BeaconFrame> beacon;
  DiskTimer disks;
};

class AirSurvey {
 public:
  explicit AirSurvey(const AirSource& source) : receiver_(source.feed, source.root_key, 0) {}

  void add(ByteView datagram, Instant arrival);

  [[nodiscard]] const AirTally& tally() const { return tally_; }
  [[nodiscard]] const ReceiverCounters& counters() const { return receiver_.counters(); }

 private:
  void count_rate(std::size_t bytes, Instant arrival);
  void count_block(const Block& block, const AirPacket& last_packet);
  std::string_view count_frame(const Frame& frame, std::size_t bytes, Instant arrival);

  BlockReceiver receiver_;
  AirTally tally_;
  std::optional<Instant> start_;
  LastSecond last_second_;
  std::set<std::pair<Version, std::uint32_t>> recent_parts_;
};

}  // namespace kestrel
