#include "lab/workload/generate/fades.h"

#include <array>
#include <numbers>

#include "lab/workload/generate/random.h"

namespace kestrel::lab::generate {
namespace {

/// Gives each region fades of one length, again and again. Regions past the last length have none.
struct Timetable {
  std::vector<std::int64_t> lengths_ms;
  std::size_t regions = 0;
  std::int64_t first_ms = 0;
  std::int64_t stagger_ms = 0;  ///< From one region's first fade to the next one's.
  std::int64_t clear_ms = 0;
  bool may_outlast_reads = false;
};

std::vector<Fade> repeated_fades(const Timetable& table, std::int64_t reading_ms) {
  std::vector<Fade> fades;
  std::int64_t first = table.first_ms;
  for (std::size_t region = 0; region < table.lengths_ms.size(); ++region, first += table.stagger_ms) {
    const std::int64_t length = table.lengths_ms[region];
    const std::int64_t too_late = reading_ms - (table.may_outlast_reads ? 0 : length);
    for (std::int64_t start = first; start < too_late; start += length + table.clear_ms)
      fades.push_back({start, length, region, table.regions});
  }
  return fades;
}

/// Each eighth of the terminals has one fade in every surge, a second after the eighth before it.
std::vector<Fade> fades_in_surges(std::int64_t length_ms, std::int64_t reading_ms) {
  constexpr std::size_t kRegions = 8;
  return repeated_fades({.lengths_ms = std::vector(kRegions, length_ms),
                         .regions = kRegions,
                         .first_ms = (Surge::kFirstS + 1) * 1000,
                         .stagger_ms = 1000,
                         .clear_ms = Surge::kPeriodS * 1000 - length_ms},
                        reading_ms);
}

constexpr std::size_t kStormRegions = 20;
constexpr double kStormTimeShare = 0.05;  ///< Taken by fades, and as much again by spells of heavy loss.

/// A share of all lengths, spread evenly over the logarithm of a range.
struct Lengths {
  double share;
  double least_ms;
  double most_ms;
};
constexpr std::array kFadeLengths = {Lengths{0.9, 300, 5000}, Lengths{0.09, 5000, 30'000},
                                     Lengths{0.01, 30'000, 300'000}};
constexpr std::array kSpellLengths = {Lengths{1, 5000, 30'000}};

double mean_ms(std::span<const Lengths> lengths) {
  double mean = 0;
  for (const auto& [share, least, most] : lengths) mean += share * (most - least) / std::log(most / least);
  return mean;
}

double quantile_ms(std::span<const Lengths> lengths, double rank) {
  for (const auto& [share, least, most] : lengths) {
    if (rank < share) return least * std::pow(most / least, rank / share);
    rank -= share;
  }
  return lengths.back().most_ms;
}

/// Steps of the golden ratio visit the lengths evenly, so that even a short run has its share of each.
std::vector<Fade> scattered_fades(Random& random, std::span<const Lengths> lengths, double end_ms) {
  const double spacing_ms = mean_ms(lengths) / kStormTimeShare / kStormRegions;
  std::vector<Fade> fades;
  double rank = random.unit();
  for (int slot = 0; slot * spacing_ms < end_ms; ++slot) {
    rank = std::fmod(rank + std::numbers::phi, 1);
    fades.push_back({std::llround((slot + random.unit()) * spacing_ms),
                     std::llround(quantile_ms(lengths, rank)), random.below(kStormRegions), kStormRegions});
  }
  return fades;
}

std::vector<Fade> storm_fades(const Scenario& scenario) {
  const double end_ms = (scenario.seconds + scenario.tail_seconds) * 1000.0;
  Random fade_random(scenario.seed, 3);
  Random spell_random(scenario.seed, 4);
  Random loss_random(scenario.seed, 5);
  std::vector<Fade> fades = scattered_fades(fade_random, kFadeLengths, end_ms);
  for (Fade spell : scattered_fades(spell_random, kSpellLengths, end_ms)) {
    spell.loss = loss_random.between(10, 30) / 100.0;
    fades.push_back(spell);
  }
  return fades;
}

}  // namespace

std::vector<Fade> fades_of(const Scenario& scenario) {
  const std::int64_t reading_ms = std::int64_t{scenario.seconds} * 1000;
  switch (scenario.weather) {
    case Weather::kFades:
      return repeated_fades({.lengths_ms = {200, 500, 1000, 3000, 10'000, 30'000, 120'000, 600'000, 780'000},
                             .regions = 10,
                             .first_ms = 75'000,
                             .stagger_ms = 1700,
                             .clear_ms = 60'000},
                            reading_ms);
    case Weather::kGaps:
      return repeated_fades({.lengths_ms = {500, 1000, 3000, 5000, 10'000, 15'000, 30'000, 120'000},
                             .regions = 8,
                             .first_ms = 62'000,
                             .stagger_ms = 700,
                             .clear_ms = 50'000,
                             .may_outlast_reads = true},
                            reading_ms);
    case Weather::kStorm:
      return storm_fades(scenario);
    case Weather::kQuarterSecondFade:
      return fades_in_surges(250, reading_ms);
    case Weather::kHalfSecondFade:
      return fades_in_surges(500, reading_ms);
    case Weather::kTenSecondFade:
      return repeated_fades({.lengths_ms = std::vector<std::int64_t>(8, 10'000),
                             .regions = 8,
                             .first_ms = 75'000,
                             .stagger_ms = 1700,
                             .clear_ms = 150'000},
                            reading_ms);
    default:
      return {};
  }
}

}  // namespace kestrel::lab::generate
