// What a portfolio is worth at one version.
#pragma once

#include "terminal/valuation/portfolio.h"
#include "terminal/valuation/pricing_rules.h"

namespace kestrel::valuation {

struct Position {
  const Holding* holding = nullptr;  ///< In the portfolio that was valued.
  std::string matched_name;          ///< The feed's name for the instrument, once that is in hand.
  bool lacks_name = false;           ///< The feed has names, and the answer does not.
  std::optional<Amount> price;
  std::string price_field;
  std::optional<Amount> multiplier;
  bool multiplier_is_missing = false;  ///< The feed has a field for it, and the default stands in.
  std::string currency;
  std::optional<Amount> value;  ///< In `currency`. Without it, `problem` says why.
  std::string problem;
};

struct Total {
  std::string currency;  ///< Empty if the feed names none.
  Amount value;
  std::size_t positions = 0;
};

struct Conversion {
  std::string from;
  std::string to;
  std::optional<Amount> rate;  ///< Without one, `from` is totalled apart.
  std::string problem;         ///< Why there is no rate.
};

struct Valuation {
  Stamp stamp;
  std::vector<Total> totals;     ///< The currency that was asked for first, and then by size.
  std::vector<Total> subtotals;  ///< Before any conversion.
  std::vector<Conversion> conversions;
  std::vector<Position> positions;  ///< In the file's order.
  std::size_t unvalued = 0;
  bool convertible = false;  ///< Whether the feed's rules say where its rates are.

  /// Whether the totals leave out a position, or may mix the prices from before and after a load.
  [[nodiscard]] bool partial() const { return unvalued > 0 || stamp.unfinished_load; }
};

/// The age with the time since the terminal gave the answer, which valuing or spelling a large one takes.
std::chrono::nanoseconds age_now(const Stamp& stamp);

/// `answer` has the rules' fields for each instrument in order, and then for any rates. With a `currency`,
/// totals are converted to it where the answer has a rate.
Valuation value_portfolio(const Portfolio& portfolio, const PricingRules& rules, const Answer& answer,
                          const std::string& currency = "");

}  // namespace kestrel::valuation
