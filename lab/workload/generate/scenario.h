// The named workloads, as settings.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace kestrel::lab::generate {

enum class Weather : std::uint8_t { kIndependentLoss, kBurstyLoss, kFades };

/// A spell of a higher update rate. The first begins once terminals have tuned in.
struct Surge {
  double factor = 1;
  int length_s = 0;
};

/// Counts and rates are those of scale 1.
struct Scenario {
  bool random_records = false;
  double updates_per_s = 20'000;
  Surge surge;
  double listings_per_s = 1;  ///< As many keys are deleted.
  int listings_at_once = 1;
  double dependent_share = 0;  ///< Of first reads.
  Weather weather = Weather::kIndependentLoss;

  int seconds = 300;       ///< For which reads are asked.
  int tail_seconds = 120;  ///< For which updates go on after that.
  int terminals = 1000;
  double scale = 1;
  std::uint64_t seed = 1;

  [[nodiscard]] std::size_t records() const { return static_cast<std::size_t>(2'000'000 * scale); }
  /// Record updates a second, scaled, at a moment of the run.
  [[nodiscard]] double update_rate(std::int64_t at_ms) const;
};

const std::map<std::string, Scenario>& scenarios();

}  // namespace kestrel::lab::generate
