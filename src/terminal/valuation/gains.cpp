#include "terminal/valuation/gains.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Columns = std::vector<std::size_t>;

/// The columns whose header says so, or says nothing.
Columns candidates(const ColumnMap& layout, bool (*names_it)(std::string_view)) {
  constexpr std::size_t kMost = 12;
  Columns columns;
  for (std::size_t column = 0; column < layout.headings.size() && columns.size() < kMost; ++column) {
    if (!layout.uses(column) && (names_it(layout.header.cell(column)) || !layout.understands(column)))
      columns.push_back(column);
  }
  return columns;
}

/// A gain in the row that its quantity, price and cost give.
struct Fit {
  std::size_t column = 0;
  double multiplier = 1;
  bool is_long = true;
};

std::vector<Fit> fits_of(const Entry& entry, const Columns& costs, const Columns& gains,
                         const Figures& figures) {
  const double units = std::abs(entry.quantity->approximate());
  const std::optional<valuation::Amount> price = figures.money(entry.cell(entry.layout->price));
  const std::optional<double> value = entry.holding.stated.value;
  std::vector<Fit> fits;
  if (units == 0 || (!value && !price)) return fits;
  std::vector<std::pair<std::size_t, double>> stated;
  for (const std::size_t column : gains) {
    if (const auto gain = figures.money(entry.cell(column))) stated.emplace_back(column, gain->approximate());
  }
  const auto look_for = [&](std::size_t besides, double gain, double rounding, double multiplier) {
    // A gain that is little more than the rounding shows nothing.
    if (std::abs(gain) < 5 * rounding) return;
    for (const auto& [column, figure] : stated) {
      if (column != besides && std::abs(std::abs(figure) - std::abs(gain)) <= rounding)
        fits.push_back({column, multiplier, figure * gain > 0});
    }
  };
  for (const std::size_t column : costs) {
    const std::optional<valuation::Amount> amount = figures.money(entry.cell(column));
    if (!amount || amount->sign() == 0) continue;
    const double cost = std::abs(amount->approximate());
    const std::vector<double> multipliers =
        value ? std::vector{entry.holding.stated.implied_multiplier.value_or(1)} : std::vector{1., 100., .01};
    for (const double multiplier : multipliers) {
      const double worth = value ? *value : units * multiplier * std::abs(price->approximate());
      const double rounding = 0.005 * units * multiplier;
      look_for(column, worth - cost, 0.02 + (value ? 0 : rounding), multiplier);
      look_for(column, worth - cost * units * multiplier, 0.02 + rounding, multiplier);
    }
  }
  return fits;
}

void judge(Entry& entry, const std::vector<Fit>& fits, const Figures& figures) {
  const ColumnMap& layout = *entry.layout;
  const auto is_realized = [&](const Fit& fit) {
    const std::string header = squeezed(layout.header.cell(fit.column));
    return header.find("reali") != std::string::npos && header.find("unreali") == std::string::npos;
  };
  const auto agreeing = std::ranges::find_if(
      fits, [&](const Fit& fit) { return fit.is_long == entry.quantity->positive() && !is_realized(fit); });
  if (agreeing != fits.end()) {
    entry.shows_side = true;
    valuation::Stated& stated = entry.holding.stated;
    // A gain under an unknown header may be that of a sale.
    if (stated.value || entry.value || !stated.price || !layout.understands(agreeing->column)) return;
    stated.implied_multiplier = agreeing->multiplier;
    stated.value = std::abs(figures.money(entry.cell(layout.price))->approximate() *
                            entry.quantity->approximate() * agreeing->multiplier);
  } else if (!fits.empty() && (entry.quantity->positive() || is_realized(fits[0]))) {
    entry.doubt(fmt::format("{}, or give --ignore-columns '{}'",
                            is_realized(fits[0])
                                ? "all of its gain is realized, so it may be sold. Delete the row"
                                : "its gain is that of a short. Write its quantity with a minus",
                            layout.to_ignore({fits[0].column})));
  } else if (!fits.empty() && entry.value && entry.value->positive() && !entry.closes &&
             mentions(entry.cell(layout.side), {"sell"})) {
    entry.doubt(
        fmt::format("its gain is that of a long. If its side is only advice, give --ignore-columns '{}'",
                    layout.to_ignore({*layout.side})));
  }
}

/// A cost is negative for a short, or in a file that writes all its payments so.
void doubt_negative_costs(const Lines& lines, const Figures& figures) {
  const ColumnMap& layout = *lines[0]->layout;
  for (std::size_t column = 0; column < layout.headings.size(); ++column) {
    if (!names_cost(layout.header.cell(column))) continue;
    Lines negative;
    bool some_positive = false;
    bool has_signs = false;
    for (Entry* entry : lines) {
      const int sign = figures.money(entry->cell(column)).value_or(valuation::Amount()).sign();
      has_signs = has_signs || (entry->quantity->sign() < 0 && sign > 0);
      if (!entry->quantity->positive()) continue;
      some_positive = some_positive || sign > 0;
      if (sign < 0 && !entry->shows_side && entry->takes_alias) negative.push_back(entry);
    }
    const std::string reason = fmt::format(
        "its cost is negative, so it may be short. Write its quantity with a minus, or give --ignore-columns "
        "'{}'",
        layout.to_ignore({column}));
    for (Entry* entry : negative) {
      if (some_positive || (!has_signs && entry->cell(layout.side).empty() && !entry->holding.stated.value))
        entry->doubt(reason);
    }
  }
}

}  // namespace

void check_gains(const Lines& lines, const Figures& figures) {
  const ColumnMap& layout = *lines[0]->layout;
  if (layout.lists_trades) return;
  const Columns costs = candidates(layout, names_cost);
  const Columns gains = candidates(layout, names_gain);
  if (!costs.empty() && !gains.empty()) {
    for (Entry* entry : lines) judge(*entry, fits_of(*entry, costs, gains, figures), figures);
  }
  doubt_negative_costs(lines, figures);
}

}  // namespace kestrel::holdings_file
