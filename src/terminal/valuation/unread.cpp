#include "terminal/valuation/unread.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/csv/plain_number.h"
#include "base/record/text.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Columns = std::vector<std::size_t>;
using Lines = std::vector<Entry*>;

bool is_used(const ColumnMap& layout, std::size_t column) {
  return layout.counts(column) || std::ranges::count(layout.contract, column) > 0 ||
         std::ranges::count(layout.rival_quantities, column) > 0 ||
         std::ranges::count(
             std::initializer_list<Column>{layout.key, layout.name, layout.account, layout.exchange,
                                           layout.side, layout.date, layout.filter, layout.asset_class,
                                           layout.type, layout.currency, layout.market_currency, layout.price,
                                           layout.multiplier, layout.value, layout.value_currency_column},
             Column(column)) > 0;
}

bool is_unknown(const ColumnMap& layout, std::size_t column) {
  const std::string_view header = layout.header.cell(column);
  if (layout.meaning(column) == Meaning::kIgnored) return false;
  return header.empty() ? column > 0 : layout.meaning(column) == Meaning::kUnknown && !names_detail(header);
}

/// Whether the row's own price and value agree with its quantity.
bool vouches_for_itself(const Entry& entry) { return entry.holding.stated.implied_multiplier.has_value(); }

/// Under a decimal point and under a decimal comma, unless the file has settled which. Zero for no number.
std::array<double, 2> readings_of(std::string_view cell, const std::optional<valuation::Amount>& settled) {
  const auto with = [&](char mark) {
    const auto amount =
        settled ? settled
                : valuation::Amount::parse(csv::plain_number(without_currency(cell), mark).value_or(""));
    return amount ? std::abs(amount->approximate()) : 0;
  };
  return {with('.'), with(',')};
}

void note_figures(Entry& entry, const Columns& columns, const Figures& figures) {
  const ColumnMap& layout = *entry.layout;
  valuation::Stated& stated = entry.holding.stated;
  Columns filled;
  for (const std::size_t column : columns) {
    const std::string_view cell = entry.cell(column);
    const bool is_checked = column == layout.value || column == layout.price;
    if (is_checked ? !has_digit(cell) || figures.money(cell) || stated.value : !is_money(cell)) continue;
    const std::optional<valuation::Amount> amount = figures.money(cell);
    if (amount && (amount->sign() == 0 || amount == entry.quantity)) continue;
    const bool is_unnamed = is_unknown(layout, column);
    const std::string_view header = layout.header.cell(column);
    const bool is_negative = amount && amount->sign() < 0 && entry.quantity->positive();
    stated.unread.push_back(
        {.sizes = readings_of(cell, amount),
         .is_whole = is_unnamed && cell.find_first_of(".,") == std::string_view::npos,
         .may_be_price = is_unnamed ? !layout.price || names_quote(header) : column != layout.value,
         .is_named_value = column == layout.value || names_value(header),
         .is_negative = is_negative && !layout.lists_trades});
    filled.push_back(column);
  }
  if (!filled.empty()) stated.unread_columns = layout.to_ignore(filled);
}

void note_class(Entry& entry) {
  const ColumnMap& layout = *entry.layout;
  for (const Column column : {layout.asset_class, layout.type}) {
    const std::string_view cell = entry.cell(column);
    if (cell.empty() || column == layout.side || column == layout.filter || labels_plain_holding(cell) ||
        labels_contract(cell) || labels_debt(cell))
      continue;
    entry.holding.stated.question =
        fmt::format("{} is no known kind of holding. If it is priced by the unit, give --ignore-columns '{}'",
                    in_quotes(cell), layout.to_ignore({*column}));
  }
}

/// A quantity of 0 or 1 may only stand in for a balance that is under an unknown header.
void doubt_nominal_cash(std::span<Entry> entries, const Columns& columns) {
  for (Entry& entry : entries) {
    if (!entry.is_counted() || entry.holding.kind != valuation::Holding::Kind::kCash || entry.value ||
        !entry.quantity || (entry.quantity->sign() != 0 && entry.quantity->approximate() != 1))
      continue;
    const auto column = std::ranges::find_if(columns, [&](std::size_t at) {
      return at != entry.layout->price && std::ranges::max(readings_of(entry.cell(at), {})) > 1;
    });
    if (column == columns.end()) continue;
    entry.doubt(
        fmt::format("its balance may be in another column. Mend the quantity, or give --ignore-columns '{}'",
                    entry.layout->to_ignore({*column})));
  }
}

/// Two or three short words, or four abbreviations, that divide the rows could be long and short, or bought
/// and sold.
bool holds_codes(const Lines& lines, std::size_t column) {
  std::set<std::string_view> codes;
  bool are_names = true;
  std::size_t longest = 0;
  for (const Entry* entry : lines) {
    const std::string_view cell = entry->cell(column);
    codes.insert(cell);
    longest = std::max(longest, cell.size());
    if (codes.size() > (longest > 3 ? 3U : 4U) ||
        (has_digit(cell) && !is_one_of(cell, {"0", "1", "-1", "+1"})))
      return false;
    are_names = are_names && cell.size() > 2 && entry->holding.symbol.starts_with(cell.front());
  }
  return codes.size() > 1 && !are_names && std::ranges::any_of(codes, [](std::string_view code) {
           return !code.empty() && words_of(code).size() <= 2 && !labels_plain_holding(code) &&
                  !labels_contract(code) && !labels_debt(code) && currency_in(code).empty() &&
                  !is_number("1 " + std::string(code));
         });
}

/// A file that writes its shorts with a minus, or whose values add up to its total, has no hidden side.
void doubt_codes(std::span<Entry> entries, const Lines& lines, Columns columns) {
  const ColumnMap& layout = *lines[0]->layout;
  if (layout.side || std::ranges::any_of(entries, [](const Entry& entry) {
        return entry.role == Entry::Role::kTotal
                   ? entry.value.has_value()
                   : entry.holding.kind == valuation::Holding::Kind::kInstrument && entry.quantity &&
                         entry.quantity->sign() < 0;
      }))
    return;
  std::erase_if(columns,
                [&](std::size_t column) { return !is_unknown(layout, column) || is_used(layout, column); });
  if (layout.type && layout.type != layout.filter) columns.push_back(*layout.type);
  for (std::size_t column = 0; column < layout.headings.size(); ++column) {
    // A category is harmless when it is spelled out.
    const auto is_letters = [&](const Entry* entry) { return entry->cell(column).size() <= 2; };
    if (layout.heading(column) == "category" && column != layout.filter &&
        std::ranges::all_of(lines, is_letters))
      columns.push_back(column);
  }
  std::erase_if(columns, [&](std::size_t column) { return !holds_codes(lines, column); });
  if (columns.empty()) return;
  const std::string reason = fmt::format(
      "the codes under {} may tell longs from shorts, or what is held. Choose rows with --only, or give "
      "--ignore-columns '{}'",
      layout.spell(columns, ", "), layout.to_ignore(columns));
  for (Entry* entry : lines) entry->doubt(reason);
}

/// "Position" also heads a row's rank and a trade's ticket.
void question_position_column(const Lines& lines) {
  const ColumnMap& layout = *lines[0]->layout;
  if (layout.heading(layout.quantity) != "position" || layout.has_every_trade) return;
  const auto breaks_count = [](const Entry* left, const Entry* right) {
    return right->quantity->approximate() != left->quantity->approximate() + 1;
  };
  const auto is_ticket = [&](const Entry* entry) {
    const std::string_view cell = entry->cell(layout.quantity);
    return cell.size() > 6 && cell.find_first_not_of("0123456789") == std::string_view::npos;
  };
  const bool has_rival = std::ranges::any_of(layout.headings, [](const std::string& heading) {
    return is_one_of(heading, {"volume", "size", "lots", "amount"});
  });
  if (layout.quantity > layout.key && !has_rival && !std::ranges::all_of(lines, is_ticket) &&
      (lines.size() < 2 || std::ranges::adjacent_find(lines, breaks_count) != lines.end()))
    return;
  for (Entry* entry : lines) {
    entry->holding.stated.question =
        "Position may be a rank or a ticket's number. Name the quantities with --quantity-column";
  }
}

/// A row with a cell too many or too few may have its quantity in another column, or cut short.
void question_widths(const Lines& lines) {
  const ColumnMap& layout = *lines[0]->layout;
  const auto width_of = [](const csv::StoredRow& row) { return row.cells.size() + row.dropped_cells; };
  const std::size_t header = width_of(layout.header);
  std::size_t needed = layout.header.cells.size();
  while (needed > 0 &&
         (layout.meaning(needed - 1) == Meaning::kRemark || layout.meaning(needed - 1) == Meaning::kIgnored))
    --needed;
  std::set<std::size_t> widths;
  for (const Entry* entry : lines) {
    widths.insert(width_of(*entry->row));
    // Where full rows leave their last cells empty, others may leave them out.
    if (width_of(*entry->row) >= header) needed = std::min(needed, entry->row->cells.size());
  }
  for (Entry* entry : lines) {
    const std::size_t width = width_of(*entry->row);
    const std::string_view next = entry->cell(layout.quantity + 1);
    const bool may_be_split = entry->cell(layout.quantity).size() <= 4 && next.size() >= 3 &&
                              std::min(next.find_first_not_of("0123456789"), next.size()) == 3;
    if (width < needed || (width > header && (may_be_split || (widths.contains(header) && is_money(next))))) {
      entry->holding.stated.question =
          fmt::format("{} cells under a header of {}. Is the row cut short, or does a number need quotes?",
                      width, header);
    }
  }
}

}  // namespace

void question_unread(std::span<Entry> entries, const Figures& figures) {
  Lines lines;
  for (Entry& entry : entries) {
    if (entry.is_counted() && entry.holding.kind == valuation::Holding::Kind::kInstrument)
      lines.push_back(&entry);
  }
  if (lines.empty() || lines[0]->layout->headings.empty()) return;
  const ColumnMap& layout = *lines[0]->layout;
  Columns unread;
  for (std::size_t column = 0; column < layout.meanings.size(); ++column) {
    const bool is_worth = !layout.lists_trades && layout.meaning(column) != Meaning::kCost &&
                          names_price_or_value(layout.header.cell(column));
    if (column == layout.value || column == layout.price ||
        (!is_used(layout, column) && (is_worth || is_unknown(layout, column))))
      unread.push_back(column);
  }
  for (Entry* entry : lines) {
    if (vouches_for_itself(*entry)) continue;
    note_figures(*entry, unread, figures);
    note_class(*entry);
    if (entry->value && entry->value->sign() == 0 && !entry->holding.stated.is_contract &&
        !layout.lists_trades) {
      entry->holding.stated.question =
          fmt::format("the file values it at nothing. If that is wrong, give --ignore-columns '{}'",
                      layout.to_ignore({*layout.value}));
    }
  }
  doubt_nominal_cash(entries, unread);
  question_position_column(lines);
  question_widths(lines);
  doubt_codes(entries, lines, unread);
}

}  // namespace kestrel::holdings_file
