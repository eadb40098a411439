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
  }

  Hearing play() && {
    for (const CountedAir::Block& block : air_.blocks) {
      const Duration at = gather(block.number);
      const std::vector<wire::Frame>& frames = air_.map.blocks[block.number].frames;
      if (at == kNever || frames.empty()) continue;
      note_silence(at);
      BySection<int> sums = short_sums(frames, block);
      take_reports(frames, block, sums, at);
      apply_reports(at);
      if (const auto* repair = std::get_if<wire::RepairFrame>(&frames.back()))
        take_repair(*repair, sums, block.announced.back(), at);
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
      if (lost_[place] == 0 && ++shards == block.seals) return air_.map.arrivals[place];
    }
    return kNever;
  }

  void note_silence(Duration now) {
    // Rows put a silence off, but end none.
    for (; !new_rows_.empty() && new_rows_.front() <= now; new_rows_.pop_front()) {
      if (new_rows_.front() - last_news_ <= kShortestSilence)
        last_news_ = std::max(last_news_, new_rows_.front());
    }
    const Duration deadline = last_news_ + std::max(kShortestSilence, 6 * beacon_->report_interval);
    if (now > deadline) hearing_.observe(core::Gap::kBoth, deadline);
  }

  [[nodiscard]] bool is_lost(std::uint32_t place) const { return place == kNeverAired || lost_[place] != 0; }

  /// How many of a block's short sums came. Each stands for one of its lost rows, or else for one of the
  /// blocks just before it.
  [[nodiscard]] BySection<int> short_sums(std::span<const wire::Frame> frames,
                                          const CountedAir::Block& block) const {
    BySection<int> sums{};
    const auto* repair = std::get_if<wire::RepairFrame>(&frames.back());
    for (std::size_t number = 0; repair != nullptr && number < block.short_sums.size(); ++number)
      sums[repair->short_sums.packets[number].section] += is_lost(block.short_sums[number]) ? 0 : 1;
    return sums;
  }

  void take_reports(std::span<const wire::Frame> frames, const CountedAir::Block& block, BySection<int>& sums,
                    Duration at) {
    const Version before = latest_sent_;
    bool waits = false;
    for (std::size_t index = 0; index < frames.size(); ++index) {
      if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frames[index])) {
        beacon_ = beacon;
        latest_sent_ = std::max(latest_sent_, beacon->version);
      }
      const auto* report = std::get_if<wire::ReportFrame>(&frames[index]);
      if (report == nullptr) continue;
      const bool whole = take(*report, block.announced[index], sums[report->section], at);
      if (std::exchange(waits, waits || !whole)) continue;
      const bool ends_version = !waits && report->section == kSections.back() && report->ends_report();
      latest_sent_ = std::max(latest_sent_, report->version - (ends_version ? 0 : 1));
    }
    if (latest_sent_ > before) last_news_ = at;
    lacks_rows_ = waits;
  }

  /// Says whether it has all of the part. Lost rows use up `sums`.
  bool take(const wire::ReportFrame& report, std::span<const std::uint32_t> rows, int& sums, Duration at) {
    Reports& reports = sections_[report.section];
    if (rows.empty()) reports.stream.take_bytes(report.offset + report.at, report.offset + report.end());
    bool whole = true;
    for (std::size_t number = 0; number < rows.size(); ++number) {
      const auto [from, size] = report.row(number);
      const bool came = !is_lost(rows[number]) || sums-- > 0;
      if (came) reports.stream.take_bytes(report.offset + from, report.offset + from + size);
      whole = whole && came;
      if (!is_lost(rows[number]) && report.version > latest_sent_)
        new_rows_.push_back(air_.map.arrivals[rows[number]]);
    }
    if (report.version > reports.passed + 1) reports.heard.emplace_back(report.version, at);
    if (report.version > latest_sent_) last_news_ = at;
    return whole;
  }

  void take_repair(const wire::RepairFrame& frame, const BySection<int>& spare_sums,
                   std::span<const std::uint32_t> places, Duration at) {
    for (const Section section : kSections) {
      CountedStream& stream = sections_[section].stream;
      stream.take_window(frame.windows[section]);
      for (int sum = 0; sum < spare_sums[section]; ++sum) stream.take_short_sum(frame.short_from[section]);
    }
    if (sections_[kOtherSection].taken == latest_sent_ && !lacks_rows_) return;
    apply_reports(at);
    for (std::size_t number = 0; number < places.size(); ++number) {
      if (is_lost(places[number])) continue;
      sections_[frame.long_sums.packets[number].section].stream.take_equation(
          frame.long_sums.packets[number].row_class);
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
    const repair::Patience patience = core::patience_for(section, *beacon_, {}, beacon_->cache_bytes, {});
    if (reports.stream.repairable(cursor) && now - std::max(noticed, reports.advanced) <= patience.for_repair)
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
  std::deque<Duration> new_rows_;  ///< When those arrive that the last block announced.
  bool lacks_rows_ = false;        ///< Of the last block.
  Hearing hearing_;
};

CountedAir::Block with_announced_places(const AirMap& air, const AirMap::Block& block) {
  const auto places_of = [&](wire::PacketId first, std::size_t count) {
    std::vector<std::uint32_t> places;
    while (places.size() < count) {
      const auto found = air.places.find(first + places.size());
      places.push_back(found == air.places.end() ? kNeverAired : air.blocks[found->second].packets.front());
    }
    return places;
  };
  CountedAir::Block counted{air.places.at(block.id)};
  for (const wire::Frame& frame : block.frames) {
    std::vector<std::uint32_t>& places = counted.announced.emplace_back();
    if (const auto* report = std::get_if<wire::ReportFrame>(&frame))
      places = places_of({wire::Flow::kReportRows, block.label.sender(), report->rows.first_number},
                         report->row_count());
    if (const auto* repair = std::get_if<wire::RepairFrame>(&frame)) {
      places = places_of(repair->long_sums.first(block.label), repair->long_sums.packets.size());
      counted.short_sums =
          places_of(repair->short_sums.first(block.label), repair->short_sums.packets.size());
    }
  }
  return counted;
}

}  // namespace

std::optional<CountedAir> CountedAir::of(const AirMap& air, Duration from) {
  CountedAir counted{air, from};
  std::set<wire::StreamId> streams;
  BySection<std::map<Version, wire::StreamOffset>> ends;
  for (const AirMap::Block& block : air.blocks) {
    const bool watched = air.arrivals[block.packets.back()] >= from;
    if (watched && block.whole_at != Duration{}) counted.blocks.push_back(with_announced_places(air, block));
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
