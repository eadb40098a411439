#include "terminal/valuation/total_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "terminal/valuation/plausible.h"

namespace kestrel::valuation {
namespace {

constexpr std::size_t kMostFailedTotals = 100;
constexpr std::size_t kMostRatedRows = 2000;

/// The ways to add rows up. A total's kind of sum is one of these, perhaps negated or of only some rows.
constexpr auto kWays = std::to_array<std::string_view>({"net", "net without cash", "gross"});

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
      kinds_.clear();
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
  /// Whether a sum that starts at this row would leave out the holding just above it.
  [[nodiscard]] bool starts_within_section(std::size_t index) const {
    const RowReading* above = index > 0 ? &reading_.rows[index - 1] : nullptr;
    return above != nullptr && above->holding && above->identity && above->effect != Effect::kTotal;
  }

  /// Notes each kind of sum by which a run of rows that ends before `end`, or all the rows, come to `total`.
  void add_up(double total, std::size_t end, const auto& figure_of, bool is_rough) {
    for (const std::size_t last : {end, reading_.rows.size()}) {
      std::array<double, kWays.size()> sums{};
      double rows = 0;
      const auto note_fits = [&](bool is_partial) {
        for (std::size_t way = 0; way < sums.size(); ++way) {
          const double sum = sums.at(way);
          const double slack =
              (sum == std::round(sum) && std::abs(sum) > 1000 ? 0.5 : 0.005) * rows + 1e-6 * std::abs(sum);
          const bool fits = std::abs(sum - total) <= slack || (is_rough && may_be_move(total / sum));
          if (fits || std::abs(sum + total) <= slack)
            kinds_.emplace(static_cast<std::size_t>(is_partial) + static_cast<std::size_t>(!fits), way,
                           fmt::format("{}{}{}", fits ? "" : "negated ", kWays.at(way),
                                       is_partial ? " of the last rows" : ""));
        }
      };
      for (std::size_t index = last; index-- > 0;) {
        const RowReading& use = reading_.rows[index];
        if (use.effect == Effect::kTotal || (!use.holding && !use.identity)) continue;
        const double figure = use.effect == Effect::kMinus ? -std::abs(figure_of(use)) : figure_of(use);
        sums = {sums[0] + figure, sums[1] + (use.effect == Effect::kCash ? 0 : figure),
                sums[2] + std::abs(figure)};
        ++rows;
        if (last == end) note_fits(starts_within_section(index));
      }
      note_fits(false);
    }
  }

  /// The same for the values at the rates that one of the listed columns gives.
  void add_up_at_rates(double total, std::size_t index) {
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
        add_up(total, index, converted, false);
      }
    }
  }

  bool total_holds(std::size_t index) {
    const RowReading& total = reading_.rows[index];
    if (!total.value && !total.quantity) return true;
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
    if (needs_rates_ && !currency.empty()) add_up(figure, index, value_in_currency, false);
    const bool is_rough =
        std::ranges::none_of(reading_.rows, [](const RowReading& use) { return use.identity && use.value; });
    add_up(figure, index, held_value_of, is_rough);
    add_up(figure, index, value_of, false);
    if (kinds_.empty() && needs_rates_ && sheet_.rows.size() <= kMostRatedRows)
      add_up_at_rates(figure, index);
    if (!total.value || sheet_.rows[index].cells.size() <= 2) {
      add_up(figure, index, quantity_of, false);
      add_up(
          figure, index, [](const RowReading&) { return 1.0; }, false);
    }
    if (!kinds_.empty()) hold_to_confirmed_kind(index);
    return !kinds_.empty();
  }

  /// A lost minus or a lost row may leave a total that is another kind of sum. Where none was confirmed, it
  /// must be the net of whole sections.
  void hold_to_confirmed_kind(std::size_t index) {
    const std::string& wording = reading_.rows[index].line_key;
    const auto confirmed = layout_.sums.find(wording);
    const auto expected = std::ranges::find_if(kinds_, [&](const auto& kind) {
      const auto& [oddities, way, name] = kind;
      return confirmed == layout_.sums.end() ? oddities == 0 && name != kWays.back()
                                             : confirmed->second.contains(name);
    });
    const std::string& name = std::get<std::string>(expected == kinds_.end() ? *kinds_.begin() : *expected);
    reading_.sums[wording].insert(name);
    if (expected == kinds_.end())
      reading_.news.push_back(
          {News::Kind::kSum, index,
           fmt::format("Line {}: this total fits only as the {}.", sheet_.rows[index].line, name)});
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
  /// That fit the total in hand, the plainest first: how many oddities each has, its way and its name.
  std::set<std::tuple<std::size_t, std::size_t, std::string>> kinds_;
};

}  // namespace

void check_totals(const Sheet& sheet, const Layout& layout, bool needs_rates, Reading& reading) {
  TotalChecker(sheet, layout, needs_rates, reading).run();
}

}  // namespace kestrel::valuation
