#include "lab/crowd/listener.h"

#include <algorithm>
#include <utility>

#include "base/record/limits.h"
#include "format/wire/shard_collector.h"
#include "terminal/core/report_sequence.h"

namespace kestrel::lab::crowd {
namespace {

using namespace std::chrono_literals;

/// Enough of the warm-up to fall into step with the reports and their second chances.
constexpr Duration kRunUp = 4s;
constexpr Duration kLongestUnnoticedSilence = 1s;

class Listener {
 public:
  Listener(const AirMap& air, Duration warm_up)
      : air_(air), warm_up_(warm_up), due_(air.newest_aired.begin()) {
    hearing_.completed.assign(air.blocks.size(), kNever);
  }

  void receive(AirMap::Packet packet, Duration at) {
    const AirMap::Block& block = air_.blocks[packet.block];
    wire::AirPacket header = block.header;
    header.index = packet.index;
    if (!collector_.add(header, Instant(at))) return;
    collector_.settle(header.block, Instant(at));
    hearing_.completed[packet.block] = at;
    note_gap(at);
    for (const auto& news : block.news) {
      std::visit([&](const auto& frame) { take(frame, at); }, news);
      apply_reports(at);
    }
    note_gap(at);
  }

  void tick(Duration now) {
    collector_.expire(Instant(now));
    if (sequence_.missing()) apply_reports(now);
    note_gap(now);
  }

  Hearing finish() { return std::move(hearing_); }

 private:
  void take(const std::unique_ptr<const wire::BeaconFrame>& beacon, Duration now) {
    if (beacon->version != 0 && beacon->version < beacon_version_) return;
    beacon_version_ = beacon->version;
    sequence_.hear(*beacon, Instant(now));
  }

  /// A report's bytes are its version, so that what comes out can be checked.
  void take(wire::ReportFrame report, Duration now) {
    report.bytes = {reinterpret_cast<const std::uint8_t*>(&report.version), sizeof report.version};
    sequence_.offer(report, Instant(now));
    if (report.part + 1 == report.parts) must_reach_ = std::max(must_reach_, report.version);
  }

  void apply_reports(Duration now) {
    for (;;) {
      for (; const auto commit = sequence_.next(); sequence_.advance()) {
        const auto version = Reader(*commit).fixed<Version>();
        if (applied_ != 0 && version != applied_ + 1) ++hearing_.unnoticed;
        applied_ = version;
      }
      if (!sequence_.skip_lost(Instant(now))) return;
      const Version from = std::exchange(applied_, sequence_.applied().value_or(0));
      if (now < warm_up_) continue;
      hearing_.skips.push_back({now, from, applied_});
      if (!in_gap()) hearing_.gaps.push_back({{now}});
      hearing_.gaps.back().open.end = now;
      hearing_.gaps.back().abandoned = true;
    }
  }

  [[nodiscard]] bool in_gap() const {
    return !hearing_.gaps.empty() && hearing_.gaps.back().open.end == kNever;
  }

  void note_gap(Duration now) {
    if (now < warm_up_) return;
    const bool gap = sequence_.in_gap(Instant(now));
    if (gap && !in_gap()) hearing_.gaps.push_back({{now}, false, applied_});
    if (!gap && in_gap()) hearing_.gaps.back().open.end = now;
    for (; due_ != air_.newest_aired.end() && now - due_->first > kLongestUnnoticedSilence; ++due_) {
      must_reach_ = std::max(must_reach_, due_->second);
    }
    if (!gap && applied_ < must_reach_) ++hearing_.unnoticed;
  }

  const AirMap& air_;
  Duration warm_up_;
  wire::ShardCollector collector_;
  core::ReportSequence sequence_{2 * kMaxReportBytes};
  Version applied_ = 0;
  Version beacon_version_ = 0;
  /// It has heard this version's report, or had a second to notice that it has not.
  Version must_reach_ = 0;
  std::vector<std::pair<Duration, Version>>::const_iterator due_;
  Hearing hearing_;
};

std::uint32_t first_packet_at(const AirMap& air, Duration at) {
  return std::ranges::lower_bound(air.arrivals, at) - air.arrivals.begin();
}

}  // namespace

LostPackets draw_losses(const AirMap& air, workload::Weather weather, Duration from, Duration zero) {
  const std::uint32_t first = first_packet_at(air, from);
  LostPackets lost = weather.losses_among(std::span(air.arrivals).subspan(first), zero);
  for (std::uint32_t& place : lost) place += first;
  return lost;
}

Hearing listen(const AirMap& air, const LostPackets& lost, Duration from) {
  Listener listener(air, from);
  Duration next_tick = from - kRunUp;
  auto next_lost = std::ranges::lower_bound(lost, first_packet_at(air, from));
  for (std::uint32_t place = first_packet_at(air, next_tick); place < air.packets.size(); ++place) {
    const Duration at = air.arrivals[place];
    for (; next_tick <= at; next_tick += kTick) listener.tick(next_tick);
    if (next_lost != lost.end() && *next_lost == place) {
      ++next_lost;
    } else {
      listener.receive(air.packets[place], at);
    }
  }
  return listener.finish();
}

}  // namespace kestrel::lab::crowd
