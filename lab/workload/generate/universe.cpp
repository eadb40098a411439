#include "lab/workload/generate/universe.h"

#include <set>
#include <unordered_set>
#include <utility>

#include "lab/workload/generate/naming.h"
#include "lab/workload/generate/pricing.h"

namespace kestrel::lab::generate {
namespace {

// These two give the skew of a day of Nasdaq quotes.
constexpr double kFamilySkew = 1.2;
constexpr double kMemberSkew = 1.3;

constexpr int kFirstFriday = kToday + 4;
constexpr std::array kExpiryWeeks = {1, 6, 10, 23, 36, 0, 2, 14, 49, 3, 54, 4, 19, 75, 106, 27};

using Members = std::vector<Instrument>;

void add_dated(Random& random, Members& members, Kind kind, std::size_t count) {
  std::set<int> expiries;
  while (expiries.size() < count) {
    const int month = kind == Kind::kBond ? random.between(3, 360) : static_cast<int>(expiries.size());
    expiries.insert(kToday + 12 + month * 3044 / 100 + (kind == Kind::kBond ? random.between(-3, 3) : 0));
  }
  for (const int expiry : expiries) {
    const std::int64_t coupon = kind == Kind::kBond ? random.between(8, 72) * kUnit / 8 : 0;
    members.push_back({.kind = kind, .expiry = expiry, .strike = coupon});
  }
}

std::vector<std::int64_t> strikes_around(Random& random, double spot) {
  std::int64_t step = kUnit / 2;
  for (const std::int64_t wider : {10'000, 25'000, 50'000, 100'000, 250'000}) {
    if (spot > 25.0 * static_cast<double>(wider)) step = wider;
  }
  const std::int64_t middle = std::llround(spot / static_cast<double>(step));
  const int reach = random.between(4, 22);
  std::vector<std::int64_t> strikes;
  for (std::int64_t steps = std::max<std::int64_t>(1, middle - reach); steps <= middle + reach; ++steps) {
    if (std::abs(steps - middle) < 8 || steps % 2 == 0 || random.chance(0.2)) strikes.push_back(steps * step);
  }
  return strikes;
}

void add_chain(Random& random, Members& members, const Family& family) {
  const std::set<int> weeks(kExpiryWeeks.begin(), kExpiryWeeks.begin() + 2 +
                                                      random.favourite(std::array{2, 3, 4, 1, 6, 8, 10, 14}));
  for (const int week : weeks) {
    const bool listed = !random.chance(0.04);
    const std::vector<std::int64_t> strikes = strikes_around(random, family.spot);
    for (const Kind kind : {Kind::kCall, Kind::kPut}) {
      for (const std::int64_t strike : strikes) {
        members.push_back(
            {.kind = kind, .listed = listed, .expiry = kFirstFriday + 7 * week, .strike = strike});
      }
    }
  }
}

Members members_of(Random& random, const Family& family) {
  if (random.chance(0.45)) return {{.kind = Kind::kFund}};
  Members members = {{.kind = Kind::kShare}};
  if (random.chance(0.25)) add_dated(random, members, Kind::kBond, 1 + std::llround(random.exponential(8)));
  if (random.chance(0.03)) add_dated(random, members, Kind::kFuture, random.between(4, 18));
  if (family.spot > 3 * kUnit && random.chance(0.06)) add_chain(random, members, family);
  return members;
}

void add_trading(Random& random, const Family& family, Instrument& instrument) {
  const double earlier_spot = random.log_normal(family.spot, family.volatility / 60);
  instrument.live[kLast] = nearest_tick(family, instrument, fair_value(family, instrument, earlier_spot));
  const double swing =
      static_cast<double>(instrument.live[kLast]) * family.volatility / (instrument.is_option() ? 8 : 60);
  const auto beyond_last = [&](double distance) {
    return nearest_tick(family, instrument, static_cast<double>(instrument.live[kLast]) + distance);
  };
  instrument.live[kHigh] = std::max(instrument.live[kLast], beyond_last(random.exponential(swing)));
  instrument.live[kLow] = std::min(instrument.live[kLast], beyond_last(-random.exponential(swing)));
  instrument.live[kLastSize] = random_size(random, instrument.kind);
  const double trades = random.log_normal(20 * family.activity * instrument.activity, 0.7);
  instrument.live[kVolume] = instrument.live[kLastSize] +
                             std::llround(trades * static_cast<double>(random_size(random, instrument.kind)));
}

void open_books(Random& random, const Family& family, std::span<Instrument> members) {
  constexpr auto kSession = static_cast<double>(kRunStart - kSessionOpen);
  const double previous_spot = random.log_normal(family.spot, family.volatility / 16);
  for (Instrument& member : members) {
    member.activity = random.log_normal(member.expiry == 0 ? 1.5 : 1, kMemberSkew);
    member.halted = random.chance(0.002);
    member.previous_close = nearest_tick(family, member, fair_value(family, member, previous_spot));
    if (member.is_option() || member.kind == Kind::kFuture) {
      member.open_interest = std::llround(random.log_normal(300 * member.activity, 1.2));
    }
    requote(random, family, member);
    member.live[kBidSize] = random_size(random, member.kind);
    member.live[kAskSize] = random_size(random, member.kind);
    member.live[kLast] = member.live[kHigh] = member.live[kLow] = member.live[kLastSize] = -1;
    if (random.chance(member.expiry == 0 ? 0.98 : 0.75)) add_trading(random, family, member);
    const double age = std::fmod(random.exponential(600e9 / (family.activity * member.activity)), kSession);
    stamp(random, kVenues[family.venue], member.live, kRunStart - 100'000'000 - std::llround(age * 0.999));
  }
}

/// Draws until the text is new.
template <typename Draw>
std::string distinct(std::unordered_set<std::string>& taken, Draw draw) {
  for (;;) {
    if (std::string text = draw(); taken.insert(text).second) return text;
  }
}

}  // namespace

Universe make_universe(Random& random, std::size_t records) {
  std::vector<std::pair<Family, Members>> drawn;
  std::unordered_set<std::string> taken;
  for (std::size_t listed = 0; listed < records;) {
    Family family{.ticker = distinct(taken, [&] { return random_ticker(random); })};
    family.stem = distinct(taken, [&] { return random_stem(random, family.ticker); });
    family.venue = random.favourite(std::array{0, 1, 2, 3, 4, 5, 6, 7, 8, 9});
    family.spot = std::min(random.log_normal(35 * kUnit, 1.2), 5000.0 * kUnit);
    family.volatility = random.log_normal(0.35, 0.35);
    family.activity = random.log_normal(1, kFamilySkew);
    family.penny_ticks = random.chance(0.6);
    Members members = members_of(random, family);
    members.resize(std::min(members.size(), records - listed));
    family.ending = random_ending(random, members.front().kind);
    open_books(random, family, members);
    listed += std::ranges::count(members, true, &Instrument::listed);
    drawn.emplace_back(std::move(family), std::move(members));
  }
  std::ranges::sort(drawn, {}, [](const auto& entry) -> const std::string& { return entry.first.ticker; });

  Universe universe;
  for (auto& [family, members] : drawn) {
    family.begin = universe.instruments.size();
    for (Instrument& member : members) member.family = static_cast<std::uint32_t>(universe.families.size());
    std::ranges::copy(std::exchange(members, {}), std::back_inserter(universe.instruments));
    family.end = universe.instruments.size();
    universe.families.push_back(std::move(family));
  }
  return universe;
}

double draw_interest(Random& random, const Family& family, const Instrument& instrument) {
  const double following =
      std::sqrt(family.activity * instrument.activity) * (instrument.expiry == 0 ? 8 : 1);
  return random.log_normal(following, 1.6);
}

}  // namespace kestrel::lab::generate
