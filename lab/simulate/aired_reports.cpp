#include "lab/simulate/aired_reports.h"

#include "base/record/limits.h"

namespace kestrel::lab::simulate {

void AiredReports::hear(const wire::Block& block, Time now) {
  if (block.label.lineage < lineage_ || block.label.traffic != wire::Traffic::kReport) return;
  for (Terminal& terminal : terminals_) {
    for (Reader payload(block.payload); !payload.done();) {
      if (const auto frame = wire::read_frame(payload)) terminal.receiver.take(*frame, block);
    }
    read_streams(terminal, now);
  }
}

void AiredReports::hear(ByteView datagram, Time now) {
  const auto packet = std::get<wire::AirPacket>(wire::read_packet(datagram));
  if (packet.id.flow < wire::Flow::kReportRows || packet.id.flow > wire::Flow::kLongSums) return;
  for (Terminal& terminal : terminals_) {
    if (terminal.receiver.take(wire::RowPacket{packet.id, packet.body}, Instant(now)))
      read_streams(terminal, now);
  }
}

void AiredReports::read_streams(Terminal& terminal, Time now) {
  const repair::Patience patience{kLongestRepairWindow, &terminal == &terminals_[kPatient]};
  for (const Section section : kSections) {
    repair::ReportStream& stream = terminal.receiver.stream(section);
    do {
      for (auto record = stream.next(); record; record = stream.next()) {
        const bool has_other = terminal.sections[1 - section].erase(record->version) > 0;
        (has_other ? whole_ : terminal.sections[section]).insert(record->version);
        stream.advance(*record, Instant(now));
      }
    } while (stream.give_up(patience, Instant(now)));
    stream.discard_before(std::min(stream.cursor(), stream.window_start()) - std::int64_t{kReplayableBytes});
  }
}

bool AiredReports::has_repaired(Version version) const { return whole_.contains(version); }

}  // namespace kestrel::lab::simulate
