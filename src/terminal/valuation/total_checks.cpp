#include "terminal/valuation/total_checks.h"

#include <algorithm>
#include <cmath>

#include "terminal/valuation/plausible.h"

namespace kestrel::valuation {
namespace {

constexpr std::size_t kMostFailedTotals = 100;
constexpr std::size_t kMostRatedRows = 2000;

bool is_usual_rate(double rate, const std::string& from, const std::string& to) {
  return is_currency(from) && is_currency(to) ? is_within(rate / rough_rate(from, to), kMostApartAlone)
                                              : rate > 0;
}

class TotalChecker {
 public:
  TotalChecker(const Sheet& sheet, const Layout& layout, bool needs_rates, Reading& reading)
      : sheet_(sheet), layout_(layout), needs_rates_(needs_rates), reading_(reading) {}

  void run() {
    std::size_t failed = 0;
    for (std::size_t index = 0; index < reading_.rows.size() && failed < kMostFailedTotals; ++index) {
      if (reading_.rows[index].effect != Effect::kTotal || restates_total(index) || sums_up_totals(index) ||
          total_holds(index))
        continue;
      if (index > 0 && reading_.rows[index - 1].effect == Effect::kTotal && converts_rows(index)) continue;
      ++failed;
      reading_.rows[index].holding = reading_.holdings.size();
      reading_.holdings.push_back(
          {.line = sheet_.rows[index].line,
           .symbol = *std::ranges::find_if_not(sheet_.rows[index].cells, &std::string::empty),
           .kind = Holding::Kind::kUnclear,
           .doubt = "the rows do not add up to this total"});
    }
  }

 private:
  /// Whether the figures of some run of rows that ends before `end`, or of all the rows, come to `total`.
  [[nodiscard]] bool adds_up(double total, std::size_t end, const auto& figure_of, bool is_rough) const {
    for (const std::size_t last : {end, reading_.rows.size()}) {
      std::array<double, 3> sums{};  // The net, the gross, and the net without cash.
      double rows = 0;
      const auto fits = [&](double sum) {
        const double slack =
            (sum == std::round(sum) && std::abs(sum) > 1000 ? 0.5 : 0.005) * rows + 1e-6 * std::abs(sum);
        return std::abs(std::abs(sum) - std::abs(total)) <= slack || (is_rough && may_be_move(total / sum));
      };
      for (std::size_t index = last; index-- > 0;) {
        const RowReading& use = reading_.rows[index];
        if (use.effect == Effect::kTotal || (!use.holding && !use.identity)) continue;
        const double figure = use.effect == Effect::kMinus ? -std::abs(figure_of(use)) : figure_of(use);
        sums = {sums[0] + figure, sums[1] + std::abs(figure),
                sums[2] + (use.effect == Effect::kCash ? 0 : figure)};
        ++rows;
        if (last == end && std::ranges::any_of(sums, fits)) return true;
      }
      if (std::ranges::any_of(sums, fits)) return true;
    }
    return false;
  }

  /// Whether the values come to the total at the rates that one of the listed columns gives.
  [[nodiscard]] bool adds_up_at_rates(double total, std::size_t index) const {
    const std::optional<std::size_t> table = reading_.rows[index].place.table;
    for (std::size_t column = 0; table && column < layout_.tables[*table].columns.size(); ++column) {
      if (layout_.tables[*table].columns[column].role != Role::kListed) continue;
      for (const double power : {1, -1}) {
        const auto converted = [&](const RowReading& use) {
          const auto rate =
              figure_in(sheet_.rows[&use - reading_.rows.data()].cell(column), reading_.decimal_mark);
          return use.value.value_or(use.worth) *
                 (rate && rate->amount.positive() ? std::pow(rate->amount.approximate(), power) : 1);
        };
        if (adds_up(total, index, converted, false)) return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool total_holds(std::size_t index) const {
    const RowReading& total = reading_.rows[index];
    const auto value_of = [](const RowReading& use) { return use.value.value_or(use.worth); };
    const auto quantity_of = [](const RowReading& use) {
      return use.quantity.value_or(Amount()).approximate();
    };
    // A row that is skipped as a lot or a closed position may or may not be in the file's total.
    const auto held_value_of = [&](const RowReading& use) { return use.holding ? value_of(use) : 0; };
    const double figure = total.value.value_or(quantity_of(total));
    const std::string currency = currency_of(index);
    const auto value_in_currency = [&](const RowReading& use) {
      return currency_of(&use - reading_.rows.data()) == currency ? held_value_of(use) : 0;
    };
    if (needs_rates_ && !currency.empty() && adds_up(figure, index, value_in_currency, false)) return true;
    const bool is_rough =
        std::ranges::none_of(reading_.rows, [](const RowReading& use) { return use.identity && use.value; });
    if (figure == 0 || adds_up(figure, index, held_value_of, is_rough) ||
        adds_up(figure, index, value_of, false) ||
        (needs_rates_ && sheet_.rows.size() <= kMostRatedRows && adds_up_at_rates(figure, index)))
      return true;
    return (!total.value || sheet_.rows[index].cells.size() <= 2) &&
           (adds_up(figure, index, quantity_of, false) ||
            adds_up(
                figure, index, [](const RowReading&) { return 1.0; }, false));
  }

  [[nodiscard]] std::string currency_of(std::size_t index) const {
    const std::optional<std::size_t> table = reading_.rows[index].place.table;
    return table ? stated_currency(sheet_.rows[index], layout_.tables[*table], reading_.decimal_mark) : "";
  }

  /// Whether it follows the total of rows in one other currency, and may be that total converted.
  [[nodiscard]] bool restates_total(std::size_t index) const {
    const std::vector<RowReading>& rows = reading_.rows;
    if (index < 2 || rows[index - 1].effect != Effect::kTotal || rows[index - 2].effect == Effect::kTotal)
      return false;
    const std::string from = currency_of(index - 1);
    const std::string to = currency_of(index);
    for (std::size_t above = index - 1; above-- > 0 && rows[above].effect != Effect::kTotal;) {
      if (rows[above].holding && currency_of(above) != from) return false;
    }
    const double total = rows[index - 1].value.value_or(0);
    return !from.empty() && !to.empty() && from != to && total != 0 &&
           is_usual_rate(rows[index].value.value_or(0) / total, from, to);
  }

  /// Whether it is that of all the rows above, with those in other currencies at about their usual rates.
  [[nodiscard]] bool converts_rows(std::size_t index) const {
    const std::string currency = currency_of(index);
    double rest = reading_.rows[index].value.value_or(0);
    double foreign = 0;
    bool has_own_total = false;
    for (std::size_t above = 0; above < index && is_currency(currency); ++above) {
      const RowReading& use = reading_.rows[above];
      const std::string from = currency_of(above);
      has_own_total = has_own_total || (use.effect == Effect::kTotal && from == currency);
      if (use.effect == Effect::kTotal || !use.holding) continue;
      if (from == currency) rest -= use.value.value_or(use.worth);
      if (from != currency) foreign += use.value.value_or(use.worth) * rough_rate(from, currency);
    }
    // Without an earlier total in its currency, this may be that one.
    return has_own_total && foreign != 0 && is_within(rest / foreign, kMostApartAlone);
  }

  /// Whether it sums up the last totals in its own currency.
  [[nodiscard]] bool sums_up_totals(std::size_t index) const {
    const std::string currency = currency_of(index);
    double sum = 0;
    for (std::size_t above = index; !currency.empty() && above-- > 0;) {
      const RowReading& use = reading_.rows[above];
      if (use.effect != Effect::kTotal && above + 1 == index) return false;
      if (use.effect != Effect::kTotal || currency_of(above) != currency) continue;
      sum += use.value.value_or(0);
      if (std::abs(sum - reading_.rows[index].value.value_or(0)) < 0.1) return true;
    }
    return false;
  }

  const Sheet& sheet_;
  const Layout& layout_;
  bool needs_rates_;
  Reading& reading_;
};

}  // namespace

void check_totals(const Sheet& sheet, const Layout& layout, bool needs_rates, Reading& reading) {
  TotalChecker(sheet, layout, needs_rates, reading).run();
}

}  // namespace kestrel::valuation
