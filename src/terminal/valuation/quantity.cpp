#include "terminal/valuation/quantity.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

bool share_a_word(std::string_view left, std::string_view right) {
  return std::ranges::any_of(
      words_of(left), [&](const std::string& word) { return word.size() > 3 && mentions(right, {word}); });
}

/// Whether the cell says that all of an order was filled, as 10.00, 10/10, 100%, Yes and a time do.
bool is_filled(const Entry& entry, std::string_view cell, const Figures& figures) {
  const auto is_all = [&](std::string_view text) {
    const std::optional<valuation::Amount> amount = figures.money(text);
    // A sale's fill may lack the minus, but a minus on the fill alone may be all that marks a sale.
    return amount && (amount == entry.quantity || (amount->positive() && -*amount == entry.quantity));
  };
  if (cell.ends_with('%')) return is_one_of(cell, {"100%", "100.0%", "100.00%"});
  if (is_number(cell)) {
    const bool is_date = cell.size() == 8 && cell.starts_with("20") && !moment_in(cell).empty();
    return is_date || cell == entry.cell(entry.layout->quantity) || is_all(cell);
  }
  if (has_digit(cell)) {
    const bool is_time = !moment_in(cell).empty() && std::ranges::count(cell, '/') != 1;
    return is_time || is_all(cell.substr(0, cell.find_first_of("/@ ")));
  }
  // As in any column, an unknown word beside a value changes nothing.
  return is_one_of(squeezed(cell), {"y", "yes", "true", "all", "full", "filled", "executed"}) ||
         (entry.holding.stated.implied_multiplier && !is_blank(cell) &&
          !mentions(cell, {"n", "no", "not", "false", "partial", "partially", "pending", "open"}));
}

}  // namespace

bool counts_fills(const ColumnMap& layout, std::size_t column) {
  // Without a side, what was traded may be the market's volume.
  const std::string_view header = layout.header.cell(column);
  const bool is_to_come = mentions(header, {"to", "left"}) && !mentions(header, {"date"});
  return layout.meaning(column) == Meaning::kCount &&
         (mentions(header, {"filled", "executed"}) || (mentions(header, {"fill", "exec"}) && !is_to_come) ||
          is_one_of(layout.heading(column), {"filledquantity", "executedquantity"}) ||
          (layout.side && is_one_of(layout.heading(column), {"tradedqty", "tradedquantity", "qtytraded"})));
}

std::vector<std::size_t> rival_quantities(const ColumnMap& layout, const std::vector<std::size_t>& named) {
  const std::string_view chosen = layout.header.cell(layout.quantity);
  const bool is_part = names_state(chosen);
  const bool is_whole = !is_part && mentions(chosen, {"total", "net", "gesamt"});
  const auto is_plain = [&](std::size_t column) {
    return std::ranges::count(named, column) > 0 && !names_state(layout.header.cell(column)) &&
           (layout.header.cell(column).find('(') == std::string_view::npos || named.size() == 1);
  };
  std::vector<std::size_t> rivals;
  for (std::size_t column = 0; column < layout.meanings.size(); ++column) {
    const std::string_view other = layout.header.cell(column);
    if (layout.counts(column) || column == layout.key || column == layout.multiplier) continue;
    const bool counts = layout.meaning(column) == Meaning::kCount ||
                        (layout.meaning(column) == Meaning::kUnknown &&
                         (is_part || (!is_plain(layout.quantity) && share_a_word(chosen, other))));
    // What is free to sell lies within a position. What is pledged or unsettled may lie outside it.
    const bool lies_within =
        (mentions(other, {"term"}) && !mentions(chosen, {"term"})) ||
        (is_plain(layout.quantity) && !mentions(other, {"not", "non", "nicht"}) &&
         (is_plain(column) ||
          mentions(other, {"available", "free", "sellable", "tradable", "settled", "verfügbar", "disponible",
                           "original", "previous", "target"})));
    if (counts && !lies_within && (!is_whole || counts_fills(layout, column))) rivals.push_back(column);
  }
  return rivals;
}

std::optional<valuation::Amount> quantity_of(const csv::StoredRow& row, const ColumnMap& layout,
                                             const Figures& figures) {
  std::optional<valuation::Amount> sum;
  if (is_number(row.cell(layout.quantity))) sum = figures.exact(row, layout.quantity, "quantity");
  if (!sum && !is_blank(row.cell(layout.quantity))) return {};
  for (const std::size_t column : layout.added_quantities) {
    if (is_blank(row.cell(column))) continue;
    sum = sum.value_or(valuation::Amount()) += figures.exact(row, column, "quantity");
  }
  return sum;
}

void doubt_rival_quantities(Entry& entry, const Figures& figures) {
  const ColumnMap& layout = *entry.layout;
  std::vector<std::size_t> filled = layout.rival_quantities;
  std::erase_if(filled, [&](std::size_t column) {
    if (counts_fills(layout, column) && !mentions(layout.header.cell(column), {"not", "non", "be"}))
      return entry.holding.kind == valuation::Holding::Kind::kCash ||
             is_filled(entry, entry.cell(column), figures);
    if (counts_fills(layout, column) && mentions(entry.cell(column), {"all", "y", "yes", "true"}))
      return false;
    // Nothing pledged changes nothing, but nothing left open does.
    if (mentions(layout.header.cell(column),
                 {"open", "remaining", "current", "closing", "ending", "balance"}))
      return !is_number(entry.cell(column)) || entry.cell(column) == entry.cell(layout.quantity);
    return !is_number(entry.cell(column)) ||
           entry.cell(column).find_first_of("123456789") == std::string_view::npos;
  });
  if (filled.empty()) return;
  // An order has a value before it is filled.
  if (std::ranges::any_of(filled, [&](std::size_t column) { return counts_fills(layout, column); })) {
    entry.doubt(
        fmt::format("it may be an order that is not filled. Write the quantity that is held, or give "
                    "--ignore-columns '{}'",
                    layout.to_ignore(filled)));
    return;
  }
  const bool vouched_for = std::abs(entry.holding.stated.implied_multiplier.value_or(0) - 1) < 0.001;
  if (vouched_for && !names_state(layout.header.cell(layout.quantity))) return;
  std::vector<std::size_t> all = layout.added_quantities;
  all.insert(all.begin(), layout.quantity);
  std::ranges::copy_if(layout.rival_quantities, std::back_inserter(all),
                       [&](std::size_t column) { return is_number(entry.cell(column)); });
  entry.doubt(
      fmt::format("there is a second quantity. Add it with --quantity-column '{}', or leave it out with "
                  "--ignore-columns '{}'",
                  layout.spell(all, "+"), layout.to_ignore(filled)));
}

}  // namespace kestrel::holdings_file
