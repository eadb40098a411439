#include <algorithm>
#include <cmath>

#include "terminal/proposer/tables.h"
#include "terminal/proposer/words.h"
#include "terminal/valuation/cells.h"

namespace kestrel::proposer {
namespace {

using namespace valuation;

constexpr double kFar = 1e9;

bool numbers_rows(const std::vector<double>& series) {
  return series.size() > 1 && std::ranges::adjacent_find(series, [](double one, double next) {
                                return next != one + 1;
                              }) == series.end();
}

bool are_whole(const std::vector<double>& series) {
  return std::ranges::all_of(series, [](double size) { return size == std::round(size); });
}

class RoleGuesser {
 public:
  RoleGuesser(Table& table, const std::set<std::size_t>& fixed, const Rows& body, const Lookup& lookup)
      : table_(table), fixed_(fixed), lookup_(lookup) {
    for (const Row* row : body) {
      if (rows_.size() < kSampleRows && has_figure(*row)) rows_.push_back(row);
    }
  }

  void guess() {
    if (rows_.empty()) return;
    if (!table_.find(Role::kSymbol)) guess_symbols();
    if (!table_.find(Role::kSymbol)) return;
    collect_figures();
    if (!table_.find(Role::kQuantity)) guess_quantities();
    if (!table_.find(Role::kQuantity)) return;
    guess_prices();
    guess_values();
    guess_by_header(Role::kName, kNameWords);
    guess_by_header(Role::kMultiplier, kMultiplierWords);
    guess_currencies();
    guess_the_rest();
  }

 private:
  using Series = std::vector<double>;  ///< One for each row. Zero stands for none.

  [[nodiscard]] const std::string& header(std::size_t column) const { return table_.columns[column].header; }

  /// Those that have no role yet.
  [[nodiscard]] std::vector<std::size_t> columns_where(const auto& is_wanted) const {
    std::vector<std::size_t> columns;
    for (std::size_t column = 0; column < table_.columns.size(); ++column) {
      if (table_.columns[column].role == Role::kListed && !fixed_.contains(column) && is_wanted(column))
        columns.push_back(column);
    }
    return columns;
  }
  [[nodiscard]] std::vector<std::size_t> figures_where(const auto& is_wanted) const {
    return columns_where([&](std::size_t column) { return figures_.contains(column) && is_wanted(column); });
  }

  [[nodiscard]] std::set<std::string_view> cells_of(std::size_t column) const {
    std::set<std::string_view> cells;
    for (const Row* row : rows_) {
      if (!is_blank(row->cell(column))) cells.insert(row->cell(column));
    }
    return cells;
  }

  void guess_symbols() {
    const auto merit = [&](std::size_t column) {
      const std::set<std::string_view> cells = cells_of(column);
      const bool is_named = kSymbolWords.in(header(column)) && !kNotOwnWords.in(header(column));
      const bool is_figures =
          std::ranges::all_of(cells, [](auto cell) { return any_number_in(cell).has_value(); });
      const auto listed = std::ranges::count_if(
          cells, [&](auto cell) { return lookup_.quote(cell) != nullptr && !is_currency(cell); });
      const auto keys = std::ranges::count_if(cells, [&](auto cell) { return lookup_.is_key(cell); });
      const int weight = is_named ? 4 : is_figures ? 1 : 2;
      return std::tuple(listed * weight, is_named && !cells.empty(), !is_figures, keys, cells.size());
    };
    const std::vector<std::size_t> columns = columns_where([](std::size_t) { return true; });
    if (columns.empty()) return;
    const std::size_t best = std::ranges::max(columns, {}, merit);
    // An owner who has taken the role from its only likely column wants the table skipped.
    const bool is_likely = std::get<0>(merit(best)) > 0 || std::get<1>(merit(best));
    if (is_likely || fixed_.empty() || table_.find(Role::kQuantity))
      table_.columns[best].role = Role::kSymbol;
  }

  void collect_figures() {
    const std::optional<std::size_t> symbols = table_.find(Role::kSymbol);
    const auto is_unlisted = [&](const Row* row) { return lookup_.quote(row->cell(symbols)) == nullptr; };
    if (!std::ranges::all_of(rows_, is_unlisted)) std::erase_if(rows_, is_unlisted);
    std::ptrdiff_t lead_of_commas = 0;
    for (const Row* row : rows_) {
      const Quote* quote = quotes_.emplace_back(lookup_.quote(row->cell(symbols)));
      prices_.push_back(quote == nullptr ? 0 : quote->price.value_or(0));
      for (const std::string& cell : row->cells)
        lead_of_commas += (figure_in(cell, ',') ? 1 : 0) - (figure_in(cell, '.') ? 1 : 0);
    }
    for (std::size_t column = 0; column < table_.columns.size(); ++column) {
      Series series;
      std::size_t found = 0;
      for (const Row* row : rows_) {
        std::optional<Figure> figure = figure_in(row->cell(column), lead_of_commas > 0 ? ',' : '.');
        if (figure && figure->unit == "%") figure.reset();
        series.push_back(figure ? figure->amount.approximate() : 0);
        found += figure && (any_number_in(row->cell(column)) || kQuantityWords.in(header(column)) ||
                            table_.columns.size() == 2)
                     ? 1
                     : 0;
      }
      // A column that is empty today may have prices or values tomorrow.
      const bool is_kept = found > 0 || (is_money(column) && cells_of(column).empty());
      if (is_kept && header(column).find('%') == std::string::npos) figures_[column] = std::move(series);
    }
  }

  /// The median of one over the other, or 0 if no row has both.
  static double ratio(const Series& one, const Series& other) {
    Series ratios;
    for (std::size_t row = 0; row < one.size(); ++row) {
      if (one[row] != 0 && other[row] != 0) ratios.push_back(std::abs(one[row] / other[row]));
    }
    std::ranges::sort(ratios);
    return ratios.empty() ? 0 : ratios[ratios.size() / 2];
  }
  /// Whether at least half of the rows that have both are near the median ratio.
  static bool is_steady(const Series& one, const Series& other) {
    const double median = ratio(one, other);
    std::ptrdiff_t lead = 0;
    for (std::size_t row = 0; row < one.size(); ++row) {
      if (one[row] != 0 && other[row] != 0)
        lead += distance(std::abs(one[row] / other[row]) / median) < 1.3 ? 1 : -1;
    }
    return lead >= 0;
  }
  static double distance(double ratio) { return ratio == 0 ? kFar : std::max(ratio, 1 / ratio); }
  [[nodiscard]] double distance(std::size_t column, const Series& wanted) const {
    return distance(ratio(figures_.at(column), wanted));
  }

  [[nodiscard]] Series worths(std::size_t quantities) const {
    Series series = figures_.contains(quantities) ? figures_.at(quantities) : Series(rows_.size());
    for (std::size_t row = 0; row < series.size(); ++row)
      series[row] *=
          prices_[row] *
          (quotes_[row] != nullptr && quotes_[row]->multiplier ? quotes_[row]->multiplier->approximate() : 1);
    return series;
  }

  [[nodiscard]] bool is_money(std::size_t column) const {
    const std::string& name = header(column);
    return kPriceWords.in(name) || kValueWords.in(name) || kCostWords.in(name) || kGainWords.in(name);
  }

  /// Whether this column times the feed's prices gives another.
  [[nodiscard]] bool is_borne_out(std::size_t quantities) const {
    const Series wanted = worths(quantities);
    return distance(quantities, prices_) > 1.01 &&
           !figures_where([&](std::size_t column) {
              return column != quantities && distance(column, wanted) < 1.2 &&
                     (kValueWords.in(header(column)) || distance(column, prices_) > 1.2);
            }).empty();
  }

  void guess_quantities() {
    const auto merit = [&](std::size_t column) {
      const std::string& name = header(column);
      const bool is_named = kQuantityWords.in(name) && !kPriceWords.in(name) && !kGainWords.in(name);
      const bool is_plain = is_named && !kWarningWords.in(name);
      return std::tuple(is_plain, is_plain && kNetWords.in(name) && !kValueWords.in(name),
                        kQuantityWords.are(name) && !is_money(column), is_borne_out(column), is_named,
                        !is_money(column), kLooseQuantityWords.in(name), !numbers_rows(figures_.at(column)),
                        std::ranges::max(figures_.at(column)) < 1e7, are_whole(figures_.at(column)));
    };
    const std::vector<std::size_t> columns = figures_where([](std::size_t) { return true; });
    if (columns.empty()) return;
    const std::size_t best = std::ranges::max(columns, {}, merit);
    const bool is_named = kQuantityWords.in(header(best));
    if (!is_named && is_money(best) && !is_borne_out(best)) return;
    table_.columns[best].role = Role::kQuantity;
    const bool is_alone =
        columns.size() == 1 && (header(best).empty() || kLooseQuantityWords.are(header(best)));
    table_.columns[best].open =
        is_named ? kWarningWords.in(header(best)) && !is_borne_out(best) : !is_alone && !is_borne_out(best);
  }

  [[nodiscard]] bool is_current(std::size_t column) const {
    const std::string& name = header(column);
    return !kWarningWords.in(name) && !kCostWords.in(name) && !kGainWords.in(name) &&
           (is_money(column) || !kQuantityWords.in(name));
  }

  /// The nearest to `wanted` of those with such a header, or else one that is very near.
  [[nodiscard]] std::optional<std::size_t> nearest(const Words& words, const Series& wanted) const {
    const auto may_be = [&](std::size_t column) {
      return is_current(column) && (&words == &kValueWords || !kValueWords.in(header(column)));
    };
    const auto has_sign = [](double one, double other) { return one * other >= 0; };
    std::vector<std::size_t> columns =
        figures_where([&](std::size_t column) { return may_be(column) && words.in(header(column)); });
    if (columns.empty()) {
      columns = figures_where([&](std::size_t column) {
        const auto quantities = figures_.find(table_.find(Role::kQuantity).value());
        if (quantities != figures_.end() && quantities->second == figures_.at(column)) return false;
        return may_be(column) && distance(column, wanted) < 1.1 &&
               std::ranges::equal(figures_.at(column), wanted, has_sign);
      });
    }
    if (columns.empty()) return {};
    return std::ranges::min(columns, {}, [&](std::size_t column) { return distance(column, wanted); });
  }

  void guess_prices() {
    if (table_.find(Role::kPrice) || table_.find(Role::kPriceInHundredths)) return;
    const std::optional<std::size_t> column = nearest(kPriceWords, prices_);
    if (!column) return;
    const double move = ratio(figures_.at(*column), prices_);
    table_.columns[*column].role = distance(move / 100) < 1.5 ? Role::kPriceInHundredths : Role::kPrice;
    // With nothing beside it, a price that is far from the feed's may well be what was paid.
    if (distance(move) > 1.5 && distance(move / 100) > 1.5 && move != 0 && figures_.size() == 2) {
      table_.columns[*column].role = Role::kListed;
      table_.columns[*column].open = true;
    } else {
      for (std::size_t row = 0; row < rows_.size(); ++row) {
        const double own = figures_.at(*column)[row] / (table_.find(Role::kPrice) ? 1 : 100);
        prices_[row] = own == 0 ? prices_[row] : own;
      }
    }
  }

  void guess_values() {
    if (const std::optional<std::size_t> chosen = table_.find(Role::kConvertedValue)) {
      if (std::string named = currency_named_in(header(*chosen)); is_currency(named))
        table_.columns[*chosen].currency = std::move(named);
    }
    if (table_.find(Role::kValue) || table_.find(Role::kConvertedValue)) return;
    const Series wanted = worths(table_.find(Role::kQuantity).value());
    const std::optional<std::size_t> column = nearest(kValueWords, wanted);
    if (!column) return;
    std::map<std::string, Series> by_currency;
    for (std::size_t row = 0; row < rows_.size(); ++row) {
      if (quotes_[row] != nullptr)
        by_currency.try_emplace(quotes_[row]->currency, rows_.size()).first->second[row] = wanted[row];
    }
    const double slack = table_.find(Role::kPrice) ? 1.03 : 1.5;
    Column& values = table_.columns[*column];
    values.role = Role::kValue;
    std::string own_currency;
    for (const auto& [currency, part] : by_currency) {
      const double off = distance(*column, part);
      if (off < slack && own_currency.empty()) own_currency = currency;
      if (off < slack || off == kFar) continue;
      // A round factor is more like a multiplier than a rate.
      if (off > 5 && std::abs(off / 5 - std::round(off / 5)) < 0.001 * off && by_currency.size() == 1 &&
          currency_named_in(values.header).empty())
        return;
      if (!is_steady(figures_.at(*column), part)) {
        values = {.header = values.header, .open = true};
        return;
      }
      values.role = Role::kConvertedValue;
      values.open = values.open || off > 2;
    }
    if (values.role == Role::kConvertedValue)
      values.currency =
          is_currency(currency_named_in(values.header)) ? currency_named_in(values.header) : own_currency;
  }

  void guess_by_header(Role role, const Words& words) {
    const std::vector<std::size_t> columns = columns_where(
        [&](std::size_t column) { return words.in(header(column)) && !kNotOwnWords.in(header(column)); });
    if (!columns.empty() && !table_.find(role)) table_.columns[columns.front()].role = role;
  }

  /// Of several, the one that agrees best with the feed.
  void guess_currencies() {
    const std::vector<std::size_t> columns = columns_where([&](std::size_t column) {
      const bool has_codes =
          cells_of(column).size() > 1 && std::ranges::all_of(cells_of(column), is_currency);
      return (has_codes || kCurrencyWords.in(header(column))) && !kNotOwnWords.in(header(column)) &&
             !figures_.contains(column);
    });
    if (columns.empty() || table_.find(Role::kCurrency)) return;
    const auto agreement = [&](std::size_t column) {
      std::size_t agreed = 0;
      for (std::size_t row = 0; row < rows_.size(); ++row)
        agreed +=
            quotes_[row] != nullptr && is_same_currency(rows_[row]->cell(column), quotes_[row]->currency) ? 1
                                                                                                          : 0;
      return agreed;
    };
    table_.columns[std::ranges::max(columns, {}, agreement)].role = Role::kCurrency;
  }

  void guess_the_rest() {
    const std::size_t quantities = table_.find(Role::kQuantity).value();
    for (const std::size_t column : columns_where([](std::size_t) { return true; })) {
      const std::set<std::string_view> cells = cells_of(column);
      const auto is_code = [](std::string_view cell) {
        return cell.size() > 5 &&
               cell.find_first_not_of("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ") == std::string::npos &&
               cell.find_first_of("0123456789") != std::string::npos;
      };
      // Each new holding would bring a new identifier.
      if (cells.size() == rows_.size() && cells.size() > 1 && std::ranges::all_of(cells, is_code) &&
          !std::ranges::all_of(cells, is_whole))
        table_.columns[column].role = Role::kFree;
      if (!figures_.contains(column) || !figures_.contains(quantities)) continue;
      const Series& series = figures_.at(column);
      const bool is_count = (kQuantityWords.in(header(column)) ||
                             (kSellWords.are(header(column)) && kBuyWords.are(header(quantities)))) &&
                            !kPriceWords.in(header(column)) && !kValueWords.in(header(column));
      // Whole numbers under an unknown header may be units that were sold, or another account's.
      const bool may_count = are_whole(series) && std::ranges::max(series) < 1e6 && !numbers_rows(series) &&
                             !is_money(column) && !is_borne_out(quantities);
      if ((!is_count && !may_count) || series == figures_.at(quantities) || series == Series(series.size()))
        continue;
      table_.columns[column].open = true;
      if (!is_count || kNetWords.in(header(quantities)) || kQuantityWords.are(header(quantities))) continue;
      table_.columns[quantities].open = !fixed_.contains(quantities);
      if (kSellWords.in(header(column)) && kBuyWords.in(header(quantities)))
        table_.columns[column].role = Role::kSubtract;
    }
  }

  Table& table_;
  const std::set<std::size_t>& fixed_;
  const Lookup& lookup_;
  Rows rows_;
  std::vector<const Quote*> quotes_;
  Series prices_;  ///< The feed's, and then the file's own where it has them.
  std::map<std::size_t, Series> figures_;
};

}  // namespace

void guess_roles(Table& table, const std::set<std::size_t>& fixed, const Rows& body, const Lookup& lookup) {
  RoleGuesser(table, fixed, body, lookup).guess();
}

}  // namespace kestrel::proposer
