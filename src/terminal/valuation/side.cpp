#include "terminal/valuation/side.h"

#include "base/record/text.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

bool says_short(std::string_view word) {
  return is_one_of(word, {"short", "sell", "sold", "sellshort", "shortsell", "shortsale", "written",
                          "verkauf", "leerverkauf", "shortstock", "shortposition", "shortcall", "shortput"});
}

/// Columns where Short and Sell are about tax or advice, or are names.
bool is_no_side(const ColumnMap& layout, std::size_t column) {
  const std::string_view heading = layout.heading(column);
  for (const std::string_view part : {"term", "period", "tax", "gain", "rating", "recommend", "analyst"}) {
    if (heading.find(part) != std::string_view::npos) return true;
  }
  return column == layout.key || column == layout.name || column == layout.side;
}

void read_side_column(Entry& entry) {
  const std::string_view cell = entry.row->cell(entry.layout->side);
  const std::string side = cell == "-" ? "-" : squeezed(entry.cell(entry.layout->side));
  valuation::Amount& quantity = *entry.quantity;
  if (says_short(side) || side == "s" || cell == "-1") {
    if (quantity.positive()) quantity = -quantity;
  } else if (is_one_of(side, {"long", "l", "buy", "b", "bought", "kauf", "1"})) {
    if (quantity.sign() < 0) entry.doubt("long, but the quantity is negative");
  } else if (!side.empty() && quantity.sign() != 0 && entry.holding.kind != valuation::Holding::Kind::kCash) {
    entry.doubt("the side " + in_quotes(cell) + " is neither long nor short");
  }
}

void read_other_columns(Entry& entry) {
  const ColumnMap& layout = *entry.layout;
  valuation::Amount& quantity = *entry.quantity;
  for (std::size_t column = 0; column < entry.row->cells.size(); ++column) {
    const std::string_view cell = entry.cell(column);
    const std::string_view heading = layout.heading(column);
    if (cell.empty() || column == layout.quantity) continue;
    const std::string word = has_digit(cell) ? "" : squeezed(cell);
    const bool flagged = is_one_of(heading, {"short", "isshort", "shortquantity", "shortqty"}) &&
                         cell.find_first_not_of("0.,") != std::string_view::npos &&
                         !is_one_of(word, {"no", "n", "false"});
    const bool hints_short =
        says_short(word) || (column == layout.possible_side && is_one_of(word, {"s", "cr"}));
    if ((hints_short || word == "closed") && is_no_side(layout, column)) continue;
    if (is_one_of(heading, {"unit", "uom", "quantitytype"}) &&
        is_one_of(word, {"lot", "lots", "thousands"})) {
      entry.doubt("the quantity is not in single units");
    } else if (is_one_of(word, {"closed", "expired", "cancelled", "canceled"}) && quantity.sign() != 0) {
      entry.doubt("it may no longer be held");
    } else if (quantity.positive() && hints_short && word.starts_with("short") &&
               (column == layout.type || heading == "position")) {
      quantity = -quantity;
    } else if ((quantity.positive() && hints_short) || (flagged && quantity.sign() >= 0)) {
      entry.doubt("it may be short: write its quantity with a minus, or head the column Side");
    }
  }
}

}  // namespace

void apply_side(Entry& entry, std::string_view section) {
  read_side_column(entry);
  read_other_columns(entry);
  if (!entry.quantity->positive() || !entry.takes_alias) return;
  if (mentions(section, {"short", "shorts"}) && !mentions(section, {"long", "term"})) {
    entry.doubt("it stands among short positions, but the quantity is positive");
  } else if (entry.value && entry.value->sign() < 0) {
    entry.doubt("the value is negative, but the quantity is positive");
  }
}

}  // namespace kestrel::holdings_file
