#include "lab/workload/generate/scenario.h"

#include "lab/workload/generate/random.h"

namespace kestrel::lab::generate {
namespace {

/// Every period has one gust, at a seeded time and of a seeded length.
double gust_factor(std::uint64_t seed, std::int64_t at_ms) {
  constexpr int kPeriodMs = 4000;
  constexpr int kShortestMs = 100;
  constexpr int kLongestMs = 1100;
  constexpr double kStrength = 4;
  constexpr double kCalm = 1 / (1 + (kStrength - 1) * (kShortestMs + kLongestMs) / 2 / kPeriodMs);
  constexpr std::uint64_t kFirstStream = 100;
  Random random(seed, kFirstStream + static_cast<std::uint64_t>(at_ms / kPeriodMs));
  const int length = random.between(kShortestMs, kLongestMs);
  const std::int64_t into_gust = at_ms % kPeriodMs - random.between(0, kPeriodMs - length);
  return into_gust >= 0 && into_gust < length ? kStrength * kCalm : kCalm;
}

Scenario wide(Weather weather, int tail_seconds) {
  return {.dataset = Dataset::kWide,
          .gusts = true,
          .dependent_share = 0.1,
          .hot_watch_share = 0.5,
          .watch_change_share = 0.1,
          .weather = weather,
          .tail_seconds = tail_seconds};
}

Scenario like_brief(Dataset dataset) {
  return {.dataset = dataset, .hot_watch_share = 0.5, .weather = Weather::kMostlyBursts, .tail_seconds = 400};
}

}  // namespace

double Scenario::update_rate(std::int64_t at_ms) const {
  const std::int64_t since_first = at_ms / 1000 - Surge::kFirstS;
  const bool surging = since_first >= 0 && since_first % Surge::kPeriodS < surge.length_s;
  return updates_per_s * scale * (surging ? surge.factor : 1) * (gusts ? gust_factor(seed, at_ms) : 1);
}

const std::map<std::string, Scenario>& scenarios() {
  static const std::map<std::string, Scenario> kScenarios = {
      {"market", {}},
      {"hostile", {.dataset = Dataset::kHostile, .seconds = 120, .tail_seconds = 360}},
      {"bursty-loss", {.weather = Weather::kBurstyLoss}},
      {"fades", {.weather = Weather::kFades, .seconds = 960}},
      {"burst", {.surge = {10, 10}}},
      {"sustained", {.updates_per_s = 200'000, .seconds = 90, .tail_seconds = 60}},
      {"chains", {.repriced_at_once = 20'000, .seconds = 90, .tail_seconds = 60}},
      {"overload", {.dataset = Dataset::kHostile, .surge = {3, 30}, .seconds = 120, .tail_seconds = 50}},
      {"churn", {.listings_per_s = 500, .listings_at_once = 100}},
      {"dependent", {.dependent_share = 0.5}},
      {"wide", wide(Weather::kClear, 120)},
      {"storm", wide(Weather::kStorm, 420)},
      {"registry",
       {.dataset = Dataset::kRegistry, .dependent_share = 0.5, .hot_watch_share = 0.5, .tail_seconds = 300}},
      {"brief", like_brief(Dataset::kBrief)},
      {"memo", like_brief(Dataset::kMemo)},
      {"memo-ragged", like_brief(Dataset::kRaggedMemo)},
      {"vault", {.dataset = Dataset::kVault, .hot_watch_share = 0.5, .tail_seconds = 600}},
      {"sealed", {.dataset = Dataset::kSealed, .hot_watch_share = 0.5, .tail_seconds = 600}},
      {"consolidated",
       {.dataset = Dataset::kConsolidated,
        .full_records = 20e6,
        .bits_per_s = 400e6,
        .updates_per_s = 1e6,
        .surge = {3, 10},
        .listings_per_s = 10,
        .repriced_at_once = 50'000}},
  };
  return kScenarios;
}

const std::map<std::string, Weather>& weathers() {
  static const std::map<std::string, Weather> kWeathers = {{"clear", Weather::kClear},
                                                           {"bursty-loss", Weather::kBurstyLoss},
                                                           {"fades", Weather::kFades},
                                                           {"gaps", Weather::kGaps},
                                                           {"storm", Weather::kStorm},
                                                           {"mostly-bursts", Weather::kMostlyBursts},
                                                           {"bursts-20ms", Weather::kShortBursts},
                                                           {"bursts-200ms", Weather::kLongBursts},
                                                           {"fade-250ms", Weather::kQuarterSecondFade},
                                                           {"fade-500ms", Weather::kHalfSecondFade},
                                                           {"fade-10s", Weather::kTenSecondFade}};
  return kWeathers;
}

}  // namespace kestrel::lab::generate
