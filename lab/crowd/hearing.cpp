#include "lab/crowd/hearing.h"

namespace kestrel::lab::crowd {
namespace {

void set_open(std::vector<Gap>& gaps, bool open, Duration now) {
  const bool was_open = !gaps.empty() && gaps.back().open.end == kNever;
  if (open && !was_open) gaps.push_back({{now}});
  if (!open && was_open) gaps.back().open.end = now;
}

}  // namespace

void Hearing::observe(core::Gap gap, Duration now) {
  set_open(gaps[kFirstSection], gap == core::Gap::kBoth, now);
  set_open(gaps[kOtherSection], gap != core::Gap::kNone, now);
  record.observe(gap, Instant(now), 0);
}

void Hearing::skipped(Section section, const Skip& skip) {
  skips[section].push_back(skip);
  record.skipped(section, Instant(skip.at), 0);
  for (const Section each : std::span(kSections).subspan(section)) {
    set_open(gaps[each], true, skip.at);
    gaps[each].back().abandoned = true;
  }
}

Duration Hearing::arrival(const AirMap::Chance& chance) const {
  const auto found = salvaged.find(chance.block);
  if (found == salvaged.end()) return completed[chance.block];
  for (std::size_t shard = chance.first_shard; shard <= chance.last_shard; ++shard) {
    if (!found->second.shards[shard]) return completed[chance.block];
  }
  return found->second.at;
}

LostPackets draw_losses(const AirMap& air, workload::Weather weather, Duration from, Duration zero) {
  const std::uint32_t first = air.first_packet_at(from);
  LostPackets lost = weather.losses_among(std::span(air.arrivals).subspan(first), zero);
  for (std::uint32_t& place : lost) place += first;
  return lost;
}

wire::ShardFlags usable_shards(wire::BlockShape shape, wire::ShardFlags shards) {
  std::size_t for_head = (shards >> shape.first_head_parity()).count();
  for (std::size_t index = 0; index < shape.head; ++index) {
    for_head += shards[index] ? 1 : 0;
    shards.set(index);
  }
  return for_head >= shape.head ? shards : wire::ShardFlags();
}

core::Gap gap_of(bool silent, const BySection<Version>& taken, Version latest_sent) {
  if (silent || taken[kFirstSection] < latest_sent) return core::Gap::kBoth;
  return taken[kOtherSection] < latest_sent ? core::Gap::kOtherSection : core::Gap::kNone;
}

}  // namespace kestrel::lab::crowd
