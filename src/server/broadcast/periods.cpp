#include "server/broadcast/periods.h"

#include <algorithm>
#include <cmath>

#include "base/record/schema.h"

namespace kestrel::broadcast {
namespace {

// A wait is a period plus about a second of interleaving and tuning in, against targets of 20 s for a cold
// terminal's prices, 45 s for its whole records, and 20 s for a warm terminal's.
constexpr double kPricesTarget = 18.3;
constexpr double kRecordsTarget = 43;
constexpr double kUnkeptTarget = 18.7;
// A terminal reads at full speed only once it has heard every kept page, which should take under a minute.
constexpr double kLongestKeptPeriod = 56;
constexpr double kShortestKeptPeriod = 1;
constexpr double kShortestUnkeptPeriod = 0.5;
// Once warm terminals wait less than this, cold ones get a share of what is spare.
constexpr double kShortWait = 1.5;

/// A kept disk's period when the unkept disk has `wait`. `slack` from 0 to 1 gives up the target for records.
double kept_period(const KeptDisk& disk, std::size_t group, double wait, double slack, double air) {
  const bool prices = group <= kFirstGroup;
  if (wait > kUnkeptTarget) {
    // Nothing can be read without its key, so these stay quick while that costs a small part of the air.
    return prices ? std::min(wait * kPricesTarget / kUnkeptTarget,
                             std::max(kLongestKeptPeriod, 5 * disk.bytes / air))
                  : std::max(kLongestKeptPeriod, wait);
  }
  const double target =
      prices ? kPricesTarget : kRecordsTarget + slack * (kLongestKeptPeriod - kRecordsTarget);
  // Logs take half a period's changes from the cache, and push as many bytes onto the unkept disk. At this
  // period, turning faster would cost that disk as much in air as it saved it in bytes.
  const double balanced = std::sqrt(2 * disk.bytes * wait / std::max(disk.log_rate, 1e-9));
  return std::max(kShortestKeptPeriod,
                  std::min(balanced, target * std::sqrt(std::min(1.0, wait / kShortWait))));
}

/// The air that these periods need falls as `pressure` rises. It is the unkept disk's period, except that it
/// pauses at that disk's target for one unit while the kept disks slow down.
Periods periods_at(double pressure, const DiskLoads& loads, double air) {
  const double slack = std::clamp(pressure - kUnkeptTarget, 0.0, 1.0);
  const double wait = slack < 1 ? std::min(pressure, kUnkeptTarget) : pressure - 1;
  Periods periods{.unkept = std::max(wait, kShortestUnkeptPeriod)};
  for (const KeptDisk& disk : loads.kept)
    periods.kept.push_back(kept_period(disk, periods.kept.size(), wait, slack, air));
  return periods;
}

bool fits(double pressure, const DiskLoads& loads, double air) {
  const Periods periods = periods_at(pressure, loads, air);
  double needed = loads.unkept_bytes / periods.unkept;
  for (std::size_t group = 0; group < loads.kept.size(); ++group)
    needed += loads.kept[group].bytes / periods.kept[group];
  return needed <= air;
}

}  // namespace

bool meets_targets(const DiskLoads& loads, double air) { return fits(kUnkeptTarget, loads, air); }

Periods choose_periods(const DiskLoads& loads, double air) {
  double too_little = 0;
  double enough = 1e6;
  for (int step = 0; step < 50; ++step) {
    const double pressure = (too_little + enough) / 2;
    (fits(pressure, loads, air) ? enough : too_little) = pressure;
  }
  return periods_at(enough, loads, air);
}

}  // namespace kestrel::broadcast
