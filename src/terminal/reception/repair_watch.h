// Judges whether repair keeps up with what a terminal loses of one section's reports.
#pragma once

#include <bitset>
#include <deque>

#include "format/repair/report_stream.h"

namespace kestrel::core {

class RepairWatch {
 public:
  /// `latest_sent` is the newest version that is known to have aired.
  void observe(const repair::ReportStream& stream, Version latest_sent, std::uint64_t blocks_lost,
               Instant now);

  /// Whether reports have been lost faster than they were repaired for some seconds, or as fast for longer.
  [[nodiscard]] bool is_losing() const { return losing_.count() + 1 >= losing_.size() || is_stuck(); }
  /// The time between the gaps that are given up, while those keep coming.
  [[nodiscard]] std::optional<Duration> time_between_skips(Instant now) const;
  /// Whether a gap has been given up within this long.
  [[nodiscard]] bool has_skipped(Duration within, Instant now) const {
    return !skips_.empty() && now - last_skip_ <= within;
  }

 private:
  void note_skip(Instant at);
  [[nodiscard]] bool is_stuck() const;

  std::bitset<5> losing_;  ///< For each of the last seconds that brought news, or lost blocks.
  Instant judged_;
  Version judged_version_ = 0;
  std::uint64_t judged_blocks_lost_ = 0;
  std::size_t lacked_ = 0;         ///< The packets of repair that it lacked then.
  std::deque<std::size_t> lacks_;  ///< The same for the last seconds in a row in which it was behind.
  Instant last_skip_;
  std::deque<Instant> skips_;  ///< The last few. Those close together count once.
};

}  // namespace kestrel::core
