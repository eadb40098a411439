#include "lab/crowd/air_map.h"

#include "record/commit.h"
#include "wire/block_receiver.h"

namespace kestrel::lab::crowd {
namespace {

/// Files one frame in the map.
struct Filing {
  AirMap& map;
  std::uint32_t block;
  Duration at;
  bool warming;

  void operator()(const ReportFrame& report) const {
    map.blocks[block].news.emplace_back(ReportFrame{report.version, report.part, report.parts});
    const Version newest = map.newest_aired.empty() ? 0 : map.newest_aired.rbegin()->second;
    if (report.part + 1 == report.parts && report.version > newest) map.newest_aired[at] = report.version;
    if (report.parts > 1) return;
    Reader in(report.bytes);
    map.first_packets_time = std::max(map.first_packets_time, read_commit(in).time - at);
  }
  void operator()(const BeaconFrame& beacon) const {
    map.blocks[block].news.emplace_back(beacon);
    if (warming) map.beacon = beacon;
  }
  void operator()(const PageFrame& page) const {
    map.chances[{page.page, page.group}].push_back({block, page.version});
    if (warming && page.group == kKeyGroup) map.pages_by_lower_key[page.range.lower] = page.page;
  }
  void operator()(const WindowFrame& window) const {
    for (PageNumber page = window.first_page; const std::uint8_t span : window.spans) {
      if (!warming)
        map.chances[{page++, window.group}].push_back({block, window.version, window.span_starts[span]});
    }
  }
  void operator()(const auto& /*other*/) const {}
};

}  // namespace

RecordedAir load_air(const std::filesystem::path& file, Duration longest) {
  RecordingReader recording(file);
  RecordedAir air{recording.source()};
  std::optional<Instant> start;
  recording.play([&](ByteView datagram, Instant arrival) {
    if (!start) start = arrival;
    if (arrival - *start <= longest)
      air.packets.emplace_back(arrival - *start, Bytes(datagram.begin(), datagram.end()));
  });
  return air;
}

AirMap map_air(const RecordedAir& air, Duration warm_up) {
  AirMap map;
  BlockReceiver receiver(air.source.feed, air.source.root_key, 0);
  std::map<BlockId, std::uint32_t> places;
  std::optional<Lineage> lineage;
  for (const auto& [at, datagram] : air.packets) {
    auto parsed = read_packet(datagram);
    auto* packet = std::get_if<AirPacket>(&parsed);
    if (packet == nullptr || packet->feed_tag != feed_tag(air.source.feed)) continue;
    packet->shard = {};
    const auto [place, is_new] = places.try_emplace(packet->block, map.blocks.size());
    if (is_new) map.blocks.push_back({*packet});
    map.packets.push_back({at, place->second, packet->index});
    const auto block = receiver.receive(datagram, Instant(at));
    if (!block) continue;
    if (lineage.value_or(block->label.lineage) != block->label.lineage)
      throw InputError("the recording has two lineages");
    lineage = block->label.lineage;
    for (Reader payload(block->payload); !payload.done();) {
      if (const auto frame = read_frame(payload))
        std::visit(Filing{map, place->second, at, at < warm_up}, *frame);
    }
  }
  if (!map.pages_by_lower_key.contains("") || map.beacon.cycle == Duration{} || map.beacon.cycle > warm_up) {
    throw InputError("the recording must hold a whole cycle before its warm-up ends");
  }
  return map;
}

}  // namespace kestrel::lab::crowd
