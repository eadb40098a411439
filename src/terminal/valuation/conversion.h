// Finds the rate between two currencies among the pairs that the feed quotes.
#pragma once

#include <functional>

#include "terminal/valuation/pricing_rules.h"

namespace kestrel::valuation {

struct Conversion {
  /// A rate that takes a division is rounded to this many significant digits, once and half away from zero.
  static constexpr unsigned kRateDigits = 15;

  std::string from;
  std::string to;
  std::optional<Amount> rate;  ///< Without one, `from` is totalled apart.
  std::string problem;         ///< Why there is no rate.
  std::string method;          ///< How the rate was worked out and rounded, unless it is a pair's own price.
  std::vector<std::string> pairs;        ///< The keys whose prices gave the rate.
  std::vector<std::string> wanted_keys;  ///< Pairs that might give a rate, and have yet to be read.
};

/// What one answer says of a pair.
struct PairQuote {
  bool was_read = false;
  std::optional<Amount> price;  ///< Above zero.
  std::string problem;          ///< Why there is none.
  std::string unusual_status;
};

/// It prefers the pair itself, then its inverse, then the same for the currencies' major units, and last a
/// cross.
Conversion find_conversion(const std::string& from, const std::string& to, const PricingRules& rules,
                           const std::function<PairQuote(const std::string& key)>& quote_of);

}  // namespace kestrel::valuation
