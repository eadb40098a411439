#include "server/broadcast/repair_plan.h"

#include <algorithm>

#include "base/record/limits.h"

namespace kestrel::broadcast {
namespace {

// Of the link, for each section. A quiet stream gets the first, so that its gaps close at once.
constexpr double kQuietShare = 0.01;
constexpr double kLeastShare = 0.004;
/// Of what the reports leave, the most that repair takes: usually, and where less could not mend a burst.
constexpr double kShareOfTheRest = 0.25;
constexpr double kShareOfTheRestForBursts = 0.5;
/// A first read that waits this long halves repair's share.
constexpr double kHalvingWaitSeconds = 15;
// A report that is never mended costs every read all that it has collected. So however long first reads wait,
// repair outruns what bursts of 1% loss take, and mends a few blocks together before they leave the window.
// A block is lost whole, and one burst can take the end of one and the start of the next.
constexpr double kLeastSpeed = 0.08;
constexpr double kLeastBlocksMended = 3;
/// Where reports would fill the air, repair keeps this speed, and publishers are refused the sooner.
constexpr double kReservedSpeed = 0.2;
/// The reserve begins once the reports leave less than this many times its full size.
constexpr double kReserveOnset = 2.5;
/// The most of repair's air and memory that the first section takes while the other wants some.
constexpr double kFirstSectionShare = 0.6;
/// Where reports come faster than their window was sized for, it grows until it can mend a fade of this
/// length, but to no more than so many times its usual size.
constexpr double kMendedFadeSeconds = 0.8;
constexpr double kMostWindowGrowth = 2;
/// A terminal with no room for the market is filled with the last seconds of the air, reports included. The
/// window may reach back as far as this share of its cache does.
constexpr double kShareForTheLastSeconds = 0.9;
constexpr double kMostWindowBytes = kReplayableBytes * 0.9;
/// Air is spare if the pages turn this often without it. A feed that small has the shortest cycle, so its
/// snapshots have the least time to wait for repair.
constexpr Duration kAmpleTurn = kMinCycle / 2;
/// Spare air repairs a whole window in this time. A terminal takes about as long to notice that a fade is
/// over.
constexpr double kQuickestRepairSeconds = 0.25;

/// Divides `amount` between two that want it.
BySection<double> divide(double amount, const BySection<double>& wanted) {
  const double first =
      std::min(wanted[kFirstSection], std::max(amount * kFirstSectionShare, amount - wanted[kOtherSection]));
  return {first, std::min(wanted[kOtherSection], amount - first)};
}

BySection<double> window_bytes(const AirSettings& settings, const RepairLoad& load) {
  const double window = seconds(settings.repair_window);
  const auto cache = static_cast<double>(settings.terminal_cache_bytes);
  const bool overflows = load.first_read_wait > settings.repair_window;
  const double ring = overflows ? std::min(cache * kShareForTheLastSeconds / load.link, window) : 0;
  const double most =
      std::max(static_cast<double>(most_repair_window_bytes(settings.terminal_cache_bytes)),
               std::min((load.lasting[kFirstSection] + load.lasting[kOtherSection]) * ring,
                        0.5 * static_cast<double>(most_ring_bytes(settings.terminal_cache_bytes))));
  const auto [first, other] =
      divide(most, {load.lasting[kFirstSection] * window, load.lasting[kOtherSection] * window});
  const double spare = (most - first - other) / kSections.size();
  return {first + spare, other + spare};
}

/// The air that repair keeps for each byte of reports. It is taken from publishers and not from the disks, so
/// there is none until the reports leave little more than the reserve itself.
double reserved_speed(const AirSettings& settings, const RepairLoad& load) {
  const double reports = load.reports[kFirstSection] + load.reports[kOtherSection];
  const double full = std::min(reports * kReservedSpeed, load.link * settings.repair_share);
  return std::clamp(kReserveOnset * full - (load.link - reports), 0.0, full) / (reports + 1);
}

/// Raises the two sections' air towards the quickest repair, as long as together they stay within `most`.
void add_spare_air(double most, const AirSettings& settings, const RepairLoad& load, BySection<double>& air) {
  const double speed = seconds(settings.repair_window) / kQuickestRepairSeconds;
  const double spare = std::max(most - air[kFirstSection] - air[kOtherSection], 0.0);
  BySection<double> wanted{};
  for (const Section section : kSections)
    wanted[section] = std::max(load.reports[section] * speed - air[section], 0.0);
  const BySection<double> given = divide(spare, wanted);
  for (const Section section : kSections) air[section] += given[section];
}

}  // namespace

BySection<RepairPlan> plan_repair(const AirSettings& settings, const RepairLoad& load) {
  const BySection<double> speeds{settings.first_repair_speed, settings.other_repair_speed};
  const BySection<double> memory = window_bytes(settings, load);
  BySection<double> air{};
  BySection<double> least{};
  double for_bursts = 0;
  for (const Section section : kSections) {
    const double reports = load.reports[section];
    // Bursts recur, so a window that reaches over the ring is no reason to mend them more slowly.
    const double usual_window = std::min(
        memory[section], static_cast<double>(most_repair_window_bytes(settings.terminal_cache_bytes)));
    const double burst_speed = kLeastBlocksMended * reports * seconds(load.interval) / (usual_window + 1);
    for_bursts += reports * burst_speed;
    air[section] = std::max(reports * speeds[section], load.link * kQuietShare);
    least[section] = std::min(air[section], reports * std::max(kLeastSpeed, burst_speed));
  }
  const double left = load.link - load.reports[kFirstSection] - load.reports[kOtherSection];
  const double most =
      std::min(load.link * settings.repair_share,
               std::max(left * kShareOfTheRest, std::min(for_bursts, left * kShareOfTheRestForBursts)));
  const double usual =
      load.link * settings.repair_share / (1 + seconds(load.first_read_wait) / kHalvingWaitSeconds);
  least = divide(most, least);
  for (const Section section : kSections) air[section] -= least[section];
  air = divide(std::max(std::min(most, usual) - least[kFirstSection] - least[kOtherSection], 0.0), air);

  const double reserved = reserved_speed(settings, load);
  for (const Section section : kSections)
    air[section] =
        std::max({least[section] + air[section], load.link * kLeastShare, load.reports[section] * reserved});
  add_spare_air(std::min(most, left - load.market_bytes / seconds(kAmpleTurn)), settings, load, air);

  BySection<RepairPlan> plans;
  for (const Section section : kSections) {
    const double reports = load.reports[section];
    const bool gusts = reports > load.lasting[section] * kMostWindowGrowth;
    const double for_fade = gusts ? reports * kMendedFadeSeconds * reports / air[section] : 0;
    const double bytes = std::clamp(for_fade, memory[section], memory[section] * kMostWindowGrowth);
    plans[section] = {settings.repair_window, static_cast<std::size_t>(std::min(bytes, kMostWindowBytes)),
                      air[section]};
  }
  return plans;
}

}  // namespace kestrel::broadcast
