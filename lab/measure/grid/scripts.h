// What each terminal of a cell asks, and when.
#pragma once

#include <deque>

#include "lab/bench/check/waits.h"
#include "lab/measure/grid/settings.h"
#include "lab/workload/link_profile.h"

namespace kestrel::lab::grid {

/// Terminals switch on within this time of the sender's start, each at another place in the cycle.
inline constexpr Duration kLastPowerOn = std::chrono::seconds(15);
inline constexpr Duration kFirstRead = kLastPowerOn + check::kTuningIn;

struct Script {
  Duration power_on{};
  std::vector<std::uint32_t> watches;  ///< They stand from power-on.
  std::vector<recording::Ask> asks;    ///< In the order in which they are due.
};

/// A workload's reads, dealt out to fewer terminals than it was written for.
class Scripts {
 public:
  /// How many terminals a workload needs, to hold enough reads for these settings.
  static int terminals_to_generate(const Settings& settings);

  Scripts(const std::filesystem::path& workload, const Settings& settings);

  /// One of `terminals`. It watches some prices and some whole records, and makes first reads at an even
  /// pace.
  [[nodiscard]] Script trader(std::size_t terminal, std::size_t terminals) const;
  /// One of `terminals`. It takes snapshots of two steps, with pauses of up to half a cycle.
  [[nodiscard]] Script analyst(std::size_t terminal, std::size_t terminals) const;

  /// By id.
  [[nodiscard]] const std::deque<recording::Portfolio>& portfolios() const { return portfolios_; }

 private:
  /// The time of the `index`th of `count` reads that are spread evenly.
  [[nodiscard]] Duration due(std::size_t index, std::size_t count) const;

  Settings settings_;
  std::deque<recording::Portfolio> portfolios_;
  std::vector<std::uint32_t> first_reads_;
  /// The next two have the reads of some fields first, and then those of whole records.
  std::array<std::vector<std::uint32_t>, 2> watches_;
  std::array<std::vector<std::uint32_t>, 2> power_on_reads_;
  std::vector<std::uint32_t> watchlists_;
};

}  // namespace kestrel::lab::grid
