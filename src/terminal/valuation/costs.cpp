#include "terminal/valuation/costs.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/csv/placeholder.h"
#include "base/record/text.h"
#include "terminal/valuation/cells.h"

namespace kestrel::valuation {
namespace {

using Of = CostKind::Of;

/// The size of a figure, which may be a whole step of its last digit away from the truth.
struct Rounded {
  double size = 0;
  double step = 0;

  [[nodiscard]] Rounded times(double factor) const { return {size * factor, step * factor}; }
  [[nodiscard]] bool may_equal(const Rounded& other) const {
    return std::abs(size - other.size) < step + other.step;
  }
};

std::optional<Rounded> rounded_in(std::string_view cell, char decimal_mark) {
  const std::optional<Figure> figure = figure_in(cell, decimal_mark);
  if (!figure || figure->amount.sign() == 0) return {};
  const std::size_t last = cell.find_last_of("0123456789");
  const std::size_t mark = cell.rfind(decimal_mark, last);
  const double places = mark == std::string::npos ? 0 : static_cast<double>(last - mark);
  return Rounded{std::abs(figure->amount.approximate()), std::pow(10, -places)};
}

/// `mark` is a code or a sign.
bool fits(const std::string& mark, const std::string& currency) {
  const std::string named = currency_of_mark(mark);
  return currency_code(mark) == currency_code(currency) || (mark == "¥" && currency.starts_with("CN")) ||
         (!named.empty() && is_same_currency(named, currency));
}

bool serves_several_currencies(const std::string& mark) { return mark == "$" || mark == "¥"; }

struct CostCell {
  const Column* column = nullptr;
  const CostKind* kind = nullptr;
  std::string_view text;
  std::optional<Figure> figure;

  /// The currency that it or else its header names.
  [[nodiscard]] std::string mark() const {
    return figure && !figure->unit.empty() ? figure->unit : currency_named_in(column->header);
  }
};

/// One holding's row.
class CostRow {
 public:
  CostRow(const Row& row, const Table& table, const RowReading& use, const Holding& holding,
          const Quote& quote, char mark)
      : row_(row), table_(table), use_(use), holding_(holding), quote_(quote), mark_(mark) {
    for (std::size_t number = 0; number < table.columns.size(); ++number) {
      const CostKind* kind = cost_kind(table.columns[number].means);
      const std::string_view text = row.cell(number);
      if (kind == nullptr || is_blank(text) || csv::is_placeholder(text)) continue;
      cells_.push_back({&table.columns[number], kind, text, figure_in(text, mark)});
    }
    // One that its owner has defined comes first, and then the row's before its unit's.
    std::ranges::stable_sort(cells_, {}, [](const CostCell& cell) {
      return std::pair(!cell.kind->states_currency, cell.kind->of != Of::kRow);
    });
  }

  /// `currencies` are those of the whole file.
  void give_cost(const std::set<std::string>& currencies, bool knows_mark, Holding& holding) const {
    if (cells_.empty()) return;
    std::string doubt = doubt_of_figure(knows_mark);
    if (doubt.empty()) doubt = doubt_of_sign();
    if (doubt.empty()) doubt = doubt_of_unit();
    if (doubt.empty() && holding.quantity.sign() != 0) doubt = doubt_of_currency(currencies);
    holding.cost_doubt = std::move(doubt);
    if (!holding.cost_doubt.empty()) return;
    Amount amount = cost().figure.value().amount;
    const Of of = cost().kind->of;
    if (of == Of::kContract) amount *= holding.quantity;
    if (of == Of::kRow && holding.quantity.sign() < 0 && amount.positive()) amount = -amount;
    holding.cost = std::move(amount);
    holding.is_unit_cost = of == Of::kUnit || of == Of::kQuote;
  }

 private:
  [[nodiscard]] const CostCell& cost() const { return cells_.front(); }
  [[nodiscard]] bool is_of_row() const { return cost().kind->of == Of::kRow; }
  [[nodiscard]] double quantity() const { return std::abs(holding_.quantity.approximate()); }
  [[nodiscard]] double multiplier() const {
    const std::optional<Amount>& one = quote_.multiplier ? quote_.multiplier : holding_.multiplier;
    return one ? one->approximate() : 1;
  }
  [[nodiscard]] std::optional<Rounded> rounded(Role role) const {
    return rounded_in(row_.cell(table_.find(role)), mark_);
  }
  [[nodiscard]] std::string advice(std::string_view role) const {
    return fmt::format("give {} the role '{}'", in_quotes(cost().column->header), role);
  }

  [[nodiscard]] std::string doubt_of_figure(bool knows_mark) const {
    const std::string_view text = cost().text;
    if (!cost().figure || cost().figure->unit == "%")
      return fmt::format("its cost {} is no amount", in_quotes(text));
    if (is_shortened(text)) return "a spreadsheet may have shortened its cost";
    if (reads_two_ways(text) && !knows_mark) return "its cost can be read with either decimal mark";
    if (cost().figure->amount.sign() == 0 && quantity() != 0) return "its cost of 0 may stand for none";
    return {};
  }

  /// A short's proceeds are written with either sign. Any other minus may mark a debit, a short or a credit.
  [[nodiscard]] std::string doubt_of_sign() const {
    const bool has_proceeds = is_of_row() && holding_.quantity.sign() < 0;
    if (has_proceeds && quote_.price.value_or(0) < 0)
      return "it is short at a price below zero, so the sign of its cost is not known";
    if (!has_proceeds && cost().figure.value().amount.sign() < 0)
      return "the minus on its cost may mark a payment or a short, or a cost below zero";
    return {};
  }

  /// Whether another column of costs comes to the same, but for their rounding.
  [[nodiscard]] bool agrees_with(const CostCell& other) const {
    const std::optional<Rounded> first = rounded_in(cost().text, mark_);
    const std::optional<Rounded> second = rounded_in(other.text, mark_);
    if (!first || !second) return false;
    if (is_of_row() == (other.kind->of == Of::kRow)) return first->may_equal(*second);
    return first->may_equal(second->times(quantity() * multiplier())) ||
           first->may_equal(second->times(quantity() / std::abs(use_.factor)));
  }

  [[nodiscard]] std::string doubt_of_unit() const {
    const Of of = cost().kind->of;
    const bool has_factor = std::abs(use_.factor) != 1;
    if (of == Of::kRow && quantity() == 0 && cost().figure.value().amount.sign() != 0)
      return "it has a cost and no quantity";
    if (of == Of::kRow && rounded(Role::kSubtract))
      return "its cost may include the units that were taken off";
    if (of == Of::kUnit && (has_factor || multiplier() != 1))
      return fmt::format(
          "its cost may be quoted as its price is, or be that of a contract: {} or 'contract cost'",
          advice("quoted cost"));
    if (of == Of::kContract && has_factor) return "its quantity has a factor, so it may not count contracts";
    for (const CostCell& other : std::span(cells_).subspan(1)) {
      if (quantity() != 0 && other.kind->states_currency == cost().kind->states_currency &&
          !agrees_with(other))
        return fmt::format("{} and {} give different costs: make one of them free",
                           in_quotes(cost().column->header), in_quotes(other.column->header));
    }
    return {};
  }

  /// Whether the row's value is what this price gives. No rate is 1 to the last digit.
  [[nodiscard]] bool is_value_at(const std::optional<Rounded>& price) const {
    const std::optional<Rounded> value = rounded(Role::kValue);
    return price && value && price->times(quantity() * multiplier()).may_equal(*value);
  }

  [[nodiscard]] std::optional<Rounded> own_price() const {
    const std::optional<Rounded> hundredths = rounded(Role::kPriceInHundredths);
    return hundredths ? hundredths->times(0.01) : rounded(Role::kPrice);
  }

  /// What suggests that a cost with no currency of its own is in another than the price's. Empty if nothing
  /// does.
  [[nodiscard]] std::string sign_of_other_currency(const std::set<std::string>& currencies,
                                                   const std::string& stated) const {
    if (const std::optional<std::size_t> converted = table_.find(Role::kConvertedValue);
        converted && !fits(table_.columns[*converted].currency, quote_.currency))
      return "the file converts its values";
    if (table_.find(Role::kPriceInHundredths) && !is_of_row()) return "the file's prices are in hundredths";
    if (rounded(Role::kValue)) {
      const std::string unit = figure_in(row_.cell(table_.find(Role::kValue)), mark_).value().unit;
      if (!unit.empty() && !quote_.currency.empty() && !fits(unit, quote_.currency))
        return "its value is in " + unit;
      if (is_value_at(Rounded{std::abs(quote_.price.value_or(0))})) return {};
      if (own_price() ? !is_value_at(own_price()) : unit.empty())
        return "no price in its row bears out its value";
    } else if (quote_.is_in_minor_unit) {
      return "its price is in " + quote_.currency;
    }
    const std::string mark = cost().mark();
    const auto may_be_meant = [&](const std::string& code) { return mark.empty() || fits(mark, code); };
    const bool is_alone = is_of_row() && cells_.size() == 1 && (stated.empty() || stated == "$");
    return is_alone && std::ranges::count_if(currencies, may_be_meant) > 1 ? "the file has several currencies"
                                                                           : "";
  }

  [[nodiscard]] std::string doubt_of_currency(const std::set<std::string>& currencies) const {
    const std::string stated = stated_currency(row_, table_, mark_);
    const std::string& currency = quote_.currency.empty() ? stated : quote_.currency;
    const std::string mark = cost().mark();
    if (!mark.empty() && currency.empty() && !cost().kind->states_currency)
      return fmt::format("its cost is in {}, and the feed does not say what its price is in", mark);
    if (!mark.empty() && !currency.empty() && !fits(mark, currency))
      return fmt::format("its cost is in {}, and its price in {}", mark, currency);
    if (cost().kind->states_currency || (!mark.empty() && !serves_several_currencies(mark))) return {};
    if (!stated.empty() && !fits(stated, currency))
      return fmt::format("its row is in {}, and its price in {}", stated, currency);
    const std::string sign = sign_of_other_currency(currencies, stated);
    if (sign.empty()) return {};
    return fmt::format("{}, so its cost may be in another currency. If it is in the price's, {}", sign,
                       advice(is_of_row() ? "local cost" : "quoted cost"));
  }

  const Row& row_;
  const Table& table_;
  const RowReading& use_;
  const Holding& holding_;
  const Quote& quote_;
  char mark_;
  std::vector<CostCell> cells_;  ///< Those that are filled. The first counts.
};

bool has_costs(const Table& table) {
  return std::ranges::any_of(table.columns,
                             [](const Column& column) { return cost_kind(column.means) != nullptr; });
}

}  // namespace

void take_costs(const Sheet& sheet, const Layout& layout, Market& market, bool knows_mark, Reading& reading) {
  if (std::ranges::none_of(layout.tables, has_costs)) return;
  std::set<std::string> currencies;
  for (const Holding& holding : reading.holdings) {
    if (holding.kind == Holding::Kind::kCash) currencies.insert(holding.key);
    if (holding.kind == Holding::Kind::kInstrument)
      currencies.insert(currency_code(market.need(holding.key).currency));
  }
  currencies.erase("");
  for (std::size_t index = 0; index < reading.rows.size(); ++index) {
    const RowReading& use = reading.rows[index];
    if (!use.holding) continue;
    Holding& holding = reading.holdings[*use.holding];
    if (holding.kind != Holding::Kind::kInstrument || !holding.doubt.empty() || !market.lists(holding.key))
      continue;
    CostRow(sheet.rows[index], layout.tables[use.place.table.value()], use, holding, market.need(holding.key),
            reading.decimal_mark)
        .give_cost(currencies, knows_mark, holding);
  }
}

}  // namespace kestrel::valuation
