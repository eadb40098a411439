// Tallies what the air is spent on. It owns no socket or clock.
#pragma once

#include <set>

#include "format/wire/block_receiver.h"
#include "format/wire/last_second.h"
#include "tools/inspect/disk_timer.h"
#include "tools/inspect/recording.h"

namespace kestrel::inspect {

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
  std::optional<wire::BeaconFrame> beacon;
  DiskTimer disks;
};

class AirSurvey {
 public:
  explicit AirSurvey(const AirSource& source) : receiver_(source.feed, source.root_key, 0) {}

  void add(ByteView datagram, Instant arrival);

  [[nodiscard]] const AirTally& tally() const { return tally_; }
  [[nodiscard]] const wire::ReceiverCounters& counters() const { return receiver_.counters(); }

 private:
  void count_rate(std::size_t bytes, Instant arrival);
  void count_block(const wire::Block& block, const wire::AirPacket& last_packet);
  std::string_view count_frame(const wire::Frame& frame, std::size_t bytes, Instant arrival);

  wire::BlockReceiver receiver_;
  AirTally tally_;
  std::optional<Instant> start_;
  wire::LastSecond last_second_;
  std::set<std::pair<Version, std::uint32_t>> recent_parts_;
};

}  // namespace kestrel::inspect
