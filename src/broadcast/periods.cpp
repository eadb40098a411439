#include "broadcast/periods.h"

#include <algorithm>

namespace kestrel {
namespace {

// A wait is a period plus about a second of interleaving and tuning in, against targets of 20, 45 and 20 s.
constexpr PerDisk kTargets{.prime = 18.3, .kept = 43, .unkept = 18.7};
constexpr double kShortestPeriod = 1;
// A terminal reads at full speed only once it has heard every kept page, which should take under a minute.
constexpr double kLongestKeptPeriod = 56;
// Nothing can be read without its key, so the keys keep this period while it costs at most a third of the
// air.
constexpr double kLongestPrimePeriod = 55;

double air_for(const PerDisk& bytes, const PerDisk& periods) {
  return bytes.prime / periods.prime + bytes.kept / periods.kept + bytes.unkept / periods.unkept;
}

/// The periods at a level of pressure. The air that they need falls as the pressure rises.
PerDisk periods_at(double pressure, const PerDisk& bytes, double air) {
  if (pressure < 1) {
    return {std::max(kShortestPeriod, kTargets.prime * pressure),
            std::max(kShortestPeriod, kTargets.kept * pressure), kShortestPeriod};
  }
  if (pressure < 2) {
    return {kTargets.prime, kTargets.kept,
            kShortestPeriod + (pressure - 1) * (kTargets.unkept - kShortestPeriod)};
  }
  if (pressure < 3) {
    return {kTargets.prime, kTargets.kept + (pressure - 2) * (kLongestKeptPeriod - kTargets.kept),
            kTargets.unkept};
  }
  const double stretch = pressure - 2;
  const double longest_prime = std::max(kLongestPrimePeriod, 3 * bytes.prime / air);
  return {std::min(kTargets.prime * stretch, longest_prime),
          std::max(kLongestKeptPeriod, kTargets.unkept * stretch), kTargets.unkept * stretch};
}

}  // namespace

bool meets_targets(const PerDisk& bytes, double air) { return air_for(bytes, kTargets) <= air; }

PerDisk choose_periods(const PerDisk& bytes, double air) {
  double too_little = 0;
  double enough = 1e5;
  for (int step = 0; step < 40; ++step) {
    const double pressure = (too_little + enough) / 2;
    (air_for(bytes, periods_at(pressure, bytes, air)) <= air ? enough : too_little) = pressure;
  }
  return periods_at(enough, bytes, air);
}

}  // namespace kestrel
