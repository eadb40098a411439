// What a line or a total has cost and gained.
#pragma once

#include <array>

#include "terminal/valuation/amount.h"

namespace kestrel::valuation {

/// Each is in the currency of its value, and is missing if any line of it lacks one.
struct Profit {
  std::optional<Amount> cost;
  std::optional<Amount> gain;
  std::optional<Amount> day_change;

  Profit& operator+=(const Profit& other);
  Profit& operator*=(const Amount& rate);
};

struct ProfitPart {
  std::string_view name;
  std::optional<Amount> Profit::*amount;
};
inline constexpr auto kProfitParts = std::to_array<ProfitPart>(
    {{"cost", &Profit::cost}, {"gain", &Profit::gain}, {"day_change", &Profit::day_change}});

}  // namespace kestrel::valuation
