#include "lab/crowd/air_map.h"

#include <algorithm>

namespace kestrel::lab::crowd {
namespace {

/// Files one frame in the map.
struct Filing {
  AirMap& map;
  wire::SchemaCollector& schemas;
  Duration at;
  bool warming;
  AirMap::Chance where;

  void add(PageNumber page, GroupIndex group, Version version, Version unchanged_since) const {
    if (group >= map.chances.size()) map.chances.resize(group + 1U);
    if (page >= map.chances[group].size()) map.chances[group].resize(page + 1U);
    map.chances[group][page].push_back(
        {at, version, unchanged_since, where.stream, where.first_row, where.last_row});
  }

  void operator()(const wire::ReportFrame& report) const {
    const Version newest = map.newest_aired.empty() ? 0 : map.newest_aired.back().second;
    if (report.section == kSections.back() && report.ends_report() && report.version > newest)
      map.newest_aired.emplace_back(at, report.version);
  }
  void operator()(const wire::BeaconFrame& beacon) const {
    map.first_packets_time = std::max(map.first_packets_time, beacon.latest - at);
    map.disks[at] = beacon.disks;
    if (!warming) return;
    map.beacon = beacon;
    if (std::optional<Schema> schema = schemas.take(beacon.schema)) map.schema = std::move(*schema);
  }
  void operator()(const wire::PageFrame& page) const {
    // The last slice stands for a page that airs in several.
    if (page.end_slot == kSlotsPerPage) add(page.page, page.group, page.version, AirMap::Chance::kWholePage);
    if (page.group != kKeyGroup) return;
    auto& pages = map.pages_by_lower_key;
    if (warming || pages.contains(page.range.lower)) pages[page.range.lower] = page.page;
    pages.erase(pages.upper_bound(page.range.lower),
                page.range.upper ? pages.lower_bound(*page.range.upper) : pages.end());
  }
  void operator()(const wire::WindowFrame& window) const {
    for (PageNumber page = window.first_page; const std::uint8_t span : window.spans)
      add(page++, window.group, window.version, window.span_starts.at(span));
  }
  void operator()(const auto& /*other*/) const {}
};

class Mapper {
 public:
  Mapper(const inspect::AirSource& source, Duration warm_up)
      : feed_(source.feed), warm_up_(warm_up), receiver_(source.feed, source.root_key) {}

  void add(Duration at, ByteView datagram) {
    auto parsed = wire::read_packet(datagram);
    auto* packet = std::get_if<wire::AirPacket>(&parsed);
    if (packet == nullptr || packet->channel != 0) return;
    if (packet->id.flow == wire::Flow::kBulk) {
      if (!file_row(packet->id)) return;
    } else if (wire::is_report_packet(datagram)) {
      file_report_packet(*packet);
    } else {
      file_manifest_or_sum(*packet);
    }
    map_.arrivals.push_back(at);
    map_.digests.push_back(workload::digest_text(as_text(datagram)));
    receiver_.receive(datagram, Instant(at), [&](const wire::Block& block) { file(block, at); });
  }

  AirMap finish() {
    const Duration cycle = map_.beacon.cycle;
    if (!map_.pages_by_lower_key.contains("") || map_.schema.fields.empty() || cycle > warm_up_)
      throw InputError("the recording must hold a whole cycle before its warm-up ends");
    return std::move(map_);
  }

 private:
  /// What a manifest has said of a packet.
  struct Announced {
    std::uint32_t stream = 0;
    std::uint64_t row = 0;
    wire::ManifestFrame::Packet packet;
    wire::BulkWindow window;
    std::uint32_t manifest = 0;
  };

  void file_manifest_or_sum(const wire::AirPacket& packet) {
    const auto place = static_cast<std::uint32_t>(map_.packets.size());
    map_.packets.push_back({.is_bulk = true});
    if (packet.id.flow == wire::Flow::kManifests) {
      map_.manifests.add(place);
      manifest_places_[packet.id] = place;
      return;
    }
    Reader in(packet.body);
    const wire::PacketId id{wire::Flow::kManifests, packet.id.sender, in.fixed<std::uint32_t>()};
    const auto first = manifest_places_.lower_bound(id);
    const auto end = manifest_places_.lower_bound({id.flow, id.sender, id.number + in.fixed<std::uint8_t>()});
    if (first != end) map_.manifests.add_sum(place, first->second, std::prev(end)->second);
  }

  void file_report_packet(const wire::AirPacket& packet) {
    AirMap::Block block{packet.id};
    if (packet.id.flow == wire::Flow::kSeals) {
      const wire::Seal seal = wire::read_seal(feed_, packet).value_or(wire::Seal());
      block.id.number -= seal.part;
      block.seals = seal.parts;
    } else if (packet.id.flow == wire::Flow::kSealSums) {
      Reader in(packet.body);
      block = {{wire::Flow::kSeals, packet.id.sender, in.fixed<std::uint32_t>()}, in.fixed<std::uint8_t>()};
    } else {
      block.contents.assign(packet.body.begin(), packet.body.end());
    }
    const auto [place, is_new] = map_.places.try_emplace(block.id, map_.blocks.size());
    if (is_new) map_.blocks.push_back(std::move(block));
    map_.blocks[place->second].packets.push_back(map_.packets.size());
    map_.packets.push_back({place->second});
  }

  /// Leaves out a packet that comes before its manifest, as only those at the recording's start do.
  bool file_row(wire::PacketId id) {
    const auto node = announced_.extract(id);
    if (node.empty()) return false;
    const auto& [stream, row, packet, window, manifest] = node.mapped();
    const auto place = static_cast<std::uint32_t>(map_.packets.size());
    map_.packets.push_back({.is_bulk = true, .manifest = manifest});
    if (packet.sum > 0) {
      map_.streams[stream].sums.push_back({place, repair::Sum(window, row, packet.sum), window.sums});
    } else {
      map_.streams[stream].rows.emplace_back(row, place);
      last_row_ = {.stream = stream, .last_row = row};
    }
    return true;
  }

  void announce(wire::ManifestFrame manifest, const wire::BlockLabel& label) {
    const auto [first_stream, is_new] =
        streams_.try_emplace({label.epoch, manifest.serial}, map_.streams.size());
    if (is_new) map_.streams.resize(map_.streams.size() + wire::kBulkStreamCount);
    frames_end_.resize(map_.streams.size());
    row_bytes_ = manifest.row_bytes;
    wire::ByBulkStream<std::uint64_t> rows{};
    for (const wire::ManifestFrame::Packet& packet : manifest.packets) {
      const wire::PacketId id{wire::Flow::kBulk, label.sender(), manifest.first_number++};
      const wire::BulkWindow* window = manifest.window_of(packet.stream);
      if (window == nullptr || packet.stream >= wire::kBulkStreamCount) continue;
      announced_[id] = {first_stream->second + packet.stream, window->next_row + rows[packet.stream], packet,
                        *window, static_cast<std::uint32_t>(map_.packets.size() - 1)};
      if (packet.sum == 0) ++rows[packet.stream];
    }
  }

  /// A frame comes with its last row, and begins in the one where the frame before it ended.
  AirMap::Chance locate(std::size_t frame_bytes) {
    AirMap::Chance where = last_row_;
    const std::uint64_t most_rows = std::min(frame_bytes / row_bytes_ + 1, where.last_row);
    where.first_row =
        std::max(std::exchange(frames_end_[where.stream], where.last_row), where.last_row - most_rows);
    return where;
  }

  void file(const wire::Block& block, Duration at) {
    if (map_.lineage != 0 && map_.lineage != block.label.lineage)
      throw InputError("the recording has two lineages");
    map_.lineage = block.label.lineage;
    const bool has_reports = block.label.traffic == wire::Traffic::kReport;
    AirMap::Block unfiled;
    AirMap::Block& filed = has_reports ? map_.blocks[map_.packets.back().block] : unfiled;
    if (filed.whole_at != Duration{}) return;
    filed.whole_at = at;
    filed.label = block.label;
    if (has_reports) filed.contents.assign(block.payload.begin(), block.payload.end());
    const Filing filing{map_, schemas_, at, at < warm_up_,
                        block.from_rows ? locate(block.payload.size()) : AirMap::Chance{}};
    for (Reader payload(has_reports ? filed.contents : block.payload); !payload.done();) {
      const auto frame = wire::read_frame(payload);
      if (!frame) continue;
      std::visit(filing, *frame);
      if (const auto* manifest = std::get_if<wire::ManifestFrame>(&*frame)) announce(*manifest, block.label);
      if (has_reports) filed.frames.push_back(*frame);
    }
  }

  FeedId feed_;
  Duration warm_up_;
  repair::AirReceiver receiver_;
  std::map<wire::PacketId, Announced> announced_;
  std::map<wire::PacketId, std::uint32_t> manifest_places_;
  std::map<std::pair<Epoch, std::uint32_t>, std::uint32_t>
      streams_;  ///< The first of each sender's, by its serial.
  std::size_t row_bytes_ = 1;
  AirMap::Chance last_row_;
  std::vector<std::uint64_t> frames_end_;  ///< By stream, the row in which the last frame ended.
  wire::SchemaCollector schemas_;
  AirMap map_;
};

void play_from_zero(inspect::RecordingReader& recording,
                    const std::function<void(Duration, ByteView)>& handler) {
  std::optional<Instant> start;
  recording.play([&](ByteView datagram, Instant arrival) {
    if (!start) start = arrival;
    handler(arrival - *start, datagram);
  });
}

}  // namespace

std::span<const AirMap::Chance> AirMap::chances_of(PageNumber page, GroupIndex group) const {
  if (group >= chances.size() || page >= chances[group].size()) return {};
  return chances[group][page];
}

const std::vector<wire::DiskPlan>& AirMap::disks_at(Duration at) const {
  const auto later = disks.upper_bound(at);
  return (later == disks.begin() ? later : std::prev(later))->second;
}

std::uint32_t AirMap::first_packet_at(Duration at) const {
  return std::ranges::lower_bound(arrivals, at) - arrivals.begin();
}

RecordedAir load_air(const std::filesystem::path& file, Duration longest) {
  inspect::RecordingReader recording(file);
  RecordedAir air{recording.source()};
  play_from_zero(recording, [&](Duration at, ByteView datagram) {
    if (at <= longest) air.packets.emplace_back(at, Bytes(datagram.begin(), datagram.end()));
  });
  return air;
}

AirMap map_air(const RecordedAir& air, Duration warm_up) {
  Mapper mapper(air.source, warm_up);
  for (const auto& [at, datagram] : air.packets) mapper.add(at, datagram);
  return mapper.finish();
}

AirMap map_air(const std::filesystem::path& file, Duration warm_up) {
  inspect::RecordingReader recording(file);
  Mapper mapper(recording.source(), warm_up);
  play_from_zero(recording, [&](Duration at, ByteView datagram) { mapper.add(at, datagram); });
  return mapper.finish();
}

}  // namespace kestrel::lab::crowd
