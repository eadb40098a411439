#include "lab/simulate/aired_reports.h"

#include "base/record/limits.h"

namespace kestrel::lab::simulate {

void AiredReports::hear(const wire::Block& block, Time now) {
  if (block.label.lineage < lineage_ || block.label.traffic != wire::Traffic::kReport) return;
  for (Reader payload(block.payload); !payload.done();) {
    if (const auto frame = wire::read_frame(payload)) receiver_.take(*frame, block);
  }
  read_streams(now);
}

void AiredReports::hear(ByteView datagram, Time now) {
  const auto packet = std::get<wire::AirPacket>(wire::read_packet(datagram));
  if (packet.shape.data == 0 && wire::traffic_of(packet.block) != wire::Traffic::kBulk &&
      receiver_.take(wire::RowPacket{packet.block, packet.shard}, Instant(now)))
    read_streams(now);
}

void AiredReports::read_streams(Time now) {
  for (const Section section : kSections) {
    repair::ReportStream& stream = receiver_.stream(section);
    do {
      for (auto record = stream.next(); record; record = stream.next()) {
        whole_[section].insert(record->version);
        stream.advance(*record, Instant(now));
      }
    } while (stream.give_up({.for_repair = kLongestRepairWindow}, Instant(now)));
  }
}

bool AiredReports::has_repaired(Version version) const {
  return std::ranges::all_of(whole_,
                             [&](const std::set<Version>& versions) { return versions.contains(version); });
}

}  // namespace kestrel::lab::simulate
