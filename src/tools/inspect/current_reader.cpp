#include "tools/inspect/current_reader.h"

#include "format/wire/frames.h"

namespace kestrel::inspect {
namespace {

AirUse use_of(const wire::ReportFrame& frame) {
  return {.name = "reports", .fact = ReportAired{frame.version, frame.offset + frame.at, frame.section}};
}
AirUse use_of(const wire::RepairFrame& frame) {
  const std::size_t packet = wire::kIpAndUdpHeaderBytes + wire::kPacketHeaderBytes + frame.stream.row_bytes;
  return {.name = "repair", .bytes_beside = frame.packets.size() * packet};
}
AirUse use_of(const wire::PageFrame& frame) {
  return {.name = "pages", .fact = PageAired{frame.version, frame.page, {frame.group}}};
}
AirUse use_of(const wire::ModelFrame& /*frame*/) { return {"models"}; }
AirUse use_of(const wire::WindowFrame& /*frame*/) { return {"windows"}; }
AirUse use_of(const wire::HistoryFrame& /*frame*/) { return {"history"}; }

/// Rows with their keys belong to the hot disk. Rows without stand in for their page.
AirUse use_of(const wire::RowsFrame& frame) {
  if (frame.ids.empty() || frame.parts.empty()) return {"rows"};
  if (frame.parts.front().group == kKeyGroup)
    return {.name = "rows", .fact = HotRecordsAired{frame.version, frame.ids}};
  PageAired page{frame.version, page_of(frame.ids.front())};
  for (const wire::RowsFrame::Part& part : frame.parts) page.groups.push_back(part.group);
  return {.name = "rows", .fact = std::move(page)};
}

AirUse use_of(const wire::BeaconFrame& frame) {
  BeaconAired beacon{frame.schema.version, frame.cycle, frame.report_interval, frame.page_count,
                     frame.record_count};
  for (const wire::DiskPlan& disk : frame.disks) {
    if (disk.kind == wire::DiskPlan::Kind::kHotRecords)
      beacon.disks.push_back({.hot = true, .period = disk.period});
    for (GroupSet groups = disk.groups; groups != 0;)
      beacon.disks.push_back({false, take_lowest(groups), 0, frame.page_count, disk.period});
  }
  beacon.cache = CachePlan{frame.cache_bytes};
  beacon.history_versions = frame.version - std::min(frame.version, frame.history_after);
  return {.name = "beacons", .fact = std::move(beacon)};
}

BlockAired describe_framing(const wire::Block& block, const wire::AirPacket& packet) {
  const wire::BlockShape shape = packet.shape;
  const std::size_t packets = shape.packets();
  const std::size_t headers = packets * (wire::kIpAndUdpHeaderBytes + wire::kPacketHeaderBytes);
  const std::size_t shard = packet.shard.size();
  const std::size_t seal = wire::seal_bytes(block.label.with_certificate) +
                           std::size_t{shape.data} * wire::kManifestEntryBytes -
                           std::size_t{shape.head} * wire::kManifestEntryBytes;
  const bool reports = block.label.channel == wire::Channel::kReport;
  return {block.label.lineage,
          block.label.epoch,
          headers + packets * shard,
          {{"headers", headers},
           {reports ? "report_parity" : "bulk_parity", (packets - shape.data) * shard},
           {"signatures", seal},
           {"padding", shape.data * shard - seal - block.payload.size()}}};
}

AirUse read_use(Reader& payload) {
  const std::size_t before = payload.remaining();
  const std::optional<wire::Frame> frame = wire::read_frame(payload);
  AirUse use =
      frame ? std::visit([](const auto& known) { return use_of(known); }, *frame) : AirUse{"unknown_frames"};
  use.bytes = before - payload.remaining();
  return use;
}

}  // namespace

std::optional<BlockAired> CurrentReader::receive(ByteView datagram, Instant arrival) {
  const wire::Received received = receiver_.receive(datagram, arrival);
  const auto* block = std::get_if<wire::Block>(&received);
  if (block == nullptr) return std::nullopt;
  BlockAired aired = describe_framing(*block, std::get<wire::AirPacket>(wire::read_packet(datagram)));
  try {
    for (Reader payload(block->payload); !payload.done();) aired.uses.push_back(read_use(payload));
  } catch (const FormatError&) {
    aired.readable = false;
  }
  for (const AirUse& use : aired.uses) aired.bytes += use.bytes_beside;
  receiver_.expire(arrival);
  return aired;
}

Reception CurrentReader::reception() const {
  const wire::ReceiverCounters& counters = receiver_.counters();
  return {.packets = counters.datagrams,
          .damaged = counters.damaged,
          .other_feed = counters.other_feed,
          .unknown_format = counters.unknown_format,
          .blocks = counters.blocks,
          .blocks_repaired = counters.blocks_repaired,
          .blocks_lost = counters.blocks_lost,
          .bad_signatures = counters.bad_signature - counters.before_key};
}

}  // namespace kestrel::inspect
