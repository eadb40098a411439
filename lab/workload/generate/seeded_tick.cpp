#include "lab/workload/generate/seeded_tick.h"

#include "lab/workload/digest.h"
#include "lab/workload/generate/pricing.h"
#include "lab/workload/generate/source.h"

namespace kestrel::lab::generate {
namespace {

constexpr double kSeededTradeShare = 0.12;

LiveValues no_changes() {
  LiveValues live{};
  live.fill(-1);
  return live;
}

/// How many thousandths a family's spot stands above its opening: three waves, each of which runs straight
/// from one seeded height to the next.
double spot_moves(std::uint64_t seed, std::uint32_t family, std::int64_t at_ms) {
  constexpr std::array<std::pair<std::int64_t, double>, 3> kWaves = {
      {{2000, 0.5}, {16'000, 1}, {128'000, 2}}};
  double moves = 0;
  for (const auto& [period_ms, amplitude] : kWaves) {
    const auto height = [&, wave = seed + period_ms](std::uint64_t step) {
      return step == 0 ? 0 : static_cast<double>(workload::combine(step << 32U | family, wave)) * 0x1p-63 - 1;
    };
    const double along = static_cast<double>(at_ms % period_ms) / static_cast<double>(period_ms);
    moves += amplitude * std::lerp(height(at_ms / period_ms), height(at_ms / period_ms + 1), along);
  }
  return moves;
}

}  // namespace

std::int64_t SeededTicks::event_time(const Opening& record) const {
  constexpr std::int64_t kNanosecondsPerMs = 1'000'000;
  return kRunStart + at_ms * kNanosecondsPerMs - std::llround(kVenues[record.venue].latency_ns) -
         static_cast<std::int64_t>(random->below(kBatchIntervalMs * kNanosecondsPerMs));
}

void SeededTicks::quote(const Opening& record, std::size_t reach, LiveValues& live) const {
  const std::int64_t moved = std::llround(record.ticks_per_move * spot_moves(seed, record.family, at_ms));
  const auto outside = [&] { return static_cast<std::int64_t>(random->below(reach + 1)); };
  live[kBid] = std::max<std::int64_t>(0, record.bid + (moved - outside()) * record.tick);
  live[kAsk] = std::max(live[kBid] + record.tick, record.ask + (moved + outside()) * record.tick);
}

void SeededTicks::trade(const Opening& record, LiveValues& live) const {
  LiveValues quoted{};
  quote(record, 1, quoted);
  live[kLast] = quoted[quoted[kBid] > 0 && random->chance(0.5) ? kBid : kAsk];
  if (live[kLast] > record.high) live[kHigh] = live[kLast];
  if (live[kLast] < record.low || record.low < 0) live[kLow] = live[kLast];
  live[kLastSize] = random_size(*random, record.kind);
  live[kVolume] = record.volume + 1 + std::llround(record.volume_per_s * static_cast<double>(at_ms) / 1000);
}

LiveValues SeededTicks::tick(const Opening& record) const {
  LiveValues live = no_changes();
  if (random->chance(kSeededTradeShare)) {
    trade(record, live);
  } else {
    const bool bid_side = random->chance(0.5);
    live[bid_side ? kBidSize : kAskSize] = random_size(*random, record.kind);
    if (random->chance(0.1)) live[bid_side ? kAskSize : kBidSize] = random_size(*random, record.kind);
    if (random->chance(0.3)) quote(record, 1, live);
  }
  stamp(*random, kVenues[record.venue], live, event_time(record));
  return live;
}

LiveValues SeededTicks::requote(const Opening& record, std::int64_t& time) const {
  LiveValues live = no_changes();
  quote(record, static_cast<std::size_t>(1 + (record.ask - record.bid) / record.tick / 2), live);
  for (const Live size : {kBidSize, kAskSize}) {
    if (random->chance(0.3)) live[size] = random_size(*random, record.kind);
  }
  stamp(*random, kVenues[record.venue], live, time += std::llround(300 + random->exponential(4000)));
  return live;
}

}  // namespace kestrel::lab::generate
