#include "tools/inspect/current_reader.h"

#include "format/files/flow.h"
#include "format/wire/frames.h"

namespace kestrel::inspect {
namespace {

AirUse use_of(const wire::ReportFrame& frame) {
  AirUse use{.name = "reports", .fact = ReportAired{frame.version, frame.offset + frame.at, frame.section}};
  use.bytes_beside =
      frame.rows.bytes + frame.row_count() * (wire::kIpAndUdpHeaderBytes + wire::kPacketHeaderBytes);
  return use;
}
AirUse use_of(const wire::RepairFrame& frame) {
  const std::size_t packet = wire::kIpAndUdpHeaderBytes + wire::kPacketHeaderBytes + frame.stream.row_bytes;
  return {.name = "repair", .bytes_beside = frame.long_sums.packets.size() * packet};
}
AirUse use_of(const wire::ManifestFrame& /*frame*/) { return {"signatures"}; }
AirUse use_of(const wire::PageFrame& frame) {
  return {.name = "pages", .fact = PageAired{frame.version, frame.page, {frame.group}}};
}
AirUse use_of(const wire::SymbolFrame& /*frame*/) { return {"live_code"}; }
AirUse use_of(const wire::TableFrame& /*frame*/) { return {"live_code"}; }
AirUse use_of(const wire::ModelFrame& /*frame*/) { return {"models"}; }
AirUse use_of(const wire::WordsFrame& /*frame*/) { return {"models"}; }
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

constexpr std::size_t kHeaderBytes = wire::kIpAndUdpHeaderBytes + wire::kPacketHeaderBytes;

/// What the packets that a manifest describes take besides their frames.
void add_framing(const wire::ManifestFrame& manifest, std::vector<AirUse>& uses) {
  std::size_t rows = 0;
  std::size_t sums = 0;
  for (const wire::ManifestFrame::Packet& packet : manifest.packets) {
    if (manifest.window_of(packet.stream) != nullptr) ++(packet.sum > 0 ? sums : rows);
  }
  uses.push_back({"headers", manifest.packets.size() * kHeaderBytes + rows * sizeof(wire::FirstFrame)});
  uses.push_back({"bulk_parity", sums * manifest.row_bytes});
}

/// The use of a packet that no frame accounts for, if it is one.
std::optional<std::string_view> use_by_flow(wire::Flow flow) {
  using enum wire::Flow;
  if (flow == kSeals || flow == kManifests) return "signatures";
  if (flow == kSealSums || flow == kShortSums) return "report_parity";
  if (flow == files::kFileFlow) return "files";
  return flow == kManifestSums ? std::optional("bulk_parity") : std::nullopt;
}

}  // namespace

AirUse CurrentReader::read_use(Reader& payload) {
  const std::size_t before = payload.remaining();
  const std::optional<wire::Frame> frame = wire::read_frame(payload);
  AirUse use =
      frame ? std::visit([](const auto& known) { return use_of(known); }, *frame) : AirUse{"unknown_frames"};
  use.bytes = before - payload.remaining();
  if (const auto* beacon = frame ? std::get_if<wire::BeaconFrame>(&*frame) : nullptr) {
    try {
      if (std::optional<Schema> schema = schema_parts_.take(beacon->schema))
        channel_names_ = std::move(schema->channels.names);
    } catch (const FormatError&) {
      channel_names_.clear();  // The air can be measured without its schema.
    }
  }
  return use;
}

std::optional<BlockAired> CurrentReader::receive(ByteView datagram, Instant arrival) {
  const std::optional<ByteView> plain = keyring_.open(datagram);
  if (wire::is_seal_of_keys(datagram)) {
    unaccounted_["seats"] += static_cast<std::int64_t>(wire::air_bytes(datagram));
  } else if (!plain) {
    ++enciphered_;
  } else if (plain->size() < datagram.size()) {
    unaccounted_["cipher"] += wire::kCipherBytes;
  }
  if (!plain) return std::nullopt;
  datagram = *plain;
  std::optional<BlockAired> aired;
  const std::optional<wire::AirPacket> packet = wire::peek_packet(datagram);
  if (const auto use = packet && packet->channel == 0 ? use_by_flow(packet->id.flow) : std::nullopt) {
    const bool is_copy =
        packet->id.flow == wire::Flow::kSeals && std::exchange(last_seal_, packet->id) == packet->id;
    unaccounted_[is_copy ? "report_parity" : *use] += static_cast<std::int64_t>(wire::air_bytes(datagram));
  }
  receiver_.receive(datagram, arrival, [&](const wire::Block& block) {
    if (!aired) aired = {block.label.lineage, block.label.epoch};
    if (!block.from_rows) unaccounted_["signatures"] -= std::ssize(block.payload);
    if (const auto manifest = wire::as_manifest(block.payload)) add_framing(*manifest, aired->uses);
    try {
      for (Reader payload(block.payload); !payload.done();) aired->uses.push_back(read_use(payload));
    } catch (const FormatError&) {
      aired->readable = false;
    }
  });
  if (!aired) return std::nullopt;
  for (auto& [use, bytes] : unaccounted_) {
    if (bytes > 0) aired->uses.push_back({use, static_cast<std::size_t>(std::exchange(bytes, 0))});
  }
  for (const AirUse& use : aired->uses) aired->bytes += use.bytes + use.bytes_beside;
  receiver_.expire(arrival);
  return aired;
}

Reception CurrentReader::reception() const {
  const wire::ReceiverCounters counters = receiver_.counters();
  return {.packets = counters.datagrams,
          .damaged = counters.damaged,
          .other_feed = counters.other_feed,
          .unknown_format = counters.unknown_format,
          .blocks = counters.blocks,
          .blocks_repaired = counters.blocks_repaired,
          .blocks_lost = counters.blocks_lost,
          .bad_signatures = counters.bad_signature,
          .enciphered = enciphered_};
}

}  // namespace kestrel::inspect
