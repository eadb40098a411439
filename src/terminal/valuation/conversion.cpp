#include "terminal/valuation/conversion.h"

#include <fmt/core.h>

#include "terminal/valuation/cells.h"

namespace kestrel::valuation {
namespace {

struct RateFactor {
  std::string name;
  Amount amount;
  bool divides = false;
  bool is_pair = false;
};
using RateFactors = std::vector<RateFactor>;

class RateSearch {
 public:
  RateSearch(const PricingRules& rules, const std::function<PairQuote(const std::string&)>& quote_of,
             std::vector<std::string>& wanted_keys)
      : rules_(rules), quote_of_(quote_of), wanted_keys_(wanted_keys) {}

  std::optional<RateFactors> between(const std::string& from, const std::string& to) {
    if (const std::optional<RateFactor> own = pair(from, to)) return {{*own}};
    RateFactors units;
    const std::string source = major_of(from, true, units);
    const std::string target = major_of(to, false, units);
    std::optional<RateFactors> factors = between_majors(source, target);
    if (factors) factors->insert(factors->end(), units.begin(), units.end());
    return factors;
  }

 private:
  std::optional<RateFactor> pair(const std::string& from, const std::string& to) {
    for (const bool inverse : {false, true}) {
      const std::string key = rules_.rate_key_for(inverse ? to : from, inverse ? from : to);
      const PairQuote quote = quote_of_(key);
      if (quote.price) return RateFactor{key, *quote.price, inverse, true};
      if (!quote.was_read) wanted_keys_.push_back(key);
    }
    return std::nullopt;
  }

  std::optional<RateFactors> between_majors(const std::string& from, const std::string& to) {
    if (currency_code(from) == currency_code(to)) return RateFactors();
    if (const std::optional<RateFactor> own = pair(from, to)) return {{*own}};
    const std::string& middle = rules_.cross_currency;
    if (middle.empty() || middle == from || middle == to) return std::nullopt;
    const std::optional<RateFactor> first = pair(from, middle);
    const std::optional<RateFactor> second = pair(middle, to);
    if (!first || !second) return std::nullopt;
    return {{*first, *second}};
  }

  std::string major_of(const std::string& currency, bool divides, RateFactors& units) const {
    for (const MinorUnit& unit : rules_.minor_units) {
      if (currency_code(unit.name) != currency_code(currency)) continue;
      units.push_back({unit.in_major.text(), unit.in_major, divides});
      return unit.major;
    }
    return currency;
  }

  const PricingRules& rules_;
  const std::function<PairQuote(const std::string&)>& quote_of_;
  std::vector<std::string>& wanted_keys_;
};

void work_out(const RateFactors& factors, Conversion& conversion) {
  Amount dividend(Decimal{1, 0});
  Amount divisor = dividend;
  std::string method = "1";
  for (const RateFactor& factor : factors) {
    (factor.divides ? divisor : dividend) *= factor.amount;
    method += (factor.divides ? " / " : " x ") + factor.name;
    if (factor.is_pair) conversion.pairs.push_back(factor.name);
  }
  if (!factors.empty() && !factors.front().divides) method.erase(0, std::string_view("1 x ").size());
  const bool divides = std::ranges::any_of(factors, &RateFactor::divides);
  Amount rate = divides ? dividend.divided_by(divisor, Conversion::kRateDigits) : dividend;
  conversion.rate = rate;
  if ((rate *= divisor) != dividend) method += fmt::format(", rounded to {} digits", Conversion::kRateDigits);
  conversion.method = std::move(method);
}

}  // namespace

Conversion find_conversion(const std::string& from, const std::string& to, const PricingRules& rules,
                           const std::function<PairQuote(const std::string& key)>& quote_of) {
  Conversion conversion{from, to};
  if (from.empty()) {
    conversion.problem = "the feed does not say which currency these prices are in";
    return conversion;
  }
  const std::function<PairQuote(const std::string&)> no_quote = [](const std::string& /*key*/) {
    return PairQuote{true, {}, "the feed's schema has no rate_key to say which records are exchange rates"};
  };
  const auto& quotes = rules.rate_key.empty() ? no_quote : quote_of;
  const std::string own_key = rules.rate_key_for(from, to);
  const PairQuote own = quotes(own_key);
  conversion.rate = own.price;
  if (own.price) conversion.pairs = {own_key};
  // A feed that quotes the pair is asked for nothing else.
  if (!own.was_read) conversion.wanted_keys = {own_key};
  if (own.was_read && !own.price) {
    if (const auto factors = RateSearch(rules, quotes, conversion.wanted_keys).between(from, to))
      work_out(*factors, conversion);
  }
  if (!conversion.rate) conversion.problem = own.problem;
  return conversion;
}

}  // namespace kestrel::valuation
