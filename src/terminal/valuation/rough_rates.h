// The size of each currency, good enough to tell a rate of exchange from a factor of a hundred.
#pragma once

#include <optional>
#include <string_view>

namespace kestrel::valuation {

/// A real rate is taken to lie within this factor of the rough one.
inline constexpr double kRateSlack = 2;

/// About how many of `to` one `from` buys. Nothing if either is unknown. For checks, and never for a total.
std::optional<double> rough_rate(std::string_view from, std::string_view to);

}  // namespace kestrel::valuation
