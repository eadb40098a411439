#include "lab/bench/link/repair_solver.h"

#include "base/record/limits.h"
#include "format/report_codec/section_codec.h"

namespace kestrel::lab::link {

void RepairSolver::take_block(std::string_view payload, std::uint8_t sender,
                              const recording::BlockAired& aired) {
  if (aired.lineage < lineage_) return;
  if (std::exchange(lineage_, aired.lineage) != aired.lineage) reports_ = {};
  if (std::exchange(epoch_, aired.epoch) < aired.epoch) reports_[1] = {};
  // Any name will do that gives the sender's tag.
  const wire::Block block{.label = {.epoch = aired.epoch, .name = sender - aired.epoch},
                          .arrival = Instant(aired.at.time_since_epoch())};
  for (Reader in(as_bytes(payload)); !in.done();) {
    const std::optional<wire::Frame> frame = wire::read_frame(in);
    if (!frame) continue;
    for (repair::ReportReceiver& reports : reports_) {
      reports.take(*frame, block);
      take_reports(reports, aired.at, std::holds_alternative<wire::RepairFrame>(*frame));
    }
  }
}

void RepairSolver::take_packet(wire::PacketId id, std::string_view row, recording::Time at) {
  for (repair::ReportReceiver& reports : reports_) {
    if (reports.take({id, as_bytes(row)}, Instant(at.time_since_epoch()))) take_reports(reports, at, true);
  }
}

void RepairSolver::note_pages(ByteView first_section, recording::Time at) {
  const Schema unused;  // Ranges are coded alike in every schema.
  std::vector<RangeChange> changes;
  report_codec::SectionReader reader(kFirstSection, first_section);
  for (report_codec::Piece piece; reader.next(piece);)
    report_codec::CodedChanges(unused, piece.coded).read_range_changes(changes);
  for (const RangeChange& change : changes) {
    if (change.kind != RangeChange::Kind::kResized)
      log_.write(recording::PageOpenedOrClosed{change.page, change.kind == RangeChange::Kind::kOpened, at});
  }
}

void RepairSolver::take_reports(repair::ReportReceiver& reports, recording::Time at, bool repaired) {
  const Instant now(at.time_since_epoch());
  for (const Section section : kSections) {
    repair::ReportStream& stream = reports.stream(section);
    const bool is_first = &reports == &reports_.front();
    stream.give_up({.for_repair = kLongestRepairWindow, .replay_pending = &reports == &reports_.back()}, now);
    while (const std::optional<repair::StreamRecord> record = stream.next()) {
      const bool is_repeat = !is_first && record->version == reports_.front().stream(section).taken();
      if (repaired && !is_repeat)
        log_.write(recording::ReportRepaired{record->version, section, record->size, at});
      if (Bytes scratch; is_first && section == kFirstSection) note_pages(stream.body(*record, scratch), at);
      stream.advance(*record, now);
    }
    stream.discard_before(std::min(stream.cursor(), stream.window_start()));
  }
}

}  // namespace kestrel::lab::link
