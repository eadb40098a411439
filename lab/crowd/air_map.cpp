#include "lab/crowd/air_map.h"

#include <algorithm>

#include "base/record/commit.h"

namespace kestrel::lab::crowd {
namespace {

/// A page that a stalled sender has held up for this long finds the reports that followed it gone.
constexpr Duration kLatestUsablePage = std::chrono::milliseconds(2500);

/// Files one frame in the map.
struct Filing {
  AirMap& map;
  std::uint32_t block;
  Duration at;
  bool warming;

  void add(PageNumber page, GroupIndex group, const AirMap::Chance& chance) const {
    if (group >= map.chances.size()) map.chances.resize(group + 1U);
    if (page >= map.chances[group].size()) map.chances[group].resize(page + 1U);
    map.chances[group][page].push_back(chance);
  }

  void operator()(const wire::ReportFrame& report) const {
    map.blocks[block].news.emplace_back(wire::ReportFrame{report.version, report.part, report.parts});
    const Version newest = map.newest_aired.empty() ? 0 : map.newest_aired.back().second;
    if (report.part + 1 == report.parts && report.version > newest)
      map.newest_aired.emplace_back(at, report.version);
    if (report.parts > 1) return;
    Reader in(report.bytes);
    map.first_packets_time = std::max(map.first_packets_time, read_commit(in).time - at);
  }
  void operator()(const wire::BeaconFrame& beacon) const {
    map.blocks[block].news.emplace_back(std::make_unique<const wire::BeaconFrame>(beacon));
    map.disks[at] = beacon.disks;
    if (warming) map.beacon = beacon;
  }
  void operator()(const wire::PageFrame& page) const {
    const auto aired =
        std::ranges::lower_bound(map.newest_aired, page.version, {}, &std::pair<Duration, Version>::second);
    if (aired == map.newest_aired.end() || at - aired->first < kLatestUsablePage)
      add(page.page, page.group, {block, page.version});
    if (page.group != kKeyGroup) return;
    auto& pages = map.pages_by_lower_key;
    if (warming || pages.contains(page.range.lower)) pages[page.range.lower] = page.page;
    pages.erase(pages.upper_bound(page.range.lower),
                page.range.upper ? pages.lower_bound(*page.range.upper) : pages.end());
  }
  void operator()(const wire::WindowFrame& window) const {
    for (PageNumber page = window.first_page; const std::uint8_t span : window.spans)
      add(page++, window.group, {block, window.version, window.span_starts.at(span)});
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
    packet->shard = {};
    const auto [place, is_new] = places_.try_emplace(packet->block, map_.blocks.size());
    if (is_new) map_.blocks.push_back({*packet});
    map_.packets.push_back({place->second, packet->index});
    map_.arrivals.push_back(at);
    map_.digests.push_back(workload::digest_text(as_text(datagram)));
    if (const auto block = receiver_.receive(datagram, Instant(at))) file(*block, place->second, at);
  }

  AirMap finish() {
    const Duration cycle = map_.beacon.cycle;
    if (!map_.pages_by_lower_key.contains("") || cycle == Duration{} || cycle > warm_up_)
      throw InputError("the recording must hold a whole cycle before its warm-up ends");
    return std::move(map_);
  }

 private:
  void file(const wire::Block& block, std::uint32_t place, Duration at) {
    if (map_.lineage != 0 && map_.lineage != block.label.lineage)
      throw InputError("the recording has two lineages");
    map_.lineage = block.label.lineage;
    map_.blocks[place].whole_at = at;
    for (Reader payload(block.payload); !payload.done();) {
      if (const auto frame = wire::read_frame(payload))
        std::visit(Filing{map_, place, at, at < warm_up_}, *frame);
    }
  }

  FeedId feed_;
  Duration warm_up_;
  wire::BlockReceiver receiver_;
  std::map<wire::BlockId, std::uint32_t> places_;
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
