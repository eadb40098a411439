#include "server/broadcast/air_plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace kestrel::broadcast {
namespace {

/// A model may take this long of the link, since a terminal that has just started reads nothing without it.
constexpr double kModelSeconds = 0.014;
constexpr double kLeastModelBytes = 2048;
constexpr double kMostModelBytes = 60'000;
// Of the free air, the most that models and windows take.
constexpr double kModelsShare = 0.03;
constexpr double kWindowsShare = 0.015;
/// When reports leave little, the hot disk and old values may take this many times their shares of that.
constexpr double kSharesUnderPressure = 1.6;

/// The caps on old values, unless one is set. Beyond the cache, every first read waits for the air that they
/// take.
constexpr double kRaisedHistoryShare = 0.2;
constexpr double kUsualHistoryShare = 0.1;
/// The second airing of old values needs room to run a little faster than they are made, so that it never
/// falls behind.
constexpr double kRepeatSpeed = 1.1;
/// Past this share of the link, it would cost first reads more than it gave to snapshots.
constexpr double kMostRepeatShare = 0.055;
constexpr double kMostRepeatShareBeyondCache = 0.03;
/// The same for a repeat that is not complete, which only mends fades that reports have been repaired
/// through.
constexpr double kMostPartialRepeatShare = 0.01;

/// In a feed that has no prices, a second of waiting for keys and links from power-on counts as this many
/// seconds of waiting for the rest.
constexpr double kWeightOfKeysAlone = 0.18;
/// No first read waits for either disk if the market fits with this share of the cache to spare. Keys and
/// prices then have this weight, since a valuation is the main job.
constexpr double kAmpleHeadroom = 0.125;
constexpr double kQuickDiskWeightWithHeadroom = 3;

/// Whatever their declared period, keys and prices take at least the first of these shares of the disks' air,
/// which whole records hardly feel, and at most the second.
constexpr std::pair kDeclaredPriceShare{0.03, 0.5};
/// Where all the pages air within the first of these times, whole records have little to gain from slow
/// prices, which then have at least this weight. That ends by the second.
constexpr std::pair kShortTurnSeconds{30.0, 45.0};
constexpr double kQuickDiskWeight = 0.8;

/// The page that has waited longest has yet to air. The margin for that is half of the error that terminals
/// allow for.
constexpr int kCycleMarginDivisor = 2 * kCycleErrorDivisor;

/// What a terminal spends on finding each page.
constexpr double kBytesToIndexPage = 24;
/// A page reaches a terminal about this long after its version, so the reports kept reach back that much
/// more.
constexpr double kPageLagSeconds = 1;

bool market_fits(const AirSettings& settings, const AirLoad& load) {
  return std::reduce(load.disk_bytes.begin(), load.disk_bytes.end()) <
         static_cast<double>(settings.terminal_cache_bytes);
}

/// The share is raised where that costs first reads nothing, or where snapshots would otherwise all abort. In
/// a burst that no share could carry, even a market that fits needs the air for its pages.
double history_share(const AirSettings& settings, const AirLoad& load, double for_shares) {
  const double need = std::reduce(load.old_values_now.begin(), load.old_values_now.end());
  const bool is_needed = need > kUsualHistoryShare * for_shares;
  const bool suffices = std::min(need, load.old_values_made.value_or(need)) <=
                        kRaisedHistoryShare * load.link * load.history_scale;
  return settings.history_share.value_or(
      (market_fits(settings, load) || is_needed) && suffices ? kRaisedHistoryShare : kUsualHistoryShare);
}

/// The old values of keys always air. Those of a section's fields air whole or not at all, because a snapshot
/// that lacks any of them aborts. Once they air, they go on until History has had to give some up.
HistoryPlan plan_history(double cap, bool fits, const AirLoad& load, double& need) {
  if (cap <= 0) return {};
  HistoryPlan plan{.groups = only(kKeyGroup), .air = cap};
  double need_now = 0;
  for (const Section section : kSections) {
    need_now += load.old_values_now[section];
    if ((groups_of(section) & ~load.history_groups) != 0 && need_now > cap) return plan;
    need = std::min(need + load.old_values[section], cap);
    plan.groups |= groups_of(section);
  }
  // It takes only what it needs of this.
  const double room =
      std::min(cap - need, load.link * (fits ? kMostRepeatShare : kMostRepeatShareBeyondCache));
  plan.complete = (need + load.implied) * kRepeatSpeed <= room;
  if (!plan.complete && need * kRepeatSpeed > std::min(room, load.link * kMostPartialRepeatShare))
    return plan;
  plan.repeat_air = room;
  need += need + (plan.complete ? load.implied : 0);
  return plan;
}

/// Shares the disks' air between the quick disk and the rest. Periods are in seconds.
class DiskSharing {
 public:
  DiskSharing(double air, const ByDisk<double>& bytes)
      : air_(air),
        bytes_(bytes),
        quick_(std::max(bytes[kQuickDisk], 1.0)),
        rest_(std::max(bytes[kFlatDisk] + bytes[kRowDisk], 1.0)) {}

  /// The square-root rule: a weighted sum of periods is least when each disk's period goes with the root of
  /// its size over its weight.
  [[nodiscard]] double weighted(double quick_weight) const {
    return (quick_ + std::sqrt(quick_ * rest_ / quick_weight)) / air_;
  }
  [[nodiscard]] double declared(Duration period) const {
    const auto [least, most] = kDeclaredPriceShare;
    const double whole_turn = (quick_ + rest_) / air_;
    const double asked =
        std::min(std::clamp(seconds(period), quick_ / (air_ * most), quick_ / (air_ * least)), whole_turn);
    const auto [brief, lengthy] = kShortTurnSeconds;
    return std::lerp(std::min(asked, weighted(kQuickDiskWeight)), asked,
                     std::clamp((whole_turn - brief) / (lengthy - brief), 0.0, 1.0));
  }

  /// Keys and prices never turn slower than the rest.
  void turn(double quick_period, AirPlan& plan) const {
    quick_period = std::max(std::min(quick_period, (quick_ + rest_) / air_), seconds(kShortestPeriod));
    const double rest_period = std::max(rest_ / (air_ - quick_ / quick_period), quick_period);
    for (std::size_t disk = 0; disk < kDiskCount; ++disk) {
      const double period = disk == kQuickDisk ? quick_period : rest_period;
      plan.periods[disk] = from_seconds(period);
      plan.disk_air[disk] = std::max(bytes_[disk], 1.0) / period;
    }
  }

 private:
  double air_;
  ByDisk<double> bytes_;
  double quick_;
  double rest_;
};

/// A terminal keeps the pages of one disk that aired last, with the reports since the oldest of them.
struct KeptPages {
  double air;
  double period;
  double reports;
  double window;

  [[nodiscard]] double report_bytes(double span) const {
    return reports * std::max(span + kPageLagSeconds, window);
  }
  [[nodiscard]] double bytes(double span) const { return air * span + report_bytes(span); }
  /// How many seconds of the disk fit.
  [[nodiscard]] double span_in(double room) const {
    const double span =
        std::min((room - reports * window) / air, (room - reports * kPageLagSeconds) / (air + reports));
    return std::clamp(span, 0.0, period);
  }
};

Outlook outlook_for(const AirSettings& settings, const AirLoad& load, const AirPlan& plan) {
  const auto kept = [&](Disk disk, Section section) {
    return KeptPages{plan.disk_air[disk], seconds(plan.periods[disk]), load.reports[section],
                     seconds(load.repair_window[section])};
  };
  const KeptPages quick = kept(kQuickDisk, kFirstSection);
  KeptPages flat = kept(kFlatDisk, kOtherSection);
  flat.air = std::max(flat.air - load.valued_flat_bytes / flat.period, std::min(flat.air, 1.0));
  const double room = static_cast<double>(settings.terminal_cache_bytes) - load.terminal_overhead -
                      static_cast<double>(load.pages) * kBytesToIndexPage - load.valued_flat_bytes;
  const double quick_span = quick.span_in(room - flat.report_bytes(0));
  const double flat_span = flat.span_in(room - quick.bytes(quick_span));
  Outlook outlook{
      .room_for_pages = std::max(
          room + load.valued_flat_bytes - quick.report_bytes(quick_span) - flat.report_bytes(flat_span), 0.0),
      .headroom = room - quick.bytes(quick.period) - flat.bytes(flat.period) - load.disk_bytes[kRowDisk],
      .price_wait = from_seconds(quick.period - quick_span)};
  outlook.record_wait = outlook.price_wait;
  if (load.disk_bytes[kFlatDisk] > 0)
    outlook.record_wait = std::max(outlook.record_wait, from_seconds(flat.period - flat_span));
  if (load.disk_bytes[kRowDisk] > 0) outlook.record_wait = plan.periods[kRowDisk];
  outlook.price_start = plan.periods[kQuickDisk] + from_seconds(kPageLagSeconds);
  outlook.record_start = std::ranges::max(plan.periods) + from_seconds(kPageLagSeconds);
  return outlook;
}

}  // namespace

Duration announced_cycle(Duration longest_wait) {
  return std::max(kMinCycle, longest_wait + longest_wait / kCycleMarginDivisor);
}

AirPlan plan_air(const AirSettings& settings, const AirLoad& load) {
  const double for_shares = std::min(load.link, load.free * kSharesUnderPressure);
  const double for_history = std::max(for_shares, load.free * load.history_scale);
  double old_values = 0;
  AirPlan plan{.models = load.free * kModelsShare * load.models_scale,
               .windows = load.free * kWindowsShare,
               .hot = std::max(settings.hot_share * for_shares, 1.0),
               .most_model_bytes = static_cast<std::size_t>(
                   std::clamp(load.link * kModelSeconds, kLeastModelBytes, kMostModelBytes)),
               .history = plan_history(history_share(settings, load, for_history) * for_history,
                                       market_fits(settings, load), load, old_values)};
  plan.upkeep = load.models_and_windows + old_values;
  const double others = load.models_and_windows + load.hot + old_values;
  const DiskSharing sharing(std::max(load.free - others, load.free / 8), load.disk_bytes);
  const auto turn = [&](double quick_period) {
    sharing.turn(quick_period, plan);
    plan.outlook = outlook_for(settings, load, plan);
  };
  const double needed = load.links_come_first ? sharing.weighted(kWeightOfKeysAlone)
                                              : sharing.declared(load.slowed(settings.price_period));
  turn(needed);
  const double spare =
      plan.outlook.headroom / (kAmpleHeadroom * static_cast<double>(settings.terminal_cache_bytes));
  if (spare > 0)
    turn(std::lerp(needed, std::min(needed, sharing.weighted(kQuickDiskWeightWithHeadroom)),
                   std::min(spare, 1.0)));
  return plan;
}

}  // namespace kestrel::broadcast
