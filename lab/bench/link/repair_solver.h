// Rebuilds from the air the reports that the link itself lost, as a terminal with no loss of its own would.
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

  void take_block(std::string_view payload, std::uint32_t epoch, recording::Time at);
  /// A row of the reports, or a sum.
  void take_packet(wire::BlockId id, std::string_view row, recording::Time at);

 private:
  void take_reports(recording::Time at, bool repaired);

  recording::EventWriter& log_;
  repair::ReportReceiver reports_;
};

}  // namespace kestrel::lab::link
