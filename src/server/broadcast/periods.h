// Chooses what terminals are to cache and how fast each disk turns, so that their waits cost least.
#pragma once

#include <array>
#include <cmath>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::broadcast {

// Amounts are in bytes, rates in bytes a second and times in seconds.

struct GroupLoad {
  double bytes = 0;         ///< On air, in one turn.
  double cached_bytes = 0;  ///< In a terminal.
  double change_rate = 0;   ///< Its part of the reports.
  double ring = 0;          ///< How far back terminals hold its reports anyway, for repair.
  bool cacheable = true;
  double longest_period = INFINITY;
};

struct Demand {
  std::vector<GroupLoad> groups;
  std::vector<GroupIndex> order;  ///< In which terminals keep them.
  double air = 1;
  double room = 0;  ///< What a terminal has for pages, and for edits older than its ring.
  double first_read_weight = 1;
  double warm_up = 0;
};

struct Periods {
  std::vector<double> cached;        ///< By group.
  std::vector<double> cached_share;  ///< By group: from 0 to 1, of its bytes.
  double uncached = 0;               ///< Zero if everything is cached.
  /// The same for pages of keys and of the first group, by group. Neither is longer.
  std::array<double, 2> uncached_first{};
  double spare_room = 0;
  double window_share =
      1;  ///< Of their usual length, what repair's windows may have if the market is to fit.
};

/// Turning faster than this would cost terminals more processor time than it saved them in waiting.
inline constexpr double kShortestPeriod = 1;

Periods choose_periods(const Demand& demand);

}  // namespace kestrel::broadcast
