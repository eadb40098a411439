#include "lab/crowd/counting_listener.h"

#include "lab/crowd/counted_stream.h"
#include "terminal/reception/tuner.h"

namespace kestrel::lab::crowd {
namespace {

using namespace std::chrono_literals;

// As a terminal has them.
constexpr Duration kLateness = 500ms;
constexpr Duration kShortestSilence = 600ms;

constexpr std::uint32_t kNeverAired = UINT32_MAX;

class CountingListener {
 public:
  CountingListener(const CountedAir& air, const LostPackets& lost)
      : air_(air),
        lost_(air.map.packets.size()),
        beacon_(air.beacon),
        sections_{start(kFirstSection), start(kOtherSection)},
        latest_sent_(air.first_version),
        last_news_(air.from) {
    for (const std::uint32_t place : lost) lost_[place] = 1;
    hearing_.completed = air.whole_at;
  }

  Hearing play() && {
    for (const CountedAir::Block& block : air_.blocks) {
      const Duration at = hearing_.completed[block.number] = gather(block.number);
      const std::vector<wire::Frame>& frames = air_.map.blocks[block.number].frames;
      if (at == kNever || frames.empty()) continue;
      note_silence(at);
      for (const wire::Frame& frame : frames) take(frame, at);
      apply_reports(at);
      for (const wire::Frame& frame : frames) {
        if (const auto* repair = std::get_if<wire::RepairFrame>(&frame))
          take_repair(*repair, block.repair, at);
      }
    }
    note_silence(air_.map.arrivals.back());
    return std::move(hearing_);
  }

 private:
  struct Reports {
    CountedStream stream;
    Version taken = 0;
    Version passed = 0;  ///< The cursor is at the end of this one.
    Duration advanced{};
    std::deque<std::pair<Version, Duration>> heard;  ///< Those past a hole.
  };

  [[nodiscard]] Reports start(Section section) const {
    return {{air_.row_bytes, air_.ends[section].front()}, air_.first_version, air_.first_version, air_.from};
  }
  [[nodiscard]] wire::StreamOffset end_of(Section section, Version version) const {
    return version - air_.first_version < air_.ends[section].size()
               ? air_.ends[section][version - air_.first_version]
               : UINT64_MAX;
  }

  /// When the block completes, if it does.
  [[nodiscard]] Duration gather(std::uint32_t number) const {
    const AirMap::Block& block = air_.map.blocks[number];
    std::size_t shards = 0;
    for (const std::uint32_t place : block.packets) {
      if (lost_[place] == 0 && ++shards == block.header.shape.data) return air_.map.arrivals[place];
    }
    return kNever;
  }

  void note_silence(Duration now) {
    const Duration deadline = last_news_ + std::max(kShortestSilence, 6 * beacon_->report_interval);
    if (now > deadline) hearing_.observe(core::Gap::kBoth, deadline);
  }

  void take(const wire::Frame& frame, Duration at) {
    const Version before = latest_sent_;
    if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) {
      beacon_ = beacon;
      latest_sent_ = std::max(latest_sent_, beacon->version);
    } else if (const auto* report = std::get_if<wire::ReportFrame>(&frame)) {
      Reports& reports = sections_[report->section];
      reports.stream.take_bytes(report->offset + report->at,
                                report->offset + report->at + report->bytes.size());
      if (report->version > reports.passed + 1) reports.heard.emplace_back(report->version, at);
      if (report->version > latest_sent_) last_news_ = at;
      const bool ends_version = report->section == kSections.back() && report->ends_report();
      latest_sent_ = std::max(latest_sent_, report->version - (ends_version ? 0 : 1));
    }
    if (latest_sent_ > before) last_news_ = at;
  }

  void take_repair(const wire::RepairFrame& frame, std::span<const std::uint32_t> places, Duration at) {
    for (const Section section : kSections) sections_[section].stream.take_window(frame.windows[section]);
    if (sections_[kOtherSection].taken == latest_sent_) return;
    for (std::size_t number = 0; number < places.size(); ++number) {
      if (places[number] == kNeverAired || lost_[places[number]] != 0) continue;
      sections_[frame.packets[number].section].stream.take_equation(frame.packets[number].row_class);
      apply_reports(std::max(at, air_.map.arrivals[places[number]]));
    }
    for (const Section section : kSections) {
      while (give_up(section, at)) apply_reports(at);
    }
  }

  bool give_up(Section section, Duration now) {
    Reports& reports = sections_[section];
    while (!reports.heard.empty() && reports.heard.front().first <= reports.passed + 1)
      reports.heard.pop_front();
    const wire::StreamOffset cursor = end_of(section, reports.passed);
    if (reports.heard.empty() || reports.stream.first_missing(cursor) >= end_of(section, reports.passed + 1))
      return false;
    const auto [resumes, noticed] = reports.heard.front();
    if (now - noticed <= kLateness) return false;
    const Duration patience = core::patience_for(section, *beacon_, {}, beacon_->cache_bytes, {}).for_repair;
    if (reports.stream.repairable(cursor) && now - std::max(noticed, reports.advanced) <= patience)
      return false;
    reports.passed = resumes - 1;
    return true;
  }

  void apply_reports(Duration now) {
    BySection<Version> taken{};
    for (const Section section : kSections) {
      Reports& reports = sections_[section];
      const Version limit = section == kFirstSection ? latest_sent_ : taken[kFirstSection];
      const wire::StreamOffset present = reports.stream.first_missing(end_of(section, reports.passed));
      while (reports.passed < limit && end_of(section, reports.passed + 1) <= present) {
        if (reports.passed != reports.taken) hearing_.skipped(section, {now, reports.taken, reports.passed});
        reports.taken = ++reports.passed;
        reports.advanced = now;
      }
      taken[section] = reports.taken;
    }
    hearing_.observe(gap_of(false, taken, latest_sent_), now);
  }

  const CountedAir& air_;
  std::vector<std::uint8_t> lost_;  ///< By place.
  const wire::BeaconFrame* beacon_;
  BySection<Reports> sections_;
  Version latest_sent_;
  Duration last_news_;
  Hearing hearing_;
};

std::vector<std::uint32_t> repair_places(const AirMap& air, const AirMap::Block& block) {
  std::vector<std::uint32_t> places;
  for (const wire::Frame& frame : block.frames) {
    const auto* repair = std::get_if<wire::RepairFrame>(&frame);
    for (std::uint32_t count = 0; repair != nullptr && count < repair->packets.size(); ++count) {
      const auto found = air.places.find(wire::block_id(
          wire::epoch_of(block.header.block), wire::Channel::kRepair, repair->first_number + count));
      places.push_back(found == air.places.end() ? kNeverAired : air.blocks[found->second].packets.front());
    }
  }
  return places;
}

}  // namespace

std::optional<CountedAir> CountedAir::of(const AirMap& air, Duration from) {
  CountedAir counted{air, from};
  std::set<wire::StreamId> streams;
  BySection<std::map<Version, wire::StreamOffset>> ends;
  for (const AirMap::Block& block : air.blocks) {
    const bool watched = air.arrivals[block.packets.back()] >= from;
    if (watched && block.whole_at != Duration{})
      counted.blocks.push_back(
          {static_cast<std::uint32_t>(counted.whole_at.size()), repair_places(air, block)});
    counted.whole_at.push_back(block.whole_at);
    for (const wire::Frame& frame : block.frames) {
      if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame); beacon != nullptr && !watched)
        counted.beacon = beacon;
      const auto* report = std::get_if<wire::ReportFrame>(&frame);
      if (report == nullptr) continue;
      if (watched) streams.insert(report->stream);
      ends[report->section][report->version] = report->offset + report->size;
      if (!watched && report->section == kSections.back() && report->ends_report())
        counted.first_version = report->version;
    }
  }
  if (streams.size() != 1 || counted.beacon == nullptr || counted.first_version == 0) return std::nullopt;
  counted.row_bytes = streams.begin()->row_bytes;
  for (const Section section : kSections) {
    for (Version version = counted.first_version; ends[section].contains(version); ++version)
      counted.ends[section].push_back(ends[section][version]);
    if (!ends[section].contains(counted.first_version) ||
        ends[section].rbegin()->first >= counted.first_version + counted.ends[section].size())
      return std::nullopt;
  }
  return counted;
}

Hearing listen_by_counting(const CountedAir& air, const LostPackets& lost) {
  Hearing hearing = CountingListener(air, lost).play();
  hearing.mend_rows(air.map, lost);
  return hearing;
}

}  // namespace kestrel::lab::crowd
