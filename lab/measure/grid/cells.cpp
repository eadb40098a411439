#include "lab/measure/grid/cells.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>

#include "base/os/scratch_folder.h"
#include "lab/measure/grid/settings.h"
#include "lab/workload/generate/link.h"

namespace kestrel::lab::grid {
namespace {

using generate::Weather;

constexpr std::array kMarkets = {Market{"market", "market", 64, 49.1, 10.6, 10, 150},
                                 Market{"wide", "wide", 64, 54.5, 9.8, 10, 150},
                                 Market{"wide-60mb", "wide", 60, 54.5, 9.8, 10, 150},
                                 Market{"registry", "registry", 64, 75, 14.8, 10, 200},
                                 Market{"brief", "brief", 64, 190.2, 18.5, 10, 400},
                                 Market{"memo", "memo", 64, 188, 21, 10, 400},
                                 Market{"memo-ragged", "memo-ragged", 64, 193, 21, 5, 400},
                                 Market{"sealed", "sealed", 64, 350.5, 89.2, 2, 400},
                                 Market{"vault", "vault", 64, 236, 24, 5, 400}};

constexpr std::array kTraffics = {Traffic{"steady"}, Traffic{"heavy", 1.5}, Traffic{"burst", 1, true}};

constexpr std::array kSkies = {Sky{"clear"},
                               Sky{"mostly-bursts", Weather::kMostlyBursts, 0.01, "steady"},
                               Sky{"bursts-20ms", Weather::kShortBursts, 0.01, "steady"},
                               Sky{"fade-10s", Weather::kTenSecondFade, 0.01, "steady"},
                               Sky{"bursts-200ms", Weather::kLongBursts, 0.01, "steady"},
                               Sky{"loss-5", Weather::kClear, 0.05, "steady"},
                               Sky{"loss-7", Weather::kClear, 0.07, "steady"},
                               Sky{"loss-10", Weather::kClear, 0.1, "steady"},
                               Sky{"loss-20", Weather::kClear, 0.2, "steady"},
                               Sky{"storm", Weather::kStorm, 0.01, "steady", kLargestCrowd, 400},
                               Sky{"fade-250ms", Weather::kQuarterSecondFade, 0.01, "burst"},
                               Sky{"fade-500ms", Weather::kHalfSecondFade, 0.01, "burst"}};

bool matches(const std::string& pattern, const Cell& cell) {
  return fnmatch(pattern.c_str(), cell.name().c_str(), FNM_LEADING_DIR) == 0;
}

}  // namespace

std::string Cell::name() const { return fmt::format("{}/{}/{}", market->name, traffic->name, sky->name); }

generate::Scenario Cell::scenario(double scale) const {
  generate::Scenario scenario = generate::scenarios().at(market->workload);
  scenario.scale = scale;
  // A terminal's models and buffers do not shrink with the market. If its whole cache did, no market would
  // fit.
  constexpr double kFixedMb = 1;
  scenario.cache_bytes = (market->cache_mb - kFixedMb + kFixedMb / scale) * 1e6;
  scenario.portfolio_keys =
      static_cast<std::size_t>(std::lround(static_cast<double>(scenario.portfolio_keys) * scale));
  // Each of these reads is a snapshot. With more, a terminal has scores open at once, where a real one has
  // one.
  constexpr double kMostDependent = 0.1;
  scenario.dependent_share = std::min(scenario.dependent_share, kMostDependent);
  scenario.updates_per_s *= traffic->rate_factor;
  if (traffic->bursts)
    scenario.surge = {market->burst_factor, generate::scenarios().at("burst").surge.length_s};
  scenario.weather = sky->weather;
  scenario.loss = sky->loss;
  scenario.tail_seconds = std::max(market->patience_s, sky->patience_s);
  return scenario;
}

double Cell::floor_s() const {
  constexpr double kOverheadMb = 7;
  constexpr double kLinkMbPerS = 5;
  const double reports_mb_per_s = scenario(1).updates_per_s * market->update_bytes / 1e6;
  return std::max(market->coded_mb - market->cache_mb + kOverheadMb, 0.0) / (kLinkMbPerS - reports_mb_per_s);
}

workload::LinkProfile link_of(const generate::Scenario& scenario) {
  const os::ScratchFolder folder;
  generate::TextFile file(folder.path() / "link.json");
  generate::write_link(file, scenario);
  file.finish();
  return workload::read_link_profile(folder.path());
}

std::vector<Cell> choose_cells(std::span<const std::string> patterns, bool crossed,
                               const workload::AirOverrides& air) {
  std::vector<Cell> cells;
  for (const Market& market : kMarkets) {
    for (const Traffic& traffic : kTraffics) {
      for (const Sky& sky : kSkies) {
        const Cell cell{&market, &traffic, &sky};
        const bool usual = sky.usual_traffic.empty() || sky.usual_traffic == traffic.name;
        const auto names_it = [&](const std::string& pattern) { return matches(pattern, cell); };
        if ((usual || crossed) && (patterns.empty() || std::ranges::any_of(patterns, names_it)))
          cells.push_back(cell);
      }
    }
  }
  for (Cell& cell : cells) cell.declared = air.over(link_of(cell.scenario(1)).weather());
  for (const std::string& pattern : patterns) {
    if (std::ranges::none_of(cells, std::bind_front(matches, pattern)))
      throw InputError(
          fmt::format("no cell is called '{}': see --list, and --crossed for more cells", pattern));
  }
  return cells;
}

}  // namespace kestrel::lab::grid
