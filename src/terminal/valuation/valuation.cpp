#include "terminal/valuation/valuation.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <span>

#include "base/record/basics.h"
#include "base/record/text.h"
#include "terminal/valuation/cross_check.h"
#include "terminal/valuation/wording.h"

namespace kestrel::valuation {
namespace {

/// How the file's currency or multiplier contradicts the feed's. Empty if neither does.
std::string contradiction(const Position& position) {
  const Stated& stated = position.holding->stated;
  if (!stated.currency.empty() && stated.currency != holdings_file::currency_code(position.currency))
    return "in " + position.currency + ", not " + stated.currency + ": give an alias";
  const Amount multiplier = position.multiplier.value_or(Amount(Decimal{1, 0}));
  if (stated.multiplier && stated.multiplier != multiplier)
    return fmt::format("the file's multiplier is {}, but the feed's is {}", stated.multiplier->text(),
                       multiplier.text());
  return {};
}

/// Reads records by the rules.
class Pricer {
 public:
  Pricer(const PricingRules& rules, const Answer& answer) : rules_(rules) {
    for (const std::string& field : rules.prices) prices_.push_back(answer.column(field));
    if (!rules.currency.empty()) currency_ = answer.column(rules.currency);
    if (!rules.multiplier.empty()) multiplier_ = answer.column(rules.multiplier);
    if (std::ranges::count(answer.fields, rules.name, &FieldInfo::name) > 0)
      name_ = answer.column(rules.name);
  }

  void value(const Record& record, Position& position) const {
    if (!record.present) {
      position.problem = "not in the feed";
      return;
    }
    if (name_) position.matched_name = to_text(record.cells[*name_]);
    position.lacks_name = !name_ && !rules_.name.empty();
    find_price(record, position);
    if (currency_) position.currency = to_text(record.cells[*currency_]);
    if (position.currency.empty()) position.currency = rules_.default_currency;
    if (multiplier_) position.multiplier = Amount::of(record.cells[*multiplier_]);
    if (!position.multiplier || !position.multiplier->positive()) {
      position.multiplier = rules_.default_multiplier;
      position.multiplier_is_missing = multiplier_.has_value();
    }
    if (!position.price) {
      position.problem = "no price";
    } else if (multiplier_ && !position.multiplier) {
      position.problem = "no multiplier";
    } else if (currency_ && position.currency.empty()) {
      position.problem = "no currency";
    } else {
      multiply(position);
    }
  }

  [[nodiscard]] std::optional<Amount> rate(const Record& record) const {
    Position quote;
    if (record.present) find_price(record, quote);
    return quote.price && quote.price->positive() ? quote.price : std::nullopt;
  }

 private:
  /// Where the feed has no currency or no multiplier, the file's stand.
  static void multiply(Position& position) {
    const Holding& holding = *position.holding;
    if (position.currency.empty()) position.currency = holding.stated.currency;
    if (!position.multiplier) position.multiplier = holding.stated.multiplier;
    Amount value = holding.quantity;
    value *= *position.price;
    if (position.multiplier) value *= *position.multiplier;
    position.problem = contradiction(position);
    if (position.problem.empty()) position.value = std::move(value);
  }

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
  std::optional<std::size_t> name_;
};

/// A file that writes every amount with "$" means the dollar that all its instruments are priced in.
void name_dollars(std::vector<Position>& positions) {
  const auto is_unnamed = [](const Position& position) {
    return position.holding->kind == Holding::Kind::kCash && position.currency == "$";
  };
  if (std::ranges::none_of(positions, is_unnamed)) return;
  std::set<std::string> currencies;
  for (const Position& position : positions) {
    if (position.value && !is_unnamed(position)) currencies.insert(position.currency);
  }
  const bool known =
      currencies.size() == 1 &&
      holdings_file::is_one_of(*currencies.begin(), {"USD", "CAD", "AUD", "NZD", "HKD", "SGD"});
  for (Position& position : positions) {
    if (!is_unnamed(position)) continue;
    position.currency = known ? *currencies.begin() : "";
    if (known) continue;
    position.value.reset();
    position.problem = "cash in which dollars? Give an alias such as cash:USD";
  }
}

/// One price cannot be in two currencies. This can only come about in a feed that names none.
void doubt_two_currencies(std::vector<Position>& positions) {
  std::map<std::string_view, std::set<std::string_view>> currencies;
  for (const Position& position : positions) {
    if (position.price && !position.currency.empty())
      currencies[position.holding->key].insert(position.currency);
  }
  for (Position& position : positions) {
    if (!position.price || currencies[position.holding->key].size() < 2) continue;
    position.value.reset();
    position.problem = "one symbol in two currencies, and the feed names none";
  }
}

using Totals = std::map<std::string, Total>;

void add(Totals& totals, const std::string& currency, const Amount& value, std::size_t positions) {
  Total& total = totals[currency];
  total.currency = currency;
  total.value += value;
  total.positions += positions;
}

std::vector<Total> largest_first(const Totals& totals, const std::string& wanted_currency) {
  std::vector<Total> list;
  for (const auto& [currency, total] : totals) list.push_back(total);
  std::ranges::stable_sort(list, std::greater(), [&](const Total& total) {
    return std::pair(!wanted_currency.empty() && total.currency == wanted_currency,
                     std::abs(total.value.approximate()));
  });
  return list;
}

/// Looks for the rate among `rates`, the records that follow the instruments.
Conversion find_conversion(const std::string& from, const std::string& to, const PricingRules& rules,
                           const Pricer& pricer, std::span<const Record> rates) {
  Conversion conversion{from, to};
  if (from.empty()) {
    conversion.problem = "neither the feed nor the file says which currency these prices are in";
  } else if (rules.rate_key.empty()) {
    conversion.problem = "the feed's schema has no rate_key to say which records are exchange rates";
  } else {
    const std::string key = rules.rate_key_for(from, to);
    const auto found = std::ranges::find(rates, key, &Record::key);
    if (found != rates.end()) conversion.rate = pricer.rate(*found);
    if (!conversion.rate) conversion.problem = "the feed has no price for " + in_quotes(key);
  }
  return conversion;
}

Totals convert(const Totals& totals, const std::string& currency,
               const std::function<Conversion(const std::string&)>& conversion_from,
               std::vector<Conversion>& conversions) {
  Totals converted;
  for (const auto& [from, total] : totals) {
    const std::optional<Amount> rate =
        holdings_file::currency_code(from) == holdings_file::currency_code(currency)
            ? std::nullopt
            : conversions.emplace_back(conversion_from(from)).rate;
    Amount value = total.value;
    if (rate) value *= *rate;
    add(converted, rate ? currency : from, value, total.positions);
  }
  return converted;
}

}  // namespace

Duration age_now(const Stamp& stamp) {
  return stamp.age + (stamp.given == BootTime() ? Duration() : BootClock::now() - stamp.given);
}

Valuation value_portfolio(const Portfolio& portfolio, const PricingRules& rules, const Answer& answer,
                          const std::string& currency) {
  const Pricer pricer(rules, answer);
  Valuation valuation{.stamp = answer.stamp, .convertible = !rules.rate_key.empty()};
  valuation.positions.reserve(portfolio.holdings.size());
  Totals totals;
  auto record = answer.records.begin();
  for (const Holding& holding : portfolio.holdings) {
    Position& position =
        valuation.positions.emplace_back(Position{.holding = &holding, .problem = holding.doubt});
    if (holding.kind == Holding::Kind::kInstrument) pricer.value(*record++, position);
    if (holding.kind == Holding::Kind::kCash)
      std::tie(position.currency, position.value) = std::tie(holding.key, holding.quantity);
  }
  cross_check(valuation.positions, portfolio.totals, answer.stamp.time);
  if (rules.currency.empty() && rules.default_currency.empty()) doubt_two_currencies(valuation.positions);
  name_dollars(valuation.positions);
  for (const Position& position : valuation.positions) {
    if (position.value) {
      add(totals, position.currency, *position.value, 1);
    } else {
      ++valuation.unvalued;
    }
  }
  const auto conversion_from = [&](const std::string& from) {
    return find_conversion(from, currency, rules, pricer, {record, answer.records.end()});
  };
  valuation.subtotals = largest_first(totals, currency);
  if (!currency.empty()) totals = convert(totals, currency, conversion_from, valuation.conversions);
  valuation.totals = largest_first(totals, currency);
  return valuation;
}

}  // namespace kestrel::valuation
