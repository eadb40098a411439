#include "lab/crowd/listener.h"

#include <algorithm>
#include <utility>

#include "terminal/reception/tuner.h"

namespace kestrel::lab::crowd {
namespace {

using namespace std::chrono_literals;

/// Enough of the warm-up to fill the usual window of repair.
constexpr Duration kRunUp = 20s;
constexpr Duration kLongestUnnoticedSilence = 1s;

class Listener {
 public:
  Listener(const AirMap& air, Duration warm_up)
      : air_(air), warm_up_(warm_up), due_(air.newest_aired.begin()) {}

  void receive(AirMap::Packet packet, Duration at) {
    if (packet.is_bulk) return;
    const AirMap::Block& block = air_.blocks[packet.block];
    if (block.seals == 0) {
      if (reports_.take(wire::RowPacket{block.id, block.contents}, Instant(at))) apply_reports(at);
      return;
    }
    if (++packets_heard_[packet.block] != block.seals) return;
    if (block.frames.empty()) return;
    note_gap(at);
    const wire::Block labelled{.label = block.label, .arrival = Instant(at)};
    rows_follow_ = false;
    for (const wire::Frame& frame : block.frames) take(frame, labelled);
    apply_reports(at);
  }

  void tick(Duration now) {
    if (beacon_ == nullptr) return;
    note_gap(now);
    for (const Section section : kSections) {
      repair::ReportStream& stream = reports_.stream(section);
      while (stream.taken() < reports_.latest_sent() &&
             stream.give_up(core::patience_for(section, *beacon_, reports_, beacon_->cache_bytes, {}),
                            Instant(now))) {
        apply_reports(now);
      }
      stream.discard_before(std::min(stream.cursor(), stream.window_start()));
    }
  }

  Hearing finish() { return std::move(hearing_); }

 private:
  void take(const wire::Frame& frame, const wire::Block& block) {
    if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) beacon_ = beacon;
    if (beacon_ == nullptr) return;
    reports_.take(frame, block);
    const auto* report = std::get_if<wire::ReportFrame>(&frame);
    if (report == nullptr || std::exchange(rows_follow_, rows_follow_ || report->rows.bytes > 0)) return;
    const bool ends_version = !rows_follow_ && report->section == kSections.back() && report->ends_report();
    must_reach_ = std::max(must_reach_, report->version - (ends_version ? 0 : 1));
  }

  bool apply_next(Section section, Duration now) {
    repair::ReportStream& stream = reports_.stream(section);
    const std::optional<repair::StreamRecord> record = stream.next();
    const Version limit =
        section == kFirstSection ? reports_.latest_sent() : reports_.stream(kFirstSection).taken();
    if (!record || record->version > limit) return false;
    if (record->version != stream.taken() + 1 && stream.taken() != 0 && now >= warm_up_)
      hearing_.skipped(section, {now, stream.taken(), record->version - 1});
    stream.advance(*record, Instant(now));
    return true;
  }

  void apply_reports(Duration now) {
    for (bool moved = true; moved;) {
      moved = apply_next(kFirstSection, now);
      moved = apply_next(kOtherSection, now) || moved;
    }
    note_gap(now);
  }

  void note_gap(Duration now) {
    if (now < warm_up_ || beacon_ == nullptr) return;
    for (; due_ != air_.newest_aired.end() && now - due_->first > kLongestUnnoticedSilence; ++due_)
      must_reach_ = std::max(must_reach_, due_->second);
    const BySection<Version> taken{reports_.stream(kFirstSection).taken(),
                                   reports_.stream(kOtherSection).taken()};
    const core::Gap gap =
        gap_of(core::is_silent(*beacon_, reports_, Instant(now)), taken, reports_.latest_sent());
    hearing_.observe(gap, now);
    if (gap != core::Gap::kBoth && taken[kFirstSection] < must_reach_) ++hearing_.unnoticed;
    if (gap == core::Gap::kNone && taken[kOtherSection] < must_reach_) ++hearing_.unnoticed;
  }

  const AirMap& air_;
  Duration warm_up_;
  std::vector<std::uint8_t> packets_heard_ = std::vector<std::uint8_t>(air_.blocks.size());
  repair::ReportReceiver reports_;
  const wire::BeaconFrame* beacon_ = nullptr;
  /// It has heard this version's report, or had a second to notice that it has not.
  Version must_reach_ = 0;
  bool rows_follow_ = false;  ///< The block that is being read has announced some.
  std::vector<std::pair<Duration, Version>>::const_iterator due_;
  Hearing hearing_;
};

}  // namespace

Hearing listen(const AirMap& air, const LostPackets& lost, Duration from) {
  Listener listener(air, from);
  Duration next_tick = from - kRunUp;
  auto next_lost = std::ranges::lower_bound(lost, air.first_packet_at(from));
  for (std::uint32_t place = air.first_packet_at(next_tick); place < air.packets.size(); ++place) {
    const Duration at = air.arrivals[place];
    for (; next_tick <= at; next_tick += kTick) listener.tick(next_tick);
    if (next_lost != lost.end() && *next_lost == place) {
      ++next_lost;
    } else {
      listener.receive(air.packets[place], at);
    }
  }
  Hearing hearing = listener.finish();
  hearing.mend_rows(air, lost);
  return hearing;
}

}  // namespace kestrel::lab::crowd
