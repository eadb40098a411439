// Rebuilds from the air the reports that the link itself lost, as a terminal with no loss of its own would.
// It also reads from every report which pages open and close.
#pragma once

#include "format/repair/report_receiver.h"
#include "lab/bench/recording/event_log.h"

namespace kestrel::lab::link {

/// This is the one part of the tap that runs the product's code. It takes nobody's word: a report counts only
/// once its bytes have been solved for, and match their checksum.
class RepairSolver {
 public:
  /// `log` must outlive it.
  explicit RepairSolver(recording::EventWriter& log) : log_(log) {}

  void take_block(std::string_view payload, std::uint8_t sender, const recording::BlockAired& aired);
  /// A row of the reports, or a sum.
  void take_packet(wire::PacketId id, std::string_view row, recording::Time at);

 private:
  void take_reports(repair::ReportReceiver& reports, recording::Time at, bool repaired);
  void note_pages(ByteView first_section, recording::Time at);

  recording::EventWriter& log_;
  std::uint64_t lineage_ = 0;
  std::uint32_t epoch_ = 0;
  /// The second starts afresh with each epoch, so it takes a replay of what the first has given up. The third
  /// waits at a hole as the monitors do, and so adds up the rows and sums of every try.
  std::array<repair::ReportReceiver, 3> reports_;
};

}  // namespace kestrel::lab::link
