// The named workloads, as settings.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace kestrel::lab::generate {

enum class Dataset : std::uint8_t {
  kMarket,
  kHostile,
  kWide,
  kRegistry,
  kBrief,
  kMemo,
  kRaggedMemo,
  kSealed,
  kVault,
  kConsolidated
};
enum class Weather : std::uint8_t {
  kClear,
  kBurstyLoss,
  kFades,
  kGaps,
  kStorm,
  kMostlyBursts,
  kShortBursts,
  kLongBursts,
  kQuarterSecondFade,
  kHalfSecondFade,
  kTenSecondFade
};

/// A spell of a higher update rate. The first begins once terminals have tuned in.
struct Surge {
  static constexpr std::int64_t kFirstS = 80;
  static constexpr std::int64_t kPeriodS = 100;

  double factor = 1;
  int length_s = 0;
};

/// Counts and rates are those of scale 1.
struct Scenario {
  Dataset dataset = Dataset::kMarket;
  double full_records = 2e6;
  double bits_per_s = 40e6;
  double updates_per_s = 20'000;
  Surge surge;
  bool gusts = false;  ///< The rate keeps its mean, and is four times as high in a gust as between two.
  double listings_per_s = 1;  ///< As many keys are deleted.
  int listings_at_once = 1;
  double repriced_at_once = 0;  ///< Records in the atomic batch of whole chains that comes every few seconds.
  double dependent_share = 0;   ///< Of first reads.
  double hot_watch_share = 0;   ///< Of watchlists are drawn from the most popular records alone.
  double watch_change_share = 0;  ///< Of a watchlist's repeats replace a tenth of its keys.
  Weather weather = Weather::kClear;
  double loss = 0.01;  ///< Of packets, apart from fades and a storm's bursts.

  double cache_bytes = 64e6;
  std::size_t portfolio_keys = 500;  ///< Not scaled.

  int seconds = 300;       ///< For which reads are asked.
  int tail_seconds = 120;  ///< For which updates go on after that.
  int terminals = 1000;
  double scale = 1;
  std::uint64_t seed = 1;
  bool updates_file = false;  ///< Updates that are a function of the seed are written out all the same.

  [[nodiscard]] std::size_t records() const { return static_cast<std::size_t>(full_records * scale); }
  /// Record updates a second, scaled, at a moment of the run.
  [[nodiscard]] double update_rate(std::int64_t at_ms) const;
};

const std::map<std::string, Scenario>& scenarios();
const std::map<std::string, Weather>& weathers();

}  // namespace kestrel::lab::generate
