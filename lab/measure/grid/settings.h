// How the grid's cells are played.
#pragma once

#include <optional>

#include "lab/workload/link_profile.h"

namespace kestrel::lab::grid {

/// No weather multiplies the terminals by more.
inline constexpr double kLargestCrowd = 2.5;

struct Settings {
  double scale = 1;
  std::uint64_t seed = 1;
  std::size_t reads = 2000;     ///< The least in a cell, from terminals that are tuned in.
  std::size_t terminals = 8;    ///< They share those reads.
  std::size_t snapshots = 200;  ///< These pause between their steps, on two more terminals.
  int seconds = 120;            ///< For which reads are asked.
  /// Multiplies the processor time that terminals are charged. With zero, a run repeats exactly.
  double slowdown = 1;
  /// The share of the time in which the sender is held up, as on a busy machine. It is off because it belongs
  /// to a machine and not to a design. Turn it on for a market that only just fits: with 0.06, 0.2.0 waits 15
  /// s on wide/heavy, as real processes do, and without it 0.08 s. See journal/grid.md.
  double stalls = 0;
  std::vector<int> takeovers_s;  ///< When the sender is lost. The first reads are asked at kFirstRead.
  workload::AirOverrides air;
  std::optional<int> patience_s;  ///< In place of each cell's own.
  bool valuations = false;        ///< Reads of prices ask for what a valuation does.
  bool spare_core = true;         ///< Each terminal has a second core for its background work.
};

}  // namespace kestrel::lab::grid
