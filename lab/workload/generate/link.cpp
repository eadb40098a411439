#include "lab/workload/generate/link.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/workload/generate/fades.h"

namespace kestrel::lab::generate {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kPacketBytes = 1500;
constexpr double kBurstPackets = 8;
constexpr double kNearlyAll = 0.98;

Json independent(double share, double loss) {
  return {{"share", share}, {"model", "independent"}, {"loss", loss}};
}

Json bursts(double share, double burst_ms, double clear_ms, double loss_in_burst, double loss_between = 0) {
  return {{"share", share},
          {"model", "gilbert-elliott"},
          {"mean_good_ms", clear_ms},
          {"mean_bad_ms", burst_ms},
          {"loss_good", loss_between > 0 ? Json(loss_between) : Json(0)},
          {"loss_bad", loss_in_burst}};
}

Json short_bursts(double share) { return bursts(share, 20, 1980, kNearlyAll); }
Json long_bursts(double share) { return bursts(share, 200, 4800, kNearlyAll); }

/// Four fifths of the loss come in bursts that average 30 ms.
Json mostly_bursts(double loss) {
  constexpr double kBurstMs = 30;
  const double in_bursts = 0.8 * loss;
  return bursts(1, kBurstMs, kBurstMs * (1 - in_bursts) / in_bursts, 1, (loss - in_bursts) / (1 - in_bursts));
}

Json loss_classes(const Scenario& scenario, double bits_per_s) {
  if (scenario.weather == Weather::kStorm) {
    return {independent(0.25, scenario.loss), short_bursts(0.25), long_bursts(0.25),
            bursts(0.25, 1000, 14'000, kNearlyAll)};
  }
  if (scenario.weather == Weather::kShortBursts) return Json::array({short_bursts(1)});
  if (scenario.weather == Weather::kLongBursts) return Json::array({long_bursts(1)});
  if (scenario.weather == Weather::kMostlyBursts && scenario.loss > 0)
    return Json::array({mostly_bursts(scenario.loss)});
  if (scenario.weather != Weather::kBurstyLoss || scenario.loss == 0)
    return Json::array({independent(1, scenario.loss)});
  const double burst_ms = kBurstPackets * kPacketBytes * 8 / bits_per_s * 1000;
  return Json::array({bursts(1, burst_ms, burst_ms * (1 - scenario.loss) / scenario.loss, 1)});
}

Json fades(const Scenario& scenario) {
  Json list = Json::array();
  for (const Fade& fade : fades_of(scenario)) {
    const auto regions = static_cast<double>(fade.regions);
    list.push_back({{"start_ms", fade.start_ms},
                    {"length_ms", fade.length_ms},
                    {"first", static_cast<double>(fade.region) / regions},
                    {"share", 1 / regions},
                    {"loss", fade.loss}});
  }
  return list;
}

}  // namespace

void write_link(TextFile& out, const Scenario& scenario) {
  const double bits_per_s = scenario.bits_per_s * scenario.scale;
  const Json link = {{"rate_bits_per_s", std::llround(bits_per_s)},
                     {"max_packet_bytes", std::llround(kPacketBytes)},
                     {"terminals", scenario.terminals},
                     {"terminal_cache_bytes", std::llround(scenario.cache_bytes * scenario.scale)},
                     {"seed", scenario.seed},
                     {"delay_ms", 270},
                     {"jitter_ms", 2},
                     {"reorder", {{"share", 0.0005}, {"extra_delay_ms", 5}}},
                     {"duplicate_share", 0.0005},
                     {"loss", loss_classes(scenario, bits_per_s)},
                     {"fades", fades(scenario)}};
  out.print("{}\n", link.dump(2));
}

}  // namespace kestrel::lab::generate
