#include "lab/workload/generate/scenario.h"

namespace kestrel::lab::generate {

double Scenario::update_rate(std::int64_t at_ms) const {
  constexpr std::int64_t kFirstSurgeS = 80;
  constexpr std::int64_t kSurgePeriodS = 100;
  const std::int64_t since_first = at_ms / 1000 - kFirstSurgeS;
  const bool surging = since_first >= 0 && since_first % kSurgePeriodS < surge.length_s;
  return updates_per_s * scale * (surging ? surge.factor : 1);
}

const std::map<std::string, Scenario>& scenarios() {
  static const std::map<std::string, Scenario> kScenarios = {
      {"market", {}},
      {"hostile", {.random_records = true, .seconds = 120, .tail_seconds = 360}},
      {"bursty-loss", {.weather = Weather::kBurstyLoss}},
      {"fades", {.weather = Weather::kFades, .seconds = 960}},
      {"burst", {.surge = {10, 10}}},
      {"sustained", {.updates_per_s = 200'000, .seconds = 90, .tail_seconds = 60}},
      {"overload", {.random_records = true, .surge = {3, 30}, .seconds = 120, .tail_seconds = 50}},
      {"churn", {.listings_per_s = 500, .listings_at_once = 100}},
      {"dependent", {.dependent_share = 0.5}},
  };
  return kScenarios;
}

}  // namespace kestrel::lab::generate
