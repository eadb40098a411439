// The grid's markets, traffics and weathers. A cell is one of each.
#pragma once

#include <span>
#include <vector>

#include "lab/workload/generate/scenario.h"
#include "lab/workload/link_profile.h"

namespace kestrel::lab::grid {

/// Sizes are those of scale 1. The coded ones come from `kestrel-lab codecs` of release 0.2.0, so that every
/// commit is held against the same floor.
struct Market {
  std::string_view name;
  const char* workload;
  double cache_mb;
  double coded_mb;
  double update_bytes;
  double burst_factor;  ///< Ten, or about the most that the link carries.
  int patience_s;       ///< A read that is still open after this long counts as endless.
};

struct Traffic {
  std::string_view name;
  double rate_factor = 1;
  bool bursts = false;
};

struct Sky {
  std::string_view name;
  generate::Weather weather = generate::Weather::kClear;
  double loss = 0.01;
  std::string_view usual_traffic;  ///< The usual grid has it only with this traffic. Empty means all.
  double crowd = 1;                ///< Multiplies the terminals, where they differ much in their luck.
  int patience_s = 0;              ///< The least, whatever the market.
};

struct Cell {
  const Market* market = nullptr;
  const Traffic* traffic = nullptr;
  const Sky* sky = nullptr;
  workload::DeclaredWeather declared;

  [[nodiscard]] std::string name() const;
  /// Its tail is the cell's patience. Portfolios shrink with the scale, as all else does.
  [[nodiscard]] generate::Scenario scenario(double scale) const;
  /// The least wait for a first read: (market - cache + overhead) / (link - reports), outside bursts.
  [[nodiscard]] double floor_s() const;
  [[nodiscard]] bool shares_sender_with(const Cell& other) const {
    return market == other.market && traffic == other.traffic && declared == other.declared;
  }
};

workload::LinkProfile link_of(const generate::Scenario& scenario);

/// A pattern is a name or its first parts, with the shell's wildcards. No pattern means all. With `crossed`,
/// every weather meets every traffic. Throws InputError for a pattern that names no cell.
std::vector<Cell> choose_cells(std::span<const std::string> patterns, bool crossed,
                               const workload::AirOverrides& air = {});

}  // namespace kestrel::lab::grid
