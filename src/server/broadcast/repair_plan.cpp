#include "server/broadcast/repair_plan.h"

#include <algorithm>
#include <cmath>

#include "base/record/limits.h"

namespace kestrel::broadcast {
namespace {

// Of the link, for each section. A quiet stream gets the first, so that its gaps close at once.
constexpr double kQuietShare = 0.01;
constexpr double kLeastShare = 0.004;
/// Of what the reports leave, the most that repair takes.
constexpr double kShareOfTheRest = 0.25;
/// A first read that waits this long halves repair's share.
constexpr double kHalvingWaitSeconds = 15;
/// However long first reads wait, repair keeps this speed. Bursts that lose 1% of the packets cost about 4%
/// of large reports, and a report that is never mended costs every read all that it has collected.
constexpr double kLeastSpeed = 0.1;
/// The most of repair's air and memory that the first section takes while the other wants some.
constexpr double kFirstSectionShare = 0.6;

/// Divides `amount` between two that want it.
BySection<double> divide(double amount, const BySection<double>& wanted) {
  const double first =
      std::min(wanted[kFirstSection], std::max(amount * kFirstSectionShare, amount - wanted[kOtherSection]));
  return {first, std::min(wanted[kOtherSection], amount - first)};
}

}  // namespace

BySection<RepairPlan> plan_repair(const AirSettings& settings, const RepairLoad& load) {
  const BySection<double> speeds{settings.first_repair_speed, settings.other_repair_speed};
  BySection<double> air{};
  BySection<double> least{};
  BySection<double> memory{};
  for (const Section section : kSections) {
    air[section] = std::max(load.reports[section] * speeds[section], load.link * kQuietShare);
    least[section] = std::min(air[section], load.reports[section] * kLeastSpeed);
    memory[section] = load.reports[section] * seconds(settings.repair_window);
  }
  const double left = load.link - load.reports[kFirstSection] - load.reports[kOtherSection];
  const double most = std::min(load.link * settings.repair_share, left * kShareOfTheRest);
  const double usual =
      load.link * settings.repair_share / (1 + seconds(load.first_read_wait) / kHalvingWaitSeconds);
  least = divide(most, least);
  for (const Section section : kSections) air[section] -= least[section];
  air = divide(std::max(std::min(most, usual) - least[kFirstSection] - least[kOtherSection], 0.0), air);

  const auto most_bytes = static_cast<double>(most_repair_window_bytes(settings.terminal_cache_bytes));
  memory = divide(most_bytes, memory);
  const double spare = (most_bytes - memory[kFirstSection] - memory[kOtherSection]) / kSections.size();
  BySection<RepairPlan> plans;
  for (const Section section : kSections) {
    plans[section] = {settings.repair_window, static_cast<std::size_t>(memory[section] + spare),
                      std::max(least[section] + air[section], load.link * kLeastShare)};
    if (settings.repair == AirSettings::Repair::kCode) continue;
    plans[section].loops = std::max(std::lround(speeds[section]), 1L);
    if (settings.repair == AirSettings::Repair::kPacedLoops) plans[section].bytes_per_second = 0;
  }
  return plans;
}

}  // namespace kestrel::broadcast
