#include "terminal/valuation/checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "base/csv/placeholder.h"
#include "base/record/text.h"
#include "terminal/valuation/costs.h"
#include "terminal/valuation/names.h"
#include "terminal/valuation/plausible.h"
#include "terminal/valuation/total_checks.h"

namespace kestrel::valuation {
namespace {

constexpr double kNearRatio = 1.25;
/// A value over quantity times price, which may differ by accrued interest or the time of day.
constexpr double kMostMisfit = 1.1;
/// A chosen factor over a multiplier, if the two may mean the same.
constexpr double kMostApartMultipliers = 20;
constexpr const char* kCutRow = "the file ends in the middle of this row";

/// Whether this cell and the next could be one number, such as 1,200 or 1,25,000, that its commas have split.
bool may_go_on(const Row& row, std::size_t column, char decimal_mark) {
  std::string joined(row.cell(column));
  const char mark = reads_two_ways(joined) ? ',' : decimal_mark;
  for (const std::string_view next : {row.cell(column + 1), row.cell(column + 2)}) {
    if (joined.empty() || next.find_first_of("0123456789") != 0) return false;
    const std::optional<Figure> figure = figure_in(joined.append(",").append(next), mark);
    if (figure && figure->unit != "%") return true;
  }
  return false;
}

/// A sign may serve several currencies, and those of rare ones are not known.
bool may_be_unit_of(const std::string& unit, const std::string& code) {
  const std::string named = currency_of_mark(unit);
  if (unit.empty() || currency_code(unit) == code || is_same_currency(named, code)) return true;
  return (!is_currency(code) && (unit == "$" || unit == "£")) || (unit == "$" && code == "CLP") ||
         (unit == "¥" && code.starts_with("CN"));
}

class Checker {
 public:
  Checker(const Sheet& sheet, const Layout& layout, Market& market, Reading& reading)
      : sheet_(sheet), layout_(layout), market_(market), reading_(reading) {}

  void run() {
    survey();
    for (std::size_t index = 0; index < reading_.rows.size(); ++index) check_cash(index);
    for_each_line([&](const Line& line) {
      if (line.holding.doubt.empty()) line.holding.doubt = doubt_of(line);
      if (!line.quote.listed || !line.holding.doubt.empty()) return;
      check_name(line);
      check_mismatches(line);
    });
    check_shortened_amounts();
    check_unnamed_rates();
    check_pasted_twice();
    check_totals(sheet_, layout_, currencies_.size() > 1, reading_);
    take_costs(sheet_, layout_, market_, knows_mark(), reading_);
  }

 private:
  struct Line {
    std::size_t index;
    const Row& row;
    const Table& table;
    RowReading& use;
    Holding& holding;
    const Quote& quote;
    std::string currency;  ///< That the row states, if any.

    [[nodiscard]] std::string_view cell(Role role) const { return row.cell(table.find(role)); }
    [[nodiscard]] double multiplier() const {
      const std::optional<Amount>& one = quote.multiplier ? quote.multiplier : holding.multiplier;
      return one ? one->approximate() : 1;
    }
    [[nodiscard]] bool is_in_other_currency() const {
      return !currency.empty() && !quote.currency.empty() && !is_same_currency(currency, quote.currency);
    }
    /// Roughly, if the row is in another currency. Zero if the feed has none.
    [[nodiscard]] double feeds_price() const {
      return quote.price.value_or(0) * (is_in_other_currency() ? rough_rate(quote.currency, currency) : 1);
    }
    [[nodiscard]] const std::string& price_currency() const {
      return is_in_other_currency() ? currency : quote.currency;
    }
    /// Its value over what its quantity and its own price, or else the feed's, come to.
    [[nodiscard]] std::optional<double> misfit() const {
      const double price = use.price && *use.price != 0 ? *use.price : feeds_price();
      const double expected = holding.quantity.approximate() * price * multiplier();
      if (!use.value || expected == 0) return {};
      return expected < 0 ? std::abs(*use.value / expected) : *use.value / expected;
    }
    /// The feed or the file may have gained multipliers since a factor was chosen in place of one.
    [[nodiscard]] bool may_have_multiplier_twice() const {
      return (use.factor - 1) * (multiplier() - 1) > 0 &&
             is_within(use.factor / multiplier(), kMostApartMultipliers) &&
             !is_within(misfit().value_or(0), kMostMisfit);
    }
    [[nodiscard]] const Column& converted_column() const {
      return table.columns[table.find(Role::kConvertedValue).value()];
    }
    [[nodiscard]] bool is_converted() const {
      const std::optional<std::size_t> column = table.find(Role::kConvertedValue);
      return column && cell(Role::kValue).empty() &&
             (price_currency().empty() || table.columns[*column].currency != price_currency());
    }
  };

  void for_each_line(const auto& visit) {
    for (std::size_t index = 0; index < reading_.rows.size(); ++index) {
      RowReading& use = reading_.rows[index];
      if (!use.holding) continue;
      Holding& holding = reading_.holdings[*use.holding];
      if (holding.kind != Holding::Kind::kInstrument) continue;
      const Table& table = layout_.tables[use.place.table.value()];
      visit(Line{index, sheet_.rows[index], table, use, holding, market_.need(holding.key),
                 stated_currency(sheet_.rows[index], table, reading_.decimal_mark)});
    }
  }

  void survey() {
    // Lots of one key share its split and its multiplier, so they are one witness of a rate.
    std::set<std::pair<std::string, std::string_view>> rated;
    for_each_line([&](const Line& line) {
      line.use.worth = line.holding.quantity.approximate() * line.quote.price.value_or(0) * line.multiplier();
      if (const auto misfit = line.misfit();
          misfit && line.is_converted() && rated.emplace(line.price_currency(), line.holding.key).second)
        rates_[line.price_currency()].push_back(*misfit);
      if (line.quote.listed && line.quote.currency.empty() && !line.currency.empty())
        unchecked_currencies_.insert(line.currency);
      if (line.quote.listed) currencies_.insert(line.quote.currency);
      ++widths_[&line.table][line.row.width];
    });
    const auto is_dollar = [](const std::string& code) { return is_same_currency("$", code); };
    if (std::ranges::any_of(unchecked_currencies_, is_dollar)) unchecked_currencies_.erase("$");
    for (auto& [currency, rates] : rates_) std::ranges::sort(rates);
  }

  /// Only a line break, or the quote that closes a label's amount, shows that a short row is whole.
  [[nodiscard]] bool is_cut_cash(std::size_t index, const Table& table) const {
    const Row& row = sheet_.rows[index];
    return index + 1 == sheet_.rows.size() && !sheet_.ends_in_break && row.width < table.columns.size() &&
           !(sheet_.ends_in_quote && row.width == 2);
  }

  /// Lines of cash often have a width of their own, so the cells beside the amount are what is judged.
  [[nodiscard]] bool is_split_cash(const Row& row, const Table& table, std::size_t column) const {
    if (sheet_.separator != ',') return false;
    const auto goes_on = [&](std::size_t from) {
      const bool spills =
          from + 1 >= table.columns.size() || (table.has_header() && table.columns[from + 1].header.empty());
      return may_go_on(row, from, '.') || (spills && may_go_on(row, from, ','));
    };
    const bool is_in_step = row.width == table.columns.size() && table.find(Role::kName) != column - 1;
    return goes_on(column) || (column > 0 && !is_in_step && goes_on(column - 1));
  }

  /// Money has no three decimals, unless the other figures of its column have as many.
  [[nodiscard]] bool has_odd_decimals(std::string_view cell, std::size_t column) {
    if (cell.find(reading_.decimal_mark) == std::string::npos || !reads_two_ways(cell)) return false;
    const auto has_as_many = [&](const Row& row) {
      const std::string_view other = row.cell(column);
      const std::size_t mark = other.find(reading_.decimal_mark);
      return mark != std::string::npos && figure_in(other, reading_.decimal_mark) &&
             other.find_last_of("0123456789") > mark + 2;
    };
    const auto [fine, is_new] = fine_figures_.try_emplace(column);
    if (is_new) fine->second = std::ranges::count_if(sheet_.rows, has_as_many);
    return !reading_.shows_mark || fine->second < 2;
  }

  [[nodiscard]] bool knows_mark() const {
    return reading_.shows_mark ||
           (layout_.decimal_mark == reading_.decimal_mark && layout_.separator == sheet_.separator);
  }

  std::string_view doubt_of_cash_cells(std::size_t index, const Holding& cash) {
    static const Table kNone;
    const Row& row = sheet_.rows[index];
    const RowReading& use = reading_.rows[index];
    const Table& table = use.place.table ? layout_.tables[*use.place.table] : kNone;
    if (is_cut_cash(index, table))
      return "the file may be cut in this row: if it is whole, end it with a line break";
    std::vector<std::size_t> columns;
    std::size_t in_other_units = 0;
    for (std::size_t column = 0; column < row.cells.size(); ++column) {
      const std::optional<Figure> figure = figure_in(row.cell(column), reading_.decimal_mark);
      if (!figure || (figure->amount != cash.quantity && -figure->amount != cash.quantity)) continue;
      columns.push_back(column);
      if (!may_be_unit_of(figure->unit, cash.key)) ++in_other_units;
    }
    if (in_other_units > 0 && in_other_units == columns.size() && cash.quantity.sign() != 0)
      return "its amount has another currency or unit than the one that was chosen";
    const auto has = [&](Role role) { return any_number_in(row.cell(table.find(role))).has_value(); };
    const bool has_rate =
        has(Role::kQuantity) && (has(Role::kConvertedValue) || (use.price && has(Role::kValue)));
    const bool is_stated_twice = row.width <= table.columns.size() && (columns.size() > 1 || has_rate);
    for (const std::size_t column : columns) {
      if (!is_stated_twice && is_split_cash(row, table, column))
        return "a comma may have split its amount: quote it, or write it with its decimals";
    }
    if (columns.size() != 1 || has_rate || !has_odd_decimals(row.cell(columns[0]), columns[0])) return {};
    if (reading_.shows_mark && !is_currency(cash.key)) return {};  // A dinar has three.
    if (reading_.shows_mark) return "its amount has three decimals, or is it thousands? Write it with two";
    if (!knows_mark())
      reading_.news.push_back(
          {News::Kind::kDecimalMark, index,
           fmt::format("Line {}: the cash can be read with either decimal mark.", row.line)});
    return {};
  }

  /// The next confirmation keeps it, so it is news only once.
  void note_mismatch(std::size_t index, const std::string& how, bool is_news, const std::string& what) {
    const Holding& holding = reading_.holdings[reading_.rows[index].holding.value()];
    const std::string mismatch = holding.symbol + " <" + how + ">";
    const std::string text = is_news ? fmt::format("Line {}: {}.", holding.line, what) : "";
    reading_.mismatches.emplace(mismatch, text);
    if (is_news && !layout_.known.contains(mismatch))
      reading_.news.push_back({News::Kind::kName, index, text});
  }

  /// A price below the quantity may be a rate in percent or into any currency, or that of a fund's units.
  void doubt_price_of_cash(std::size_t index, Holding& cash) {
    const RowReading& use = reading_.rows[index];
    const double price = std::abs(use.price.value_or(0));
    if (std::abs(use.quantity.value_or(Amount()).approximate()) > std::max(price, 1.0))
      note_mismatch(
          index, fmt::format("priced near {:g}", std::exp2(std::round(std::log2(price)))), true,
          fmt::format("the cash is its quantity, and its price of {:g} is taken for a rate", price));
    else
      cash.doubt = "its quantity and its price are different amounts of cash";
  }

  /// Cash may be written as one unit, or none, at the price of its amount. A true price is par or a rate.
  [[nodiscard]] bool may_have_amount_as_price(const Row& row, const Table& table, const RowReading& use,
                                              const std::string& currency) const {
    if (!use.quantity || use.price.value_or(0) == 0) return false;
    const double price = std::abs(*use.price);
    const double quantity = std::abs(use.quantity->approximate());
    if (price == quantity || is_within(price, kMostApartAlone)) return false;
    const auto has = [&](Role role) { return figure_in(row.cell(table.find(role)), reading_.decimal_mark); };
    if (has(Role::kValue) || has(Role::kConvertedValue))
      return quantity == 1 && !is_within(std::abs(use.value.value_or(0)), kMostApartAlone);
    const auto is_rate = [&](const std::string& other) {
      const double rate = rough_rate(currency, other);
      return is_within(price / rate, kMostApartAlone) || is_within(price * rate, kMostApartAlone);
    };
    return quantity <= 1 || !(price == 100 || is_rate("USD") || std::ranges::any_of(currencies_, is_rate));
  }

  void check_cash(std::size_t index) {
    RowReading& use = reading_.rows[index];
    if (!use.holding || reading_.holdings[*use.holding].kind != Holding::Kind::kCash) return;
    Holding& holding = reading_.holdings[*use.holding];
    use.worth = holding.quantity.approximate();
    holding.doubt = doubt_of_cash_cells(index, holding);
    if (!use.place.table) return;
    const Table& table = layout_.tables[*use.place.table];
    if (may_have_amount_as_price(sheet_.rows[index], table, use, holding.key))
      doubt_price_of_cash(index, holding);
    if (!use.value) return;
    const std::optional<std::size_t> converted =
        table.find(Role::kValue) ? std::nullopt : table.find(Role::kConvertedValue);
    const bool needs_no_rate = currencies_ == std::set{holding.key};
    if (!use.quantity || use.quantity->sign() == 0) {
      const bool has_rate = !needs_no_rate && use.price && use.price != use.value && use.price != 0 &&
                            use.price != 1 && use.price != 100;
      if (use.worth != 0 && (converted ? !may_be_base(holding.key, table) : has_rate))
        holding.doubt = "it has only a value, which may be in another currency than the one that was chosen";
      return;
    }
    const double rate = *use.value / use.quantity->approximate();
    if (converted ? !may_be_rate(rate, holding.key, table.columns[*converted].currency)
                  : !is_within(rate, needs_no_rate ? kMostMisfit : 2))
      holding.doubt = "its quantity and its value are different amounts of cash";
  }

  std::string doubt_of(const Line& line) {
    const std::string& means = line.holding.means;
    if (means.starts_with(kMeansIdentifier) && std::ranges::count(market_.meanings(), means) == 0)
      return "the feed has no " + means;
    if (!line.quote.listed) return {};
    if (line.holding.multiplier &&
        (!line.holding.multiplier->positive() ||
         (line.quote.multiplier && line.quote.multiplier != line.holding.multiplier))) {
      return fmt::format("the file's multiplier is {}, but the feed's is {}", line.holding.multiplier->text(),
                         line.quote.multiplier ? line.quote.multiplier->text() : "1");
    }
    if (line.may_have_multiplier_twice() && line.use.factor == line.multiplier())
      return fmt::format("it has both 'times {:g}' and a multiplier of {:g}: choose count instead",
                         line.use.factor, line.multiplier());
    if (line.is_in_other_currency() && !line.use.is_aliased && !line.use.is_exempt)
      return fmt::format("in {}, not {}: give an alias{}", line.quote.currency, line.currency,
                         line.cell(Role::kCurrency).empty() && !line.cell(Role::kValue).empty()
                             ? ", or choose 'converted value' if only its value is in that currency"
                             : "");
    if (unchecked_currencies_.size() > 1 && line.quote.currency.empty())
      return "the file has several currencies, and the feed does not say which its prices are in";
    const std::string doubt = doubt_of_figures(line);
    return line.use.is_exempt ? "" : doubt.empty() ? doubt_of_width(line) : doubt;
  }

  /// That of the converted values, if the layout names it or some lines need no rate.
  [[nodiscard]] std::string base_currency(const Table& table) const {
    std::string base = table.columns[table.find(Role::kConvertedValue).value()].currency;
    for (const auto& [currency, rates] : rates_) {
      if (base.empty() && is_within(rates[rates.size() / 2], 1.03)) base = currency;
    }
    return base;
  }

  [[nodiscard]] bool may_be_base(const std::string& currency, const Table& table) const {
    if (const std::string base = base_currency(table); !base.empty()) return is_same_currency(base, currency);
    const double per_dollar = table.columns[table.find(Role::kConvertedValue).value()].per_dollar;
    return !is_currency(currency) ||
           is_within(units_per_dollar(currency) / (per_dollar > 0 ? per_dollar : 1), kMostFall);
  }

  /// In a currency with no name, any multiplier could pass for a rate. So the rate is held against the one
  /// that was confirmed.
  void check_unnamed_rates() {
    std::set<std::pair<std::size_t, std::string>> met;
    for_each_line([&](const Line& line) {
      if (!line.holding.doubt.empty() || !line.is_converted() || !line.misfit()) return;
      const std::size_t table = line.use.place.table.value();
      const std::string& currency = line.price_currency();
      if (!met.emplace(table, currency).second || !base_currency(line.table).empty()) return;
      if (!currency.empty() && !is_currency(currency_code(currency))) return;
      const std::vector<double>& rates = rates_.at(currency);
      const double per_dollar = std::abs(rates[rates.size() / 2]) / rough_rate(currency, "USD");
      const double confirmed = line.converted_column().per_dollar;
      if (confirmed > 0 ? is_within(per_dollar / confirmed, kMostFall) : is_within(per_dollar, kMostFall))
        return;
      if (reading_.per_dollar.emplace(table, per_dollar).second)
        reading_.news.push_back(
            {News::Kind::kRate, line.index,
             fmt::format("Line {}: its value is in a currency of about {:.3g} to the dollar.", line.row.line,
                         per_dollar)});
    });
  }

  /// A line that is alone in its currency has nothing but the rough rate to bear its own out.
  void take_out_rate(const Line& line, double& misfit) {
    const std::vector<double>& rates = rates_[line.price_currency()];
    const double rate = std::abs(rates[rates.size() / 2]);
    const std::string target = base_currency(line.table);
    const double worth = rate / rough_rate(line.price_currency(), target);
    // Where nothing names the target, lines in two currencies bear each other out.
    const auto agrees = [&](const auto& other) {
      const auto& [currency, others] = other;
      return target.empty() && currency != line.price_currency() &&
             is_within(rate / others[others.size() / 2] / rough_rate(line.price_currency(), currency),
                       kMostApartAlone);
    };
    const bool is_rate = may_be_rate(rate, line.price_currency(), target) &&
                         ((rates.size() > 1 &&
                           (!target.empty() || rates_.size() == 1 || !is_currency(line.price_currency()))) ||
                          is_within(worth, kMostApartAlone) ||
                          is_within(line.converted_column().per_dollar / worth, kMostApartAlone) ||
                          std::ranges::any_of(rates_, agrees));
    if (is_rate) misfit /= rate;
    line.use.shows_multiplier = !is_rate || is_within(worth, kMostApart);
  }

  std::string doubt_of_figures(const Line& line) {
    if (!line.quote.price) return {};
    for (const Role role : {Role::kPrice, Role::kValue, Role::kMultiplier}) {
      const std::string_view cell = line.cell(role);
      if (!cell.empty() && !csv::is_placeholder(cell) && !figure_in(cell, reading_.decimal_mark))
        return fmt::format("its {} {} is no number", name_of(role), in_quotes(cell));
    }
    const bool has_price = line.use.price && *line.use.price != 0;
    if (*line.quote.price == 0 && (has_price || line.use.value.value_or(0) != 0)) {
      const bool is_closed = line.holding.quantity.sign() == 0 && line.use.value.value_or(0) == 0;
      return is_closed ? "" : "the feed's price is 0, and the file's is not";
    }
    const double move = has_price ? *line.use.price / line.feeds_price() : 1;
    if (!may_be_move(move))
      return fmt::format("the file's price is {:g}, and the feed's {:g}: a split, or another security?",
                         *line.use.price, *line.quote.price);
    std::optional<double> misfit = line.misfit();
    line.use.shows_multiplier = misfit.has_value();
    if (misfit && line.is_converted()) take_out_rate(line, *misfit);
    // A value is rounded, which tells on a very small one.
    const bool is_tiny = misfit && std::abs(*line.use.value) < 1 && std::abs(line.use.worth) < 1;
    if (misfit && !is_tiny && !(has_price ? is_within(*misfit, kMostMisfit) : may_be_move(*misfit)))
      return fmt::format("its value is {:.3g} times what its quantity and {} price give", *misfit,
                         has_price ? "its" : "the feed's");
    if (line.use.value.value_or(0) != 0 && line.use.quantity == Amount() &&
        line.table.find(Role::kSubtract) == std::nullopt)
      return "it has a value and no quantity";
    line.use.is_borne_out =
        has_price ? is_within(move, kNearRatio)
                  : misfit && (!line.is_converted() || rates_[line.price_currency()].size() > 2) &&
                        is_within(*misfit, kNearRatio);
    return {};
  }

  /// A quantity may have spilled into a column that the other rows leave out.
  [[nodiscard]] bool has_split_quantity(const Line& line, bool is_wider) const {
    const std::optional<std::size_t> column = line.table.find(Role::kQuantity);
    if (!column || sheet_.separator != ',' || line.use.shows_multiplier) return false;
    const std::string_view next = line.row.cell(*column + 1);
    return (is_wider || next.starts_with('0')) && may_go_on(line.row, *column, '.');
  }

  [[nodiscard]] std::string doubt_of_width(const Line& line) const {
    const auto [narrowest, rows] = *widths_.at(&line.table).begin();
    const std::size_t width = line.row.width;
    if (width > std::max(narrowest, line.table.columns.size()) ||
        has_split_quantity(line, width > std::min(narrowest, line.table.columns.size())))
      return "it has more cells than the other rows: does a number have an unquoted separator?";
    if (line.index + 1 < sheet_.rows.size() || width >= line.table.columns.size()) return {};
    const Column& next = line.table.columns[width];
    const bool lacks_figures = !line.use.price && !line.use.value && !next.values.contains(kBlank);
    const bool is_short = rows == 1 || width < widths_.at(&line.table).rbegin()->first;
    const bool lacks_named_cell =
        std::ranges::any_of(std::span(line.table.columns).subspan(width),
                            [](const Column& column) { return !column.header.empty(); });
    const bool is_cut = lacks_named_cell && (lacks_figures || (is_short && !sheet_.ends_in_break));
    return is_cut ? kCutRow : "";
  }

  /// Only the feed's own name bears out a new one. A name that has changed may have no word besides, since it
  /// may now say "sold".
  void check_name(const Line& line) {
    if (is_blank(line.holding.name) || line.use.is_ruled || line.use.is_aliased) return;
    const std::set<std::string>& names = layout_.names_of(line.holding.symbol);
    const bool had_name = !names.empty();
    if (names.contains(folded(line.holding.name))) return;
    const std::vector<std::string> words = words_of(line.holding.name);
    const std::string_view feeds_name = market_.name(line.holding.key);
    const std::vector<std::string> feeds_words = words_of(feeds_name);
    const auto is_feeds = [&](const std::string& word) { return std::ranges::count(feeds_words, word) > 0; };
    const bool has_figures = !had_name && (line.use.price || line.use.value);
    if (has_figures && feeds_name.empty() && !market_.awaits_names()) return;
    if (!words.empty() &&
        (has_figures ? are_alike_names(line.holding.name, feeds_name) : std::ranges::all_of(words, is_feeds)))
      return;
    reading_.news.push_back({News::Kind::kName, line.index,
                             fmt::format("Line {}: the name {} is new for {}.", line.row.line,
                                         in_quotes(line.holding.name), in_quotes(line.holding.symbol))});
  }

  /// A confirmation lets a row differ from the feed only as it did then. A ticker may since have passed to
  /// another company, and a symbol with an alias may now be that of another market.
  void check_mismatches(const Line& line) {
    const Holding& holding = line.holding;
    if (line.may_have_multiplier_twice())
      note_mismatch(line.index, fmt::format("times {:g} and {:g}", line.use.factor, line.multiplier()), true,
                    fmt::format("'times {:g}' is applied on top of a multiplier of {:g}", line.use.factor,
                                line.multiplier()));
    if (line.use.has_saved_alias && line.is_in_other_currency())
      note_mismatch(line.index, "in " + line.currency, true,
                    fmt::format("it is in {}, and its alias {} in {}", line.currency, in_quotes(holding.key),
                                line.quote.currency));
    if (holding.name.empty() || holding.name == holding.symbol) return;
    const std::string_view name = market_.name(holding.key);
    if (!name.empty() && !are_alike_names(holding.name, name))
      note_mismatch(line.index, folded(holding.name) + " as " + folded(name),
                    layout_.names_of(holding.symbol).contains(folded(holding.name)),
                    fmt::format("the feed calls {} {}", in_quotes(holding.key), in_quotes(name)));
  }

  void check_shortened_amounts() {
    for (std::size_t index = 0; index < reading_.rows.size(); ++index) {
      const RowReading& use = reading_.rows[index];
      if (!use.holding || use.is_exempt) continue;
      Holding& holding = reading_.holdings[*use.holding];
      const auto is_amount = [&](std::size_t column) {
        if (!use.quantity) return holding.kind == Holding::Kind::kCash;
        const std::vector<Column>& columns = layout_.tables[use.place.table.value()].columns;
        return column < columns.size() && columns[column].counts();
      };
      for (std::size_t column = 0; column < sheet_.rows[index].cells.size(); ++column) {
        if (is_amount(column) && is_shortened(sheet_.rows[index].cells[column]))
          holding.doubt = "a spreadsheet may have shortened its amount: write it in full";
      }
    }
  }

  void check_pasted_twice() {
    std::vector<Line> lines;
    if (layout_.repeats) for_each_line([&](const Line& line) { lines.push_back(line); });
    const std::size_t half = lines.size() / 2;
    if (half < 2 || lines.size() % 2 != 0 || lines[0].row.cells == lines[1].row.cells) return;
    for (std::size_t at = 0; at < half; ++at) {
      if (lines[at].row.cells != lines[half + at].row.cells) return;
    }
    for (std::size_t at = half; at < lines.size(); ++at) {
      if (!lines[at].use.is_exempt) lines[at].holding.doubt = "the whole list is repeated";
    }
  }

  const Sheet& sheet_;
  const Layout& layout_;
  Market& market_;
  Reading& reading_;
  std::map<std::string, std::vector<double>>
      rates_;  ///< That converted values imply, by the price's currency.
  std::set<std::string> currencies_;
  std::set<std::string> unchecked_currencies_;
  std::map<std::size_t, std::ptrdiff_t> fine_figures_;  ///< How many in each column have over two decimals.
  std::map<const Table*, std::map<std::size_t, std::size_t>> widths_;  ///< How many holdings have each.
};

}  // namespace

void check_reading(const Sheet& sheet, const Layout& layout, Market& market, Reading& reading) {
  Checker(sheet, layout, market, reading).run();
}

}  // namespace kestrel::valuation
