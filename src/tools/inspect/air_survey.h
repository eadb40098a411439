// Tallies what the air is spent on.
#pragma once

#include <memory>
#include <set>

#include "format/wire/last_second.h"
#include "tools/inspect/disk_timer.h"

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
  std::optional<BeaconAired> beacon;
  DiskTimer disks;
};

class AirSurvey {
 public:
  explicit AirSurvey(std::unique_ptr<AirReader> reader) : reader_(std::move(reader)) {}

  void add(ByteView datagram, Instant arrival);

  [[nodiscard]] const AirTally& tally() const { return tally_; }
  [[nodiscard]] Reception reception() const { return reader_->reception(); }
  [[nodiscard]] std::vector<std::string> channel_names() const { return reader_->channel_names(); }

 private:
  void count_rate(std::size_t bytes, Instant arrival);
  void count_block(const BlockAired& block, Instant arrival);
  /// Gives the share that it belongs to.
  std::string_view count_use(const AirUse& use, Instant arrival);

  std::unique_ptr<AirReader> reader_;
  AirTally tally_;
  std::optional<Instant> start_;
  wire::LastSecond last_second_;
  std::set<ReportAired> recent_parts_;
};

/// A recording holds whatever was on the line, so its format is the one that has more of the feed's blocks.
/// Throws FormatError.
AirSurvey survey_recording(const std::filesystem::path& file, std::uint8_t channel = 0, ByteView seat = {});

}  // namespace kestrel::inspect
