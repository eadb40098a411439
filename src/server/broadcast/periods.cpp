#include "server/broadcast/periods.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>

#include "base/record/section.h"

namespace kestrel::broadcast {
namespace {

/// A wait for the first group from power-on, beside one for whole records. It is the commoner read.
constexpr double kFirstGroupWeight = 1.3;
/// From the coding of a page to its arrival.
constexpr double kTransit = 1;
/// An edit that outlives the ring takes about this many times its size on air.
constexpr double kLogExpansion = 2;
/// A second less of repair's window, beside a second more from power-on.
constexpr double kWindowWeight = 5;
/// Of the ring, the room that is best left spare for gusts of changes, and what having none of it costs.
constexpr double kReserveShare = 0.2;
constexpr double kReserveWeight = 30;

/// What is searched over: the periods of the first section and of the slowest cached group, and a factor that
/// makes busy groups turn faster than that, by the square-root rule.
using Choice = std::array<double, 3>;

double period_of(const GroupLoad& load, GroupIndex group, const Choice& choice) {
  const auto [first, slowest, busy] = choice;
  const double by_activity = busy * std::sqrt(load.bytes / std::max(load.change_rate, 1e-9));
  const double period = section_of(group) == kFirstSection ? first : slowest;
  return std::max(kShortestPeriod,
                  std::min({period, load.longest_period, std::max(load.ring - kTransit, by_activity)}));
}

/// A page needs every edit since it aired. The ring has the recent ones, and the rest are extra.
double extra_bytes(const GroupLoad& load, double period) {
  const double beyond = std::max(0.0, period + kTransit - load.ring);
  return load.change_rate * kLogExpansion * beyond * beyond / (2 * period);
}

/// Keys and a first group that are not cached turn faster by the square-root rule, so that they do not wait
/// for whole records. That fades out as they grow to a quarter of the rest, where it would gain little.
void share_uncached_air(const std::array<double, 2>& first, double other, double air, Periods& periods) {
  std::array<double, 2> ratios{1, 1};
  double bytes = other;
  for (const GroupIndex group : {kKeyGroup, kFirstGroup}) {
    if (first[group] > 0 && 4 * first[group] < other)
      ratios[group] = std::max(std::sqrt(first[group] / other), 4 * first[group] / other);
    bytes += first[group] / ratios[group];
  }
  const auto period = [&](double ratio) {
    return bytes > 0 ? std::max(kShortestPeriod, ratio * bytes / air) : 0;
  };
  periods.uncached = period(1);
  std::ranges::transform(ratios, periods.uncached_first.begin(), period);
}

/// Fills in `periods`, and returns what their waits cost. It is infinite if they need more than the air.
double cost_of(const Demand& demand, const Choice& choice, Periods& periods) {
  double room = demand.room;
  double air = demand.air;
  std::array<double, 2> uncached_first{};
  double uncached_other = 0;
  double slowest = 0;
  double reserve = 1;
  for (const GroupIndex group : demand.order) {
    const GroupLoad& load = demand.groups[group];
    reserve += kReserveShare * load.change_rate * load.ring;
    const double period = periods.cached[group] = period_of(load, group, choice);
    const double needs = load.cached_bytes + extra_bytes(load, period);
    const double share = !load.cacheable || room <= 0 ? 0 : room >= needs ? 1 : room / needs;
    periods.cached_share[group] = share;
    if (load.cacheable) room -= needs;
    air -= share * load.bytes / period;
    (load.cacheable && group <= kFirstGroup ? uncached_first[group] : uncached_other) +=
        (1 - share) * load.bytes;
    if (share > 0) slowest = std::max(slowest, period);
  }
  if (air <= 0) return INFINITY;
  periods.spare_room = std::max(room, 0.0);
  share_uncached_air(uncached_first, uncached_other, air, periods);

  // What is not cached can be taken only once its key is known.
  const double keys = periods.cached_share[kKeyGroup] < 1
                          ? std::max(periods.cached[kKeyGroup], periods.uncached_first[kKeyGroup])
                          : periods.cached[kKeyGroup];
  const double cold = std::max(slowest, keys + periods.uncached);
  const bool first_cached = demand.groups.size() <= kFirstGroup || periods.cached_share[kFirstGroup] == 1;
  const double cold_first =
      std::max(choice[0], first_cached ? keys : keys + periods.uncached_first[kFirstGroup]);
  const double warm = periods.uncached > 0 ? periods.uncached + kTransit : 0;
  return demand.first_read_weight * std::max(warm, cold - demand.warm_up) + kFirstGroupWeight * cold_first +
         cold + kReserveWeight * std::max(0.0, 1 - periods.spare_room / reserve);
}

Periods periods_for(const Demand& demand) {
  return {.cached = std::vector<double>(demand.groups.size()),
          .cached_share = std::vector<double>(demand.groups.size())};
}

/// The choice that needs least memory: quiet groups turn as slowly as they may, and busy ones get the rest.
Choice tightest(const Demand& demand, double flat) {
  const double slowest = std::max(demand.warm_up, 1.5 * flat);
  const auto air_used = [&](double busy) {
    double air = 0;
    for (const GroupIndex group : demand.order)
      air += demand.groups[group].bytes / period_of(demand.groups[group], group, {slowest, slowest, busy});
    return air;
  };
  double busy = 1e-3;
  while (air_used(busy) >= demand.air && busy < 1e6) busy *= 1.02;
  return {slowest, slowest, busy};
}

/// Searches a grid in logarithms, ever finer around the best point. The cost has ridges that descent would
/// stop on.
std::pair<double, Choice> search(const Demand& demand, Choice centre, std::initializer_list<double> steps) {
  Periods periods = periods_for(demand);
  std::pair best(cost_of(demand, centre, periods), centre);
  for (const double step : steps) {
    std::array<double, 9> factors{};
    for (std::size_t at = 0; at < factors.size(); ++at)
      factors[at] = std::pow(step, static_cast<double>(at) - 4);
    for (const double first : factors) {
      for (const double slowest : factors) {
        for (const double busy : factors) {
          const Choice choice{centre[0] * first, centre[1] * slowest, centre[2] * busy};
          best = std::min(best, {cost_of(demand, choice, periods), choice});
        }
      }
    }
    centre = best.second;
  }
  return best;
}

/// Where some pages cannot be cached anyway, a few more add a little to every wait. A planned page that a
/// gust evicts adds a turn of a slow disk to some.
Demand with_margin(Demand demand) {
  constexpr double kGustSeconds = 6;
  constexpr double kMostOfRoom = 0.03;
  double change_rate = 0;
  for (const GroupLoad& load : demand.groups) change_rate += load.change_rate;
  demand.room -= std::min(change_rate * kGustSeconds, demand.room * kMostOfRoom);
  return demand;
}

/// The same demand, if repair's windows had only this share of their length.
Demand with_windows(Demand demand, double share) {
  for (GroupLoad& load : demand.groups) {
    demand.room += load.change_rate * load.ring * (1 - share);
    load.ring *= share;
  }
  return demand;
}

}  // namespace

Periods choose_periods(const Demand& demand) {
  double bytes = 0;
  double window = 0;
  for (const GroupLoad& load : demand.groups) {
    bytes += load.bytes;
    window = std::max(window, load.ring);
  }
  const double flat = std::max(kShortestPeriod, bytes / demand.air);
  Periods chosen = periods_for(demand);
  double least = INFINITY;
  const auto consider = [&](const Demand& variant) {
    const auto [cost, choice] =
        std::min(search(variant, {flat / 4, flat, std::sqrt(flat)}, {2.0, 1.25, 1.07, 1.02}),
                 search(variant, {2 * flat, 2 * flat, 2 * flat}, {}));
    if (cost <= least) least = cost_of(variant, choice, chosen);
  };
  const Demand cautious = with_margin(demand);
  consider(cautious);
  // A cold read takes what is not cached only after its key, so keys may be worth a disk of their own.
  if (chosen.uncached > 0) {
    Demand quick_keys = cautious;
    quick_keys.groups[kKeyGroup].longest_period = flat * std::sqrt(demand.groups[kKeyGroup].bytes / bytes);
    consider(quick_keys);
  }

  // A market may still fit without the margin, by choices too few for that grid to find. If there are none, a
  // shorter window may make some: an edit that has left the ring is kept only until its page comes round.
  for (const double share : {1.0, 0.9, 0.8, 0.7, 0.6}) {
    const Demand shortened = with_windows(demand, share);
    const Choice start = tightest(shortened, flat);
    Periods periods = periods_for(demand);
    if (std::isinf(cost_of(shortened, start, periods)) || periods.uncached > 0) continue;
    const auto [cost, choice] = search(shortened, start, {1.35, 1.1, 1.1, 1.03});
    const double with_window = cost + kWindowWeight * window * (1 - share);
    if (with_window >= least && chosen.uncached == 0) break;
    if (with_window >= least) continue;
    least = with_window;
    cost_of(shortened, choice, periods);
    periods.window_share = share;
    chosen = std::move(periods);
  }
  return chosen;
}

}  // namespace kestrel::broadcast
