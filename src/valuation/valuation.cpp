#include "valuation/valuation.h"

#include <algorithm>

namespace kestrel {
namespace {

/// Reads records by the rules.
class Pricer {
 public:
  Pricer(const PricingRules& rules, const Answer& answer) : rules_(rules) {
    for (const std::string& field : rules.prices) prices_.push_back(answer.column(field));
    if (!rules.currency.empty()) currency_ = answer.column(rules.currency);
    if (!rules.multiplier.empty()) multiplier_ = answer.column(rules.multiplier);
  }

  void value(const Record& record, Position& position) const {
    if (!record.present) {
      position.problem = "not in the feed";
      return;
    }
    find_price(record, position);
    if (currency_) position.currency = to_text(record.cells[*currency_]);
    if (position.currency.empty()) position.currency = rules_.default_currency;
    if (multiplier_) position.multiplier = Amount::of(record.cells[*multiplier_]);
    if (!position.multiplier || !position.multiplier->positive())
      position.multiplier = rules_.default_multiplier;
    if (!position.price) {
      position.problem = "no price";
    } else if (multiplier_ && !position.multiplier) {
      position.problem = "no multiplier";
    } else if (currency_ && position.currency.empty()) {
      position.problem = "no currency";
    } else if (const std::string& stated = position.holding->market_currency;
               !stated.empty() && !position.currency.empty() && stated != position.currency) {
      position.problem = "in " + position.currency + ", not " + stated + ": give an alias";
    } else {
      Amount value = position.holding->quantity;
      value *= *position.price;
      if (position.multiplier) value *= *position.multiplier;
      position.value = std::move(value);
    }
  }

  [[nodiscard]] std::optional<Amount> rate(const Record& record) const {
    Position quote;
    if (record.present) find_price(record, quote);
    return quote.price && quote.price->positive() ? quote.price : std::nullopt;
  }

 private:
  void find_price(const Record& record, Position& position) const {
    for (std::size_t choice = 0; choice < prices_.size(); ++choice) {
      std::optional<Amount> price = Amount::of(record.cells[prices_[choice]]);
      if (!price || std::ranges::find(rules_.no_values, *price) != rules_.no_values.end()) continue;
      position.price = std::move(price);
      position.price_field = rules_.prices[choice];
      return;
    }
  }

  const PricingRules& rules_;
  std::vector<std::size_t> prices_;
  std::optional<std::size_t> currency_;
  std::optional<std::size_t> multiplier_;
};

using Totals = std::map<std::string, Total>;

void add(Totals& totals, const std::string& currency, const Amount& value, std::size_t positions) {
  Total& total = totals[currency];
  total.currency = currency;
  total.value += value;
  total.positions += positions;
}

Totals convert(const Totals& totals, const std::string& currency,
               const std::function<std::optional<Amount>(const std::string&)>& rate_from,
               std::vector<Conversion>& conversions) {
  Totals converted;
  for (const auto& [from, total] : totals) {
    const bool foreign = from != currency;
    const std::optional<Amount> rate = foreign && !from.empty() ? rate_from(from) : std::nullopt;
    if (foreign) conversions.push_back({from, currency, rate});
    Amount value = total.value;
    if (rate) value *= *rate;
    add(converted, rate ? currency : from, value, total.positions);
  }
  return converted;
}

}  // namespace

Valuation value_portfolio(const Portfolio& portfolio, const PricingRules& rules, const Answer& answer,
                          const std::string& currency) {
  const Pricer pricer(rules, answer);
  Valuation valuation{.stamp = answer.stamp};
  valuation.positions.reserve(portfolio.holdings.size());
  Totals totals;
  auto record = answer.records.begin();
  for (const Holding& holding : portfolio.holdings) {
    Position& position =
        valuation.positions.emplace_back(Position{.holding = &holding, .problem = holding.doubt});
    if (holding.kind == Holding::Kind::kInstrument) pricer.value(*record++, position);
    if (holding.kind == Holding::Kind::kCash)
      std::tie(position.currency, position.value) = std::tie(holding.key, holding.quantity);
    if (position.value) {
      add(totals, position.currency, *position.value, 1);
    } else {
      ++valuation.unvalued;
    }
  }
  const auto rate_from = [&](const std::string& from) {
    const auto found =
        std::ranges::find(record, answer.records.end(), rules.rate_key_for(from, currency), &Record::key);
    return found == answer.records.end() ? std::nullopt : pricer.rate(*found);
  };
  if (!currency.empty()) totals = convert(totals, currency, rate_from, valuation.conversions);
  for (auto& [code, total] : totals) valuation.totals.push_back(std::move(total));
  std::ranges::stable_sort(valuation.totals, std::greater(), &Total::positions);
  return valuation;
}

}  // namespace kestrel
