#include "server/broadcast/repair_plan.h"

#include <algorithm>

#include "base/record/limits.h"
#include "server/broadcast/bulk_plan.h"

namespace kestrel::broadcast {
namespace {

// Of the link, for each section. A quiet stream gets the first, so that its gaps close at once.
constexpr double kQuietShare = 0.01;
constexpr double kLeastShare = 0.004;
/// Of what the reports leave, the most that repair takes: usually, and where less could not mend a burst.
constexpr double kShareOfTheRest = 0.25;
constexpr double kShareOfTheRestForBursts = 0.5;
/// A first read that waits this long halves repair's share.
constexpr double kHalvingWaitSeconds = 5;
/// One that waits this long halves the other section's speed, since it waits for pages during a gap anyway.
constexpr double kSlowingWaitSeconds = 2;
/// In a gust of updates on a market that fits, repair may take this much of what the reports leave, and so
/// many times its usual share. A gap that is given up would cost a turn, and the pages can wait.
constexpr double kShareOfTheRestInGust = 0.6;
constexpr double kSharesInGust = 2;
constexpr double kGustFadeSeconds = 0.9;
// A report that is never mended costs every read all that it has collected. So however long first reads wait,
// repair outruns what bursts of loss take, and mends a few blocks together before they leave the window.
constexpr double kLeastSpeed = 0.2;
constexpr double kLeastBlocksMended = 3;
/// With the short sums, this speed keeps up with 30% loss. Repair has it as far as this share of the air that
/// reports leave will pay for.
constexpr double kStormSpeed = 0.5;
constexpr double kShareForStormSpeed = 0.05;
/// On a link that is declared to be milder, it makes up for the steady loss, and has this many times the
/// share of the pages' sums that is spare for bursts. With the short sums, reports then get through a grade
/// of weather in which pages take several turns.
constexpr double kSpeedForSpareSums = 3;
/// Where first reads wait for the air, each section's short sums for each row are at most so many times the
/// whole share of the pages' sums.
constexpr BySection<double> kShortSumsForSumsShare{3, 1.5};
/// Prices wait for nothing but repair, so their section keeps this speed. It has the first of these shares of
/// the link for that on a busy one, and up to the second as reports leave more.
constexpr double kLeastFirstSpeed = 1.8;
constexpr std::pair kShareForLeastFirstSpeed{0.025, 0.07};
/// Where reports would fill the air, repair keeps this speed, and publishers are refused the sooner.
constexpr double kReservedSpeed = 0.2;
/// The reserve begins once the reports leave less than this many times its full size.
constexpr double kReserveOnset = 2.5;
/// The most of repair's air and memory that the first section takes while the other wants some.
constexpr double kFirstSectionShare = 0.6;
/// Each window first gets the memory that it takes to mend a fade of this length.
constexpr double kMendedFadeSeconds = 0.7;
constexpr double kFirstWindowShare = 0.25;
/// For that the windows may grow so many times while reports come this much faster than their lasting rate.
constexpr double kMostWindowGrowth = 1.5;
constexpr double kLossGust = 1.5;
/// A terminal with no room for the market is filled with the last seconds of the air. It keeps the reports
/// and the pages, which are about this share of the link, and the window may reach back as far.
constexpr double kKeptShareOfLink = 0.87;
/// But it could cut most of those reports, and keep pages instead. A fade that the pages' sums cannot mend
/// costs whole records a turn anyway, so where steady loss leaves a smaller share of sums than this spare,
/// their window is shorter in proportion.
constexpr double kSpareSumsForWholeReach = 0.145;
/// In a small cache the windows hold this much of the reports, up to so many bytes, if the ring has room.
/// That is what it takes to mend a burst of loss at the least speeds.
constexpr double kLeastWindowSeconds = 2;
constexpr double kMostOfLeastWindow = 4e6;
constexpr double kLeastWindowOfFastLink = 0.4;  ///< In seconds of the link, where that is more.
/// Of the ring, the rest is for the equations.
constexpr double kWindowsShareOfRing = 0.9;
/// What any terminal needs besides, for models and what is arriving. It drops a window that leaves no room
/// for that, and can then mend nothing.
constexpr std::size_t kWorkingBytes = 150'000;
constexpr double kMostWindowBytes = wire::kMostRepairWindowBytes * 0.9;
/// Air is spare if the pages turn this often without it. A feed that small has the shortest cycle, so its
/// snapshots have the least time to wait for repair.
constexpr Duration kAmpleTurn = kMinCycle / 2;
/// Where a snapshot's life is hardly longer than the window, repair must be quick or a pin dies in a fade
/// that it covers. It then has this share of the link, even if the pages could use it.
constexpr double kShareForShortLives = 0.06;
/// Spare air repairs a whole window in this time. A terminal takes about as long to notice that a fade is
/// over.
constexpr double kQuickestRepairSeconds = 0.25;

/// Divides `amount` between two that want it.
BySection<double> divide(double amount, const BySection<double>& wanted,
                         double first_share = kFirstSectionShare) {
  const double first =
      std::min(wanted[kFirstSection], std::max(amount * first_share, amount - wanted[kOtherSection]));
  return {first, std::min(wanted[kOtherSection], amount - first)};
}

double total(const BySection<double>& amounts) { return amounts[kFirstSection] + amounts[kOtherSection]; }

/// The share of the pages' air that is sums, and that the declared steady loss does not use up.
double spare_sums_share(const AirSettings& settings) {
  return declared_sums_share(settings) - settings.design_loss;
}

/// How long first reads wait, less what is due to a gust of updates. That is over before more air for the
/// pages would shorten it.
Duration lasting_wait(const RepairLoad& load) {
  const double calm = std::min((load.usual_reports + 1) / (total(load.reports) + 1), 1.0);
  return from_seconds(seconds(load.first_read_wait) * calm * calm);
}

/// For both windows together, outside gusts.
double usual_window_bytes(const AirSettings& settings, const RepairLoad& load) {
  const std::size_t cache = settings.terminal_cache_bytes;
  const double most_of_least = std::max(kMostOfLeastWindow, load.link * kLeastWindowOfFastLink);
  const double kept =
      std::min(static_cast<double>(cache) / (load.link * kKeptShareOfLink), seconds(settings.repair_window));
  const double reach = std::min(spare_sums_share(settings) / kSpareSumsForWholeReach, 1.0);
  const double held = (load.lasting[kFirstSection] + load.lasting[kOtherSection] * reach) * kept;
  const double ring = std::max(lasting_wait(load) > settings.repair_window ? held : 0,
                               std::min(total(load.lasting) * kLeastWindowSeconds, most_of_least));
  const double most = std::min(kWindowsShareOfRing * static_cast<double>(most_ring_bytes(cache)),
                               static_cast<double>(most_ring_bytes(cache - std::min(cache, kWorkingBytes))));
  return std::max(static_cast<double>(most_repair_window_bytes(cache)), std::min(ring, most));
}

BySection<double> window_bytes(const AirSettings& settings, const RepairLoad& load,
                               const BySection<double>& air) {
  BySection<double> bytes{};
  for (const Section section : kSections) {
    const double reports = std::max(load.reports[section], load.latest[section]);
    // Enough sums must come before the fade's end leaves the window, and some before its start does.
    bytes[section] = reports * kMendedFadeSeconds * std::max(reports / air[section], 2.0);
  }
  const double usual = usual_window_bytes(settings, load);
  // Prices keep their window through a gust, if it is small.
  bytes[kFirstSection] = std::max(
      bytes[kFirstSection],
      std::min(load.lasting[kFirstSection] * seconds(settings.repair_window), usual * kFirstWindowShare));
  const bool gusts = std::max(total(load.reports), total(load.latest)) > total(load.lasting) * kLossGust;
  const double most = gusts ? usual * kMostWindowGrowth : usual;
  const double cut = std::min(most / (total(bytes) + 1), 1.0);
  BySection<double> wanted{};
  for (const Section section : kSections) {
    bytes[section] *= cut;
    wanted[section] = std::max(load.lasting[section] * seconds(settings.repair_window) - bytes[section], 0.0);
  }
  const double left = std::max(usual - total(bytes), 0.0);
  const BySection<double> given = divide(left, wanted);
  for (const Section section : kSections)
    bytes[section] += given[section] + (left - total(given)) / kSections.size();
  return bytes;
}

/// The air that repair keeps for each byte of reports. It is taken from publishers and not from the disks, so
/// there is none until the reports leave little more than the reserve itself.
double reserved_speed(const AirSettings& settings, const RepairLoad& load) {
  const double reports = total(load.reports);
  const double full = std::min(reports * kReservedSpeed, load.link * settings.repair_share);
  return std::clamp(kReserveOnset * full - (load.link - reports), 0.0, full) / (reports + 1);
}

/// The speed that mends a fade before it has left a window of the usual size, or zero outside such a gust.
double gust_speed(const AirSettings& settings, const RepairLoad& load) {
  const double reports = std::max(total(load.reports), total(load.latest));
  const auto cache = static_cast<double>(settings.terminal_cache_bytes);
  if (reports <= total(load.lasting) * kLossGust || load.market_bytes >= cache) return 0;
  const double most = std::min((load.link - reports) * kShareOfTheRestInGust,
                               load.link * settings.repair_share * kSharesInGust);
  return std::min(reports * kGustFadeSeconds / usual_window_bytes(settings, load), most / reports);
}

/// Whether a pin could grow too old in a fade as long as the window, or in its repair at the usual speeds.
bool has_short_lives(const AirSettings& settings, const RepairLoad& load) {
  const double turn = load.market_bytes / std::max(load.link - total(load.reports), 1.0);
  const double slower = std::min(settings.first_repair_speed, settings.other_repair_speed);
  return 2 * turn < seconds(settings.repair_window) * (1 + 1 / slower);
}

/// Raises the two sections' air towards the quickest repair, as long as together they stay within `most`.
void add_spare_air(double most, const AirSettings& settings, const RepairLoad& load, BySection<double>& air) {
  const double speed = seconds(settings.repair_window) / kQuickestRepairSeconds;
  const double spare = std::max(most - total(air), 0.0);
  BySection<double> wanted{};
  for (const Section section : kSections)
    wanted[section] = std::max(load.reports[section] * speed - air[section], 0.0);
  const BySection<double> given = divide(spare, wanted);
  for (const Section section : kSections) air[section] += given[section];
}

}  // namespace

BySection<RepairPlan> plan_repair(const AirSettings& settings, const RepairLoad& load) {
  const BySection<double> speeds{settings.first_repair_speed, settings.other_repair_speed};
  // Bursts recur, so a window that reaches over the ring is no reason to mend them more slowly.
  const auto usual_window = static_cast<double>(most_repair_window_bytes(settings.terminal_cache_bytes));
  const double burst_speed =
      kLeastBlocksMended * total(load.reports) * seconds(load.interval) / (usual_window + 1);
  const double for_bursts = total(load.reports) * burst_speed;
  BySection<double> air{};
  BySection<double> least{};
  const double left = load.link - total(load.reports);
  const double storm_speed =
      std::min({kStormSpeed, settings.design_loss + kSpeedForSpareSums * spare_sums_share(settings),
                left * kShareForStormSpeed / (total(load.reports) + 1)});
  for (const Section section : kSections) {
    const double reports = load.reports[section];
    air[section] = std::max(reports * speeds[section], load.link * kQuietShare);
    least[section] = std::min(
        air[section],
        std::max(reports * std::max({kLeastSpeed, burst_speed, storm_speed}), load.link * kLeastShare));
  }
  air[kOtherSection] = std::max(air[kOtherSection] / (1 + seconds(lasting_wait(load)) / kSlowingWaitSeconds),
                                least[kOtherSection]);
  const double price_share =
      std::max(kShareForLeastFirstSpeed.first,
               kShareForLeastFirstSpeed.second * std::pow(std::max(left / load.link, 0.0), 2));
  const double for_prices =
      std::min({air[kFirstSection], load.reports[kFirstSection] * kLeastFirstSpeed, load.link * price_share});
  least[kFirstSection] = std::max(least[kFirstSection], for_prices);
  const double most =
      std::min(load.link * settings.repair_share,
               std::max(left * kShareOfTheRest, std::min(for_bursts, left * kShareOfTheRestForBursts)));
  const double usual =
      load.link * settings.repair_share / (1 + seconds(lasting_wait(load)) / kHalvingWaitSeconds);
  least = divide(most, least);
  for (const Section section : kSections) air[section] -= least[section];
  // What is left speeds both up alike. Prices are the smaller part, and would otherwise take most of it.
  air = divide(std::max(std::min(most, usual) - total(least), 0.0), air,
               load.reports[kFirstSection] / (total(load.reports) + 1));

  const double reserved = reserved_speed(settings, load);
  for (const Section section : kSections)
    air[section] =
        std::max({least[section] + air[section], load.link * kLeastShare, load.reports[section] * reserved});
  const double spare = std::max(left - load.market_bytes / seconds(kAmpleTurn),
                                has_short_lives(settings, load) ? load.link * kShareForShortLives : 0);
  add_spare_air(std::min(most, spare), settings, load, air);
  for (const Section section : kSections)
    air[section] = std::max(
        air[section], std::max(load.reports[section], load.latest[section]) * gust_speed(settings, load));

  const BySection<double> memory = window_bytes(settings, load, air);
  BySection<RepairPlan> plans;
  for (const Section section : kSections) {
    plans[section] = {settings.repair_window,
                      static_cast<std::size_t>(std::min(memory[section], kMostWindowBytes)), air[section],
                      load.interval};
    if (seconds(lasting_wait(load)) > kSlowingWaitSeconds)
      plans[section].most_short_sums = kShortSumsForSumsShare[section] * declared_sums_share(settings);
  }
  return plans;
}

}  // namespace kestrel::broadcast
