#include "lab/bench/link/repair_solver.h"

#include "base/record/limits.h"

namespace kestrel::lab::link {

void RepairSolver::take_block(std::string_view payload, std::uint32_t epoch, recording::Time at) {
  const wire::Block block{.label = {.epoch = epoch}, .arrival = Instant(at.time_since_epoch())};
  for (Reader in(as_bytes(payload)); !in.done();) {
    const std::optional<wire::Frame> frame = wire::read_frame(in);
    if (!frame) continue;
    reports_.take(*frame, block);
    take_reports(at, std::holds_alternative<wire::RepairFrame>(*frame));
  }
}

void RepairSolver::take_packet(wire::BlockId id, std::string_view row, recording::Time at) {
  if (reports_.take({id, as_bytes(row)}, Instant(at.time_since_epoch()))) take_reports(at, true);
}

void RepairSolver::take_reports(recording::Time at, bool repaired) {
  const Instant now(at.time_since_epoch());
  for (const Section section : kSections) {
    repair::ReportStream& stream = reports_.stream(section);
    stream.give_up({.for_repair = kLongestRepairWindow}, now);
    while (const std::optional<repair::StreamRecord> record = stream.next()) {
      if (repaired) log_.write(recording::ReportRepaired{record->version, section, record->size, at});
      stream.advance(*record, now);
    }
    stream.discard_before(std::min(stream.cursor(), stream.window_start()));
  }
}

}  // namespace kestrel::lab::link
