// Airs one section's recent reports again, on looping disks, in place of the erasure code.
#pragma once

#include "server/broadcast/repair_source.h"
#include "server/broadcast/report_journal.h"

namespace kestrel::broadcast {

/// Each disk holds the reports of the last so many seconds. It must turn at least as fast as they come, so
/// there are as many disks as repair's air has room for copies of the reports.
class ReportLoops {
 public:
  /// The journal must outlive it.
  ReportLoops(const ReportJournal& journal, Section section, Instant now)
      : journal_(&journal), section_(section), credited_(now) {}

  /// Appends frames that are due, of the versions up to `sent`, until the payload has `capacity`.
  void write(const RepairPlan& plan, Version sent, Instant now, std::size_t capacity, Bytes& payload);

 private:
  struct Disk {
    Version next = 0;
    std::size_t at = 0;
    double credit = 0;  ///< In bytes.
  };

  void turn(Disk& disk, Instant oldest, Version sent, std::size_t capacity, Bytes& payload) const;

  const ReportJournal* journal_;
  Section section_;
  Instant credited_;
  std::vector<Disk> disks_;  ///< Longest first.
};

}  // namespace kestrel::broadcast
