#include "terminal/valuation/unread.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/csv/plain_number.h"
#include "base/record/text.h"
#include "terminal/valuation/deductions.h"
#include "terminal/valuation/gains.h"
#include "terminal/valuation/marks.h"
#include "terminal/valuation/naming.h"
#include "terminal/valuation/unread_words.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Columns = std::vector<std::size_t>;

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

/// A column that the reader has no use for and cannot pass over, or one that it checks.
struct Unread {
  std::size_t column = 0;
  bool is_understood = false;
  valuation::UnreadFigure kind;
};

std::vector<Unread> unread_columns(const ColumnMap& layout, std::size_t width) {
  std::vector<Unread> columns;
  for (std::size_t column = 0; column < width; ++column) {
    const std::string_view header = layout.header.cell(column);
    const bool is_worth = column == layout.value || column == layout.price ||
                          (!layout.uses(column) && !layout.lists_trades &&
                           layout.meaning(column) != Meaning::kCost && names_price_or_value(header));
    if (!is_worth && (layout.uses(column) || layout.understands(column))) continue;
    const bool is_unnamed = layout.is_unknown(column);
    columns.push_back(
        {column,
         layout.uses(column) || layout.understands(column),
         {.may_be_price = is_unnamed ? !layout.price || names_quote(header)
                                     : column != layout.value && (is_worth || names_cost(header)),
          .may_be_value = is_unnamed || is_worth,
          .is_lot_size = layout.heading(column) == "lotsize",
          .is_named_value = column == layout.value || names_value(header)}});
  }
  return columns;
}

void note_figures(Entry& entry, const std::vector<Unread>& columns, const Figures& figures) {
  const ColumnMap& layout = *entry.layout;
  valuation::Stated& stated = entry.holding.stated;
  Columns filled;
  for (const auto& [column, is_understood, kind] : columns) {
    const std::string_view cell = entry.cell(column);
    const bool is_checked = column == layout.value || column == layout.price;
    if (is_checked ? (column == layout.price ? !has_digit(cell) : squeezed(cell).empty()) ||
                         figures.money(cell) || stated.value
                   : !is_money(cell))
      continue;
    const std::optional<valuation::Amount> amount = figures.money(cell);
    // A factor of 1 changes nothing, but under an unknown header it may be a flag.
    if (amount && (amount->sign() == 0 || (amount == entry.quantity && kind.may_be_value) ||
                   (amount->approximate() == 1 && !kind.may_be_value)))
      continue;
    valuation::UnreadFigure& figure = stated.unread.emplace_back(kind);
    figure.sizes = readings_of(cell, amount);
    figure.is_whole = !is_understood && cell.find_first_of(".,") == std::string_view::npos;
    figure.is_negative = amount && amount->sign() < 0 && entry.quantity->positive() && !layout.lists_trades;
    filled.push_back(column);
  }
  if (!filled.empty()) stated.unread_columns = layout.to_ignore(filled);
}

/// A remark in the header of the quantities may give their unit, such as a currency, or their side.
void question_quantity_header(const Lines& lines) {
  const ColumnMap& layout = *lines[0]->layout;
  const std::string_view header = layout.header.cell(layout.quantity);
  const std::size_t start = std::min(header.find_first_of("(["), header.size());
  if (layout.has_every_trade) return;
  // Under "Shares/Par ($)", the currency is that of bonds alone.
  if ((without_currency(header) == header || (mentions(header, {"shares"}) && mentions(header, {"par"}))) &&
      std::ranges::all_of(words_of(header.substr(start)), [](const std::string& word) {
        return is_one_of(word, {"quantity", "qty", "held", "net", "total", "number", "no", "of"}) ||
               (is_number("1 " + word) && !word.starts_with("contract"));
      }))
    return;
  const std::string question =
      fmt::format("{} may not count units that are held. If it does, give --quantity-column '{}'",
                  in_quotes(header), layout.spell({layout.quantity}, ""));
  const bool is_about_side = labels_shorts(header) || labels_unheld(header);
  for (Entry* entry : lines) {
    entry->holding.stated.question = question;
    if (is_about_side && entry->quantity->positive()) entry->doubt(question);
  }
}

/// A value with no sign says nothing of the side, and another column may have the same figure with its sign.
void doubt_mirrored(Entry& entry, const std::vector<Unread>& columns, const Figures& figures) {
  if (!entry.quantity->positive() || entry.shows_side || entry.layout->lists_trades) return;
  for (const Unread& unread : columns) {
    const std::string_view cell = entry.cell(unread.column);
    if (cell.find_first_of("-(−") == std::string_view::npos) continue;
    const std::optional<valuation::Amount> amount = figures.money(cell);
    if (!amount || amount->sign() >= 0) continue;
    const ColumnMap& layout = *entry.layout;
    const bool is_signed_worth =
        unread.column == layout.price
            ? !entry.holding.stated.is_contract
            : unread.is_understood && layout.meaning(unread.column) == Meaning::kMarket;
    if (!is_signed_worth && (-*amount != entry.quantity || unread.is_understood) && -*amount != entry.value)
      continue;
    entry.doubt(
        fmt::format("its quantity, price or value stands with a minus. Write its quantity so, or give "
                    "--ignore-columns '{}'",
                    entry.layout->to_ignore({unread.column})));
  }
}

/// A quantity of 0 or 1 may only stand in for a balance that is under an unknown header.
void doubt_nominal_cash(std::span<Entry> entries, const std::vector<Unread>& columns) {
  for (Entry& entry : entries) {
    if (!entry.is_counted() || entry.holding.kind != valuation::Holding::Kind::kCash || entry.value ||
        !entry.quantity || (entry.quantity->sign() != 0 && entry.quantity->approximate() != 1))
      continue;
    const auto column = std::ranges::find_if(columns, [&](const Unread& one) {
      return one.kind.may_be_value && one.column != entry.layout->price &&
             std::ranges::max(readings_of(entry.cell(one.column), {})) > 1;
    });
    if (column == columns.end()) continue;
    entry.doubt(
        fmt::format("its balance may be in another column. Mend the quantity, or give --ignore-columns '{}'",
                    entry.layout->to_ignore({column->column})));
  }
}

/// A list of companies gives the shares that each has issued.
void doubt_whole_companies(const Lines& lines, std::size_t column, const Figures& figures) {
  constexpr double kSmallestCompany = 1e7;  // A smaller figure is in millions or billions.
  const ColumnMap& layout = *lines[0]->layout;
  if (!mentions(layout.header.cell(column), {"cap", "marketcap", "capitalization", "capitalisation"})) return;
  for (Entry* entry : lines) {
    const std::optional<valuation::Amount> whole = figures.money(entry->cell(column));
    const std::optional<valuation::Amount> worth = worth_of(*entry, figures);
    if (!whole || !worth || whole->approximate() < kSmallestCompany ||
        std::abs(worth->approximate() - whole->approximate()) >= whole->approximate() / 100)
      continue;
    entry->doubt(
        fmt::format("these may be all of the company's shares. If they are held, give --ignore-columns '{}'",
                    layout.to_ignore({column})));
  }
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

/// Whether the quantity of a row that lacks one cell is neither cut short nor moved to the left.
bool leaves_last_cell_out(const Entry& entry, const csv::StoredRow* unended) {
  const ColumnMap& layout = *entry.layout;
  for (std::size_t column = 0; column < layout.quantity; ++column) {
    if (column != layout.key && column != layout.account && is_money(entry.cell(column))) return false;
  }
  return entry.row != unended;
}

/// A row with a cell too many or too few may have its quantity in another column, or cut short.
void question_widths(const Lines& lines, const csv::StoredRow* unended) {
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
    const bool lacks_cells = width < needed && (width + 1 < needed || !leaves_last_cell_out(*entry, unended));
    if (lacks_cells || (width > header && (may_be_split || (widths.contains(header) && is_money(next))))) {
      entry->holding.stated.question =
          fmt::format("{} cells under a header of {}. Is the row cut short, or does a number need quotes?",
                      width, header);
    }
  }
}

}  // namespace

void question_unread(std::span<Entry> entries, const Figures& figures, const csv::StoredRow* unended) {
  Lines lines;
  std::size_t width = 0;
  for (Entry& entry : entries) {
    if (!entry.is_counted()) continue;
    width = std::max(width, entry.row->cells.size());
    if (entry.holding.kind == valuation::Holding::Kind::kInstrument) lines.push_back(&entry);
  }
  if (!lines.empty()) check_gains(lines, figures);
  doubt_signs(entries, width);
  if (lines.empty()) return;
  const ColumnMap& layout = *lines[0]->layout;
  const std::vector<Unread> unread = unread_columns(layout, width);
  for (Entry* entry : lines) {
    doubt_mirrored(*entry, unread, figures);
    if (vouches_for_itself(*entry)) continue;
    note_figures(*entry, unread, figures);
    if (entry->value && entry->value->sign() == 0 && !entry->holding.stated.is_contract &&
        !layout.lists_trades) {
      entry->holding.stated.question =
          fmt::format("the file values it at nothing. If that is wrong, give --ignore-columns '{}'",
                      layout.to_ignore({*layout.value}));
    }
  }
  doubt_nominal_cash(entries, unread);
  question_words(entries, lines, width);
  if (layout.headings.empty()) return;
  note_naming(lines);
  for (std::size_t column = 0; column < width; ++column) {
    const bool is_rival = std::ranges::count(layout.rival_quantities, column) > 0;
    if (layout.uses(column) && !is_rival && column != layout.price) continue;
    question_deductions(entries, lines, column, figures);
    doubt_whole_companies(lines, column, figures);
  }
  question_quantity_header(lines);
  question_position_column(lines);
  question_widths(lines, unended);
}

}  // namespace kestrel::holdings_file
