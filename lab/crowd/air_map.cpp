#include "lab/crowd/air_map.h"

#include <algorithm>

namespace kestrel::lab::crowd {
namespace {

/// Files one frame in the map.
struct Filing {
  AirMap& map;
  wire::SchemaCollector& schemas;
  std::uint32_t block;
  Duration at;
  bool warming;
  std::uint8_t first_shard;
  std::uint8_t last_shard;

  void add(PageNumber page, GroupIndex group, Version version, Version unchanged_since) const {
    if (group >= map.chances.size()) map.chances.resize(group + 1U);
    if (page >= map.chances[group].size()) map.chances[group].resize(page + 1U);
    map.chances[group][page].push_back({block, version, unchanged_since, first_shard, last_shard});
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
      : feed_(source.feed), warm_up_(warm_up), receiver_(source.feed, source.root_key, 0) {}

  void add(Duration at, ByteView datagram) {
    auto parsed = wire::read_packet(datagram);
    auto* packet = std::get_if<wire::AirPacket>(&parsed);
    if (packet == nullptr || packet->feed_tag != wire::feed_tag(feed_)) return;
    const ByteView shard = std::exchange(packet->shard, {});
    const auto [place, is_new] = map_.places.try_emplace(packet->block, map_.blocks.size());
    if (is_new) map_.blocks.push_back({*packet});
    map_.blocks[place->second].packets.push_back(map_.packets.size());
    map_.packets.push_back({place->second, packet->index});
    map_.arrivals.push_back(at);
    map_.digests.push_back(workload::digest_text(as_text(datagram)));
    const wire::Received received = receiver_.receive(datagram, Instant(at));
    if (const auto* block = std::get_if<wire::Block>(&received))
      file(*block, place->second, shard.size(), at);
    if (is_new && std::holds_alternative<wire::RepairPacket>(received))
      map_.blocks.back().contents.assign(shard.begin(), shard.end());
  }

  AirMap finish() {
    const Duration cycle = map_.beacon.cycle;
    if (!map_.pages_by_lower_key.contains("") || map_.schema.fields.empty() || cycle > warm_up_)
      throw InputError("the recording must hold a whole cycle before its warm-up ends");
    return std::move(map_);
  }

 private:
  void file(const wire::Block& block, std::uint32_t place, std::size_t shard_bytes, Duration at) {
    if (map_.lineage != 0 && map_.lineage != block.label.lineage)
      throw InputError("the recording has two lineages");
    map_.lineage = block.label.lineage;
    AirMap::Block& filed = map_.blocks[place];
    if (filed.whole_at != Duration{}) return;
    filed.whole_at = at;
    const bool has_reports = block.label.channel == wire::Channel::kReport;
    if (has_reports) filed.contents.assign(block.payload.begin(), block.payload.end());
    const wire::BlockShape shape = filed.header.shape;
    const std::size_t end = wire::seal_bytes(block.label.with_certificate) +
                            (shape.data - shape.head) * wire::kManifestEntryBytes + block.payload.size();
    const auto shard_at = [&](std::size_t left) {
      return static_cast<std::uint8_t>((end - left) / shard_bytes);
    };
    for (Reader payload(has_reports ? filed.contents : block.payload); !payload.done();) {
      const std::uint8_t first_shard = shard_at(payload.remaining());
      const auto frame = wire::read_frame(payload);
      if (!frame) continue;
      std::visit(
          Filing{map_, schemas_, place, at, at < warm_up_, first_shard, shard_at(payload.remaining() + 1)},
          *frame);
      if (has_reports) filed.frames.push_back(*frame);
    }
  }

  FeedId feed_;
  Duration warm_up_;
  wire::BlockReceiver receiver_;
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
