#include "terminal/valuation/valuer.h"

#include <algorithm>

#include "terminal/valuation/wording.h"

namespace kestrel::valuation {
namespace {

constexpr auto kNamesInterval = std::chrono::seconds(5);
constexpr std::size_t kMaxRates = 1000;

std::vector<std::string> instrument_keys(const Portfolio& portfolio) {
  std::vector<std::string> keys;
  for (const Holding& holding : portfolio.holdings) {
    if (holding.kind == Holding::Kind::kInstrument) keys.push_back(holding.key);
  }
  return keys;
}

}  // namespace

Valuer::Valuer(Terminal& terminal, Portfolio portfolio, ValuerOptions options)
    : terminal_(terminal), portfolio_(std::move(portfolio)), options_(std::move(options)) {
  options_.currency = holdings_file::currency_code(options_.currency);
  if (options_.at) snapshot_ = terminal_.pin(options_.at);
}

auto Valuer::under_current_rules(const Wait& wait, const auto& read) {
  for (;;) {
    try {
      auto result = read();
      if (!follow_rules(wait)) return result;
    } catch (const Refused&) {
      // A rebuilt feed may lack a field that the old rules named.
      if (!follow_rules(wait)) throw;
    }
  }
}

Valuation Valuer::value(const Wait& wait) {
  follow_rules(wait);
  const auto read = [&] {
    // The numbers must not age while the names come by, and a pinned time must not be missed for them.
    if (!snapshot_) collect_names(wait);
    return snapshot_ ? snapshot_->read(request_, wait) : prices_.value().read(wait);
  };
  for (;;) {
    if (std::optional<Valuation> valuation = complete(under_current_rules(wait, read)))
      return std::move(*valuation);
  }
}

std::optional<ValuationUpdate> Valuer::next(const Wait& wait) {
  const auto read = [&] { return prices_.value().next(wait); };
  try {
    follow_rules(wait);
    while (std::optional<WatchUpdate> update = under_current_rules(wait, read)) {
      if (!update->answer) return ValuationUpdate{update->progress};
      if (std::optional<Valuation> valuation = complete(*update->answer))
        return ValuationUpdate{update->progress, std::move(valuation)};
    }
  } catch (const Unavailable& unavailable) {
    return ValuationUpdate{unavailable.progress()};
  }
  return {};
}

bool Valuer::follow_rules(const Wait& wait) {
  FeedInfo feed = terminal_.feed(wait);
  if (feed_ && feed.valuation == feed_->valuation && feed.fields == feed_->fields) return false;
  feed_.reset();
  rules_ = pricing_rules(feed, options_.prices);
  request_ = {.keys = instrument_keys(portfolio_), .fields = rules_.fields()};
  prices_ = terminal_.watch(request_);
  names_watch_.reset();
  names_.clear();
  names_due_ = {};
  try {
    if (options_.names && !rules_.name.empty())
      names_watch_ = terminal_.watch({.keys = request_.keys, .fields = std::vector{rules_.name}});
  } catch (const Refused&) {
    names_watch_.reset();  // The cache has room for the numbers alone.
  }
  feed_ = std::move(feed);
  return true;
}

std::optional<Valuation> Valuer::complete(const Answer& answer) {
  Valuation valuation = value_portfolio(portfolio_, rules_, answer, options_.currency);
  if (ask_for_rates(valuation)) return {};
  collect_names(Wait(std::chrono::seconds(0)));
  add_names(valuation);
  return valuation;
}

bool Valuer::ask_for_rates(const Valuation& valuation) {
  if (rules_.rate_key.empty() || valuation.conversions.size() > kMaxRates) return false;
  const std::size_t asked = request_.keys.size();
  for (const Conversion& conversion : valuation.conversions) {
    if (conversion.rate || conversion.from.empty()) continue;
    std::string key = rules_.rate_key_for(conversion.from, conversion.to);
    // Rates follow the instruments, and a pair may also be held as an instrument.
    const auto rates = request_.keys.begin() +
                       std::ranges::count(portfolio_.holdings, Holding::Kind::kInstrument, &Holding::kind);
    if (std::find(rates, request_.keys.end(), key) == request_.keys.end())
      request_.keys.push_back(std::move(key));
  }
  if (request_.keys.size() == asked) return false;
  prices_ = terminal_.watch(request_);
  return true;
}

void Valuer::collect_names(const Wait& wait) {
  if (!names_watch_ || Wait::Clock::now() < names_due_) return;
  try {
    names_ = names_watch_->read(wait).records;
    names_due_ = Wait::Clock::now() + kNamesInterval;
  } catch (const Unavailable&) {
    return;  // Asked again next time.
  } catch (const Refused&) {
    names_watch_.reset();
  }
}

void Valuer::add_names(Valuation& valuation) const {
  auto record = names_.begin();
  for (Position& position : valuation.positions) {
    if (record == names_.end()) return;
    if (position.holding->kind != Holding::Kind::kInstrument) continue;
    if (record->present) position.matched_name = to_text(record->cells.front());
    ++record;
  }
}

}  // namespace kestrel::valuation
