#include "terminal/valuation/entry.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "base/record/basics.h"
#include "base/record/text.h"
#include "terminal/valuation/identity.h"
#include "terminal/valuation/quantity.h"
#include "terminal/valuation/rough_rates.h"
#include "terminal/valuation/side.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Role = Entry::Role;

/// Whether a row has a number besides the count of rows that may start it.
bool has_figures(const Entry& entry) {
  const ColumnMap& layout = *entry.layout;
  for (std::size_t column = 0; column < entry.row->cells.size(); ++column) {
    const bool counts_rows = column == 0 && layout.key != 0 && layout.quantity != 0 && layout.value != 0;
    if (!counts_rows && is_money(entry.cell(column))) return true;
  }
  return false;
}

bool is_note(const Entry& entry) {
  const std::string& symbol = entry.holding.symbol;
  if (symbol.starts_with('#') && !entry.quantity) return true;
  if (!entry.quantity && words_of(symbol).size() > 2 && entry.value && !labels_cash(symbol) &&
      text_of(*entry.row).find_first_of("123456789") == std::string::npos)
    return true;  // A balance of nothing.
  if (has_figures(entry) || entry.row->cell(entry.layout->key).starts_with('#')) return false;
  const std::string text = text_of(*entry.row);
  if (states_cash(text)) return false;
  if (looks_like_ticker(symbol)) return is_remark(symbol);
  if (is_remark(text) || labels_section(text) || (!symbol.empty() && is_remark(symbol))) return true;
  return is_number(text) || text == entry.cell(entry.layout->account) ||
         text == entry.cell(entry.layout->asset_class);
}

Role role_of(const Entry& entry) {
  const valuation::Holding& holding = entry.holding;
  const ColumnMap& layout = *entry.layout;
  if (entry.is_filtered_out()) return Role::kNote;
  const bool priced = entry.quantity && is_money(entry.cell(layout.price));
  if (labels_total(holding.symbol)) {
    // In capitals, TOTAL and SUM are tickers too.
    const bool is_one_word = words_of(holding.symbol).size() == 1;
    if (looks_like_ticker(holding.symbol) ? entry.quantity.has_value() : priced && !is_one_word)
      return Role::kPerhapsTotal;
    if (has_figures(entry) || words_of(holding.symbol).size() <= 2) return Role::kTotal;
  }
  const std::string_view account = entry.cell(layout.account);
  if (labels_total(account) || labels_whole(account)) return Role::kTotal;
  bool labelled = false;
  for (std::size_t column = 0; column < entry.row->cells.size(); ++column) {
    const std::string_view cell = entry.cell(column);
    if (column == layout.key || cell.empty() || is_money(cell)) continue;
    labelled = true;
    if (!labels_total(cell)) continue;
    if (holding.symbol.empty() && !priced && (has_figures(entry) || words_of(cell).size() <= 2))
      return Role::kTotal;
    if ((column != layout.name || holding.symbol.empty()) &&
        is_one_of(squeezed(cell), {"total", "subtotal", "grandtotal"}))
      return Role::kTotal;
  }
  if (is_note(entry)) return Role::kNote;
  return holding.symbol.empty() && !labelled ? Role::kPerhapsTotal : Role::kHolding;
}

void check_shape(const Entry& entry) {
  const csv::StoredRow& row = *entry.row;
  // A number in a last column with no name may have been pushed there by a thousands mark.
  const std::size_t unnamed = is_money(row.cells.back()) ? 0 : entry.layout->header.dropped_cells;
  if (row.cells.size() > entry.layout->width + unnamed && has_figures(entry)) {
    throw InputError(fmt::format("line {}: {} cells under a header of {}. Does a number or name need quotes?",
                                 row.line, row.cells.size(), entry.layout->width));
  }
  const std::string_view quantity = entry.cell(entry.layout->quantity);
  if (!entry.quantity && has_digit(quantity) && !is_remark(quantity) &&
      looks_like_ticker(entry.holding.symbol) && !labels_cash(entry.holding.symbol)) {
    throw InputError(fmt::format("line {}: the quantity of {} is {}, which is not a number", row.line,
                                 in_quotes(entry.holding.symbol), in_quotes(quantity)));
  }
}

Entry read_cells(const csv::StoredRow& row, const ColumnMap& layout, const Figures& figures) {
  Entry entry{.row = &row, .layout = &layout, .holding = {.line = row.line}};
  valuation::Holding& holding = entry.holding;
  entry.quantity = quantity_of(row, layout, figures);
  // NA and NAN are tickers.
  const std::string_view symbol = row.cell(layout.key);
  holding.symbol = entry.quantity && looks_like_ticker(symbol) ? symbol : entry.cell(layout.key);
  holding.name = entry.cell(layout.name);
  entry.value = figures.money(entry.cell(layout.value));
  for (const std::string& currency : {currency_in(entry.cell(layout.value)), layout.value_currency,
                                      currency_code(entry.cell(layout.value_currency_column)),
                                      currency_code(entry.cell(layout.currency))}) {
    if (!currency.empty() && is_one_of(entry.value_currency, {"", "$"})) entry.value_currency = currency;
  }
  for (const Column column : {layout.market_currency, layout.currency, layout.value_currency_column}) {
    if (holding.stated.currency.empty()) holding.stated.currency = currency_code(entry.cell(column));
  }
  for (const std::string_view text : {entry.cell(layout.price), layout.header.cell(layout.price)}) {
    if (const std::string quoted = currency_in(text); holding.stated.currency.empty() && quoted != "$")
      holding.stated.currency = quoted;
  }
  entry.cost = figures.money(entry.cell(layout.cost));
  return entry;
}

/// A bond's price may have a percent sign after it, in its own cell or in the next.
std::optional<valuation::Amount> price_in_percent(const Entry& entry, const Figures& figures) {
  const Column column = entry.layout->price;
  const std::string_view price = entry.cell(column);
  if (price.ends_with('%')) return figures.money(price.substr(0, price.size() - 1));
  return column && entry.cell(*column + 1) == "%" ? figures.money(price) : std::nullopt;
}

/// Notes what the row's own multiplier, price and value say, for comparing with the feed.
void state_figures(Entry& entry, const Figures& figures) {
  valuation::Stated& stated = entry.holding.stated;
  stated.multiplier = figures.money(entry.cell(entry.layout->multiplier));
  if (stated.multiplier && !stated.multiplier->positive()) stated.multiplier.reset();
  if (const std::optional<valuation::Amount> percent = price_in_percent(entry, figures);
      percent && entry.quantity && !entry.value) {
    stated.implied_multiplier = 0.01;
    stated.value = std::abs(percent->approximate() * entry.quantity->approximate()) / 100;
  }
  if (entry.cost) stated.cost = std::abs(entry.cost->approximate());
  const ColumnMap& layout = *entry.layout;
  stated.cost_is_by_unit = mentions(layout.header.cell(layout.cost), {"avg", "average", "price", "per"});
  const std::optional<valuation::Amount> price = figures.money(entry.cell(layout.price));
  // What a lot or a trade once cost may be any distance from today's price.
  const bool is_current =
      !layout.lists_trades &&
      (!layout.has(Meaning::kPurchase) || layout.meaning(layout.price.value_or(0)) == Meaning::kMarket);
  if (price && price->sign() != 0 && is_current) stated.price = std::abs(price->approximate());
  stated.price_may_be_cost =
      layout.price && layout.meaning(*layout.price) != Meaning::kMarket && !layout.cost;
  if (!entry.value || entry.value->sign() == 0 || !entry.quantity) return;
  const double value = std::abs(entry.value->approximate());
  if (value < 1) return;  // It is mostly rounding.
  stated.value = value;
  const bool is_named = !layout.value_currency.empty() || layout.value_currency_column ||
                        layout.market_currency || !currency_in(entry.cell(layout.value)).empty();
  if (is_named && entry.value_currency != "$") stated.value_currency = entry.value_currency;
  const double product = price ? std::abs(price->approximate() * entry.quantity->approximate()) : 0;
  if (product > 0) stated.implied_multiplier = value / product;
  // A price that gives the value exactly is in the value's currency.
  if (stated.currency.empty() && std::abs(value - product) < 0.01) stated.currency = stated.value_currency;
}

/// An option's hundred and a bond's hundredth cannot be rates of exchange.
bool has_plain_multiplier(const valuation::Stated& stated) {
  if (!stated.implied_multiplier) return false;
  const double digits =
      std::log10(*stated.implied_multiplier / (stated.multiplier ? stated.multiplier->approximate() : 1));
  return std::abs(digits - std::round(digits)) < 0.002;
}

using Currencies = std::set<std::string>;

/// Gives the table's currencies. If it may give all its values in one of them, a row's own currency is no
/// longer taken for that of its value.
Currencies settle_value_currencies(std::span<Entry> entries) {
  Currencies currencies;
  bool local = true;
  for (const Entry& entry : entries) {
    const valuation::Stated& stated = entry.holding.stated;
    if (entry.role != Role::kHolding) continue;
    currencies.insert({stated.currency, entry.value_currency});
    if (stated.value) local = local && has_plain_multiplier(stated);
  }
  currencies.erase("");
  currencies.erase("$");
  if (local || currencies.size() < 2) return currencies;
  for (Entry& entry : entries) {
    if (entry.layout->value_currency.empty() && !entry.layout->value_currency_column &&
        !entry.layout->market_currency)
      entry.value_currency = currency_in(entry.cell(entry.layout->value));
  }
  return currencies;
}

/// Whether the row's value cannot be that of its quantity, whatever the feed says. Cash may differ by its
/// interest, or by a rate of exchange, but a quantity of 1 only stands in for a balance. A future has no
/// value of its own.
bool value_contradicts_quantity(const Entry& entry, const Figures& figures, const Currencies& currencies) {
  constexpr double kMostInterest = 0.02;
  if (!entry.value) return false;
  const double value = entry.value->approximate();
  const double quantity = entry.quantity->approximate();
  if (entry.holding.kind == valuation::Holding::Kind::kCash) {
    if (std::abs(value - quantity) <= kMostInterest * std::abs(quantity) + 0.5) return false;
    const std::string& named = entry.layout->value_currency;
    const auto converts_to = [&](const std::string& currency) {
      const double rate = valuation::rough_rate(entry.holding.key, currency).value_or(0) * quantity / value;
      return currency != entry.holding.key && rate > 1 / valuation::kRateSlack &&
             rate < valuation::kRateSlack;
    };
    const bool converted =
        named.empty() || named == "$" ? std::ranges::any_of(currencies, converts_to) : converts_to(named);
    return !converted || quantity == 1;
  }
  if (value != 0 || entry.layout->lists_trades || has_digit(entry.holding.symbol)) return false;
  const std::optional<valuation::Amount> price = figures.money(entry.cell(entry.layout->price));
  return price && std::abs(price->approximate() * quantity) >= 1 &&
         !mentions(text_of(*entry.row), {"future", "futures", "fut"});
}

/// A multiplier that is no positive number may be a side, or a size in words. A share's may be 0.
void doubt_unread_multiplier(Entry& entry) {
  const std::string_view cell = entry.cell(entry.layout->multiplier);
  const valuation::Stated& stated = entry.holding.stated;
  if (is_zero(cell) || stated.multiplier ||
      (stated.value && cell.find_first_of("-(") == std::string_view::npos))
    return;
  entry.doubt(fmt::format("its multiplier is no positive number. Mend it, or give --ignore-columns '{}'",
                          entry.layout->to_ignore({*entry.layout->multiplier})));
}

/// A row cannot be the total of a symbol that no other row has, whatever its account is called.
void keep_sole_rows(std::span<Entry> entries) {
  std::set<std::string_view> held;
  for (const Entry& entry : entries) {
    if (entry.role == Role::kHolding) held.insert(entry.holding.symbol);
  }
  for (Entry& entry : entries) {
    const std::string& symbol = entry.holding.symbol;
    if (entry.role == Role::kTotal && entry.quantity && !symbol.empty() && !labels_total(symbol) &&
        !held.contains(symbol))
      entry.role = Role::kHolding;
  }
}

}  // namespace

void Entry::doubt(std::string_view reason) {
  holding.kind = valuation::Holding::Kind::kUnclear;
  holding.doubt = fmt::format("{}: {}", reason, in_quotes(text_of(*row)));
  takes_alias = false;
}

bool Entry::may_be_face_value() const { return quantity && std::fmod(quantity->approximate(), 1000) == 0; }

std::optional<valuation::Amount> worth_of(const Entry& entry, const Figures& figures) {
  if (entry.value || !entry.quantity) return entry.value;
  std::optional<valuation::Amount> worth = figures.money(entry.cell(entry.layout->price));
  if (worth) *worth *= *entry.quantity;
  if (worth && entry.holding.stated.multiplier) *worth *= *entry.holding.stated.multiplier;
  return worth;
}

valuation::Amount sum_of(std::span<Entry* const> entries) {
  valuation::Amount sum;
  for (const Entry* entry : entries) sum += *entry->quantity;
  return sum;
}

std::optional<bool> costs_add_up(const Entry& whole, std::span<Entry* const> parts) {
  if (!whole.cost) return {};
  double sum = 0;
  double weighted = 0;
  for (const Entry* part : parts) {
    if (!part->cost) return {};
    sum += part->cost->approximate();
    weighted += part->cost->approximate() * part->quantity->approximate() / whole.quantity->approximate();
  }
  const double slack = 0.01 * static_cast<double>(parts.size());
  return std::abs(sum - whole.cost->approximate()) <= slack ||
         std::abs(weighted - whole.cost->approximate()) <= slack;
}

void read_entries(const Table& table, const Figures& figures, std::vector<Entry>& entries) {
  const std::size_t first = entries.size();
  for (const csv::StoredRow& row : table.rows) {
    Entry& entry = entries.emplace_back(read_cells(row, table.layout, figures));
    entry.role = role_of(entry);
    if (entry.role != Role::kNote) check_shape(entry);
    state_figures(entry, figures);
  }
  const auto added = std::span(entries).subspan(first);
  keep_sole_rows(added);
  const Currencies currencies = settle_value_currencies(added);
  std::vector<std::size_t> checked;
  for (const Column column : {table.layout.price, table.layout.value}) {
    if (column) checked.push_back(*column);
  }
  const auto figure_columns = std::make_shared<const std::string>(table.layout.to_ignore(checked));
  const Identifier identifier(table, figures);
  std::string_view section = table.title != nullptr ? table.title->cell(0) : "";
  bool among_trades = false;
  bool after_line = false;
  for (Entry& entry : added) {
    if (entry.row->cells.size() == 1 && words_of(entry.row->cell(0)).size() <= 3)
      among_trades = labels_activity(entry.row->cell(0));
    // A heading straight below that of the shorts is within it.
    const bool is_within = !std::exchange(after_line, entry.role != Role::kNote) && labels_shorts(section);
    if (entry.role == Role::kNote && labels_section(text_of(*entry.row)) &&
        (!is_within || mentions(text_of(*entry.row), {"long"})))
      section = entry.row->cells.back();
    if (entry.role != Role::kHolding && entry.role != Role::kPerhapsTotal) continue;
    entry.holding.stated.figure_columns = figure_columns;
    identifier.identify(entry, section);
    if (!entry.quantity) continue;
    if (value_contradicts_quantity(entry, figures, currencies)) {
      entry.doubt(fmt::format("its value does not fit its quantity. Mend one, or give --ignore-columns '{}'",
                              table.layout.to_ignore({*table.layout.value})));
    }
    doubt_unread_multiplier(entry);
    doubt_rival_quantities(entry, figures);
    apply_side(entry, section);
    if (among_trades) entry.doubt("it may be a trade");
  }
}

}  // namespace kestrel::holdings_file
