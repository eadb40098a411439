// Which ratios of two figures a move in price or a rate of exchange can explain.
#pragma once

#include "terminal/valuation/cells.h"

namespace kestrel::valuation {

/// A file's price over the feed's. Beyond these a split or another security is likelier than a move.
inline constexpr double kMostFall = 1.8;
inline constexpr double kMostRise = 2.8;

inline bool is_within(double ratio, double most) { return ratio < most && ratio > 1 / most; }
inline bool may_be_move(double ratio) { return ratio < kMostFall && ratio > 1 / kMostRise; }

/// A rate over what its two currencies are roughly worth, if several lines agree on it, and if one alone
/// implies it.
inline constexpr double kMostApart = 5;
inline constexpr double kMostApartAlone = 1.5;

/// A currency that is not known is taken to be worth about a dollar.
inline double rough_rate(std::string_view from, std::string_view to) {
  const auto units = [](const std::string& code) { return is_currency(code) ? units_per_dollar(code) : 1; };
  return units(currency_code(to)) / units(currency_code(from));
}

/// A ratio that is exactly a hundredth, or far from what the two currencies are worth, is a multiplier.
inline bool may_be_rate(double rate, std::string_view from, std::string_view to) {
  const double worth = rate / rough_rate(from, to);
  return rate > 0 && !is_within(100 * rate, 1.0001) && (worth > 1 / kMostApart || !is_currency(from)) &&
         (worth < kMostApart || (!is_currency(to) && !is_within(rate / 100, 1.0001)));
}

}  // namespace kestrel::valuation
