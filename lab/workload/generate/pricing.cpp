#include "lab/workload/generate/pricing.h"

#include <numbers>

namespace kestrel::lab::generate {
namespace {

constexpr double kInterestRate = 0.04;

double normal_share(double deviations) { return std::erfc(-deviations / std::numbers::sqrt2) / 2; }

/// Black and Scholes, with a smile.
double option_value(const Family& family, const Instrument& option, double spot, double years) {
  const double strike = static_cast<double>(option.strike) * std::exp(-kInterestRate * years);
  const double moneyness = std::log(spot / strike);
  const double spread = family.volatility * (1 + 0.3 * moneyness + moneyness * moneyness) * std::sqrt(years);
  const double upper = moneyness / spread + spread / 2;
  const double call = spot * normal_share(upper) - strike * normal_share(upper - spread);
  return std::max(0.0, option.kind == Kind::kCall ? call : call - spot + strike);
}

double bond_value(const Family& family, const Instrument& bond, double spot, double years) {
  const double yield = kInterestRate + family.volatility / 20 * std::pow(family.spot / spot, 0.2);
  const double discount = std::exp(-yield * years);
  return static_cast<double>(bond.strike) * (1 - discount) / yield + 100 * kUnit * discount;
}

}  // namespace

double fair_value(const Family& family, const Instrument& instrument, double spot) {
  const double years = (instrument.expiry - kToday) / 365.0;
  if (instrument.is_option()) return option_value(family, instrument, spot, years);
  if (instrument.kind == Kind::kBond) return bond_value(family, instrument, spot, years);
  return instrument.kind == Kind::kFuture ? spot * std::exp(kInterestRate * years) : spot;
}

std::int64_t tick_size(const Family& family, const Instrument& instrument, double price) {
  if (instrument.kind == Kind::kBond) return 10;
  if (instrument.kind == Kind::kFuture) return family.penny_ticks ? 100 : 250;
  if (!instrument.is_option()) return price < kUnit ? 1 : 100;
  if (family.penny_ticks) return price < 3 * kUnit ? 100 : 500;
  return price < 3 * kUnit ? 500 : 1000;
}

std::int64_t nearest_tick(const Family& family, const Instrument& instrument, double price) {
  const std::int64_t tick = tick_size(family, instrument, price);
  return std::max<std::int64_t>(1, std::llround(price / static_cast<double>(tick))) * tick;
}

std::int64_t random_size(Random& random, Kind kind) {
  if (kind == Kind::kShare || kind == Kind::kFund) {
    return random.chance(0.8) ? 100 * std::llround(1 + random.log_normal(3, 1.2)) : random.between(1, 999);
  }
  if (kind == Kind::kBond) return 1000 * std::llround(1 + random.log_normal(50, 1.2));
  return std::llround(1 + random.log_normal(30, 1.3));
}

void requote(Random& random, const Family& family, Instrument& instrument) {
  const double value = fair_value(family, instrument, family.spot);
  const std::int64_t tick = tick_size(family, instrument, value);
  const double half_spread =
      value * (instrument.is_option() ? 0.012 : 0.0006) + 0.4 * static_cast<double>(tick);
  const auto bid = static_cast<std::int64_t>(value - random.log_normal(half_spread, 0.5));
  const auto ask = static_cast<std::int64_t>(value + random.log_normal(half_spread, 0.5));
  instrument.live[kBid] = std::max<std::int64_t>(0, bid / tick * tick);
  instrument.live[kAsk] = (ask / tick + 1) * tick;
}

void stamp(Random& random, const Venue& venue, LiveValues& live, std::int64_t time) {
  const double seconds = static_cast<double>(time - kSessionOpen) / 1e9;
  // Venues are busiest at the open, and their pace wanders.
  const double paced_seconds = seconds + 2000 * std::log1p(seconds / 600) + 20 * std::sin(seconds / 47);
  const std::int64_t sequence = std::llround(paced_seconds * venue.messages_per_s);
  live[kSequence] = std::max(live[kSequence] + 1, sequence);
  live[kExchangeTime] = std::max(live[kExchangeTime] + 1, time);
  live[kReceiveTime] = time + std::llround(venue.latency_ns + random.log_normal(40e3, 0.8));
}

}  // namespace kestrel::lab::generate
