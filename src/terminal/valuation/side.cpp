#include "terminal/valuation/side.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/record/text.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

enum class Side : std::uint8_t { kUnknown, kLong, kShort, kBuy, kSell };

Side side_of_word(std::string_view word) {
  if (is_one_of(word,
                {"buy", "bought", "bot", "purchase", "kauf", "achat", "compra", "acquisto", "koop", "köp"}))
    return Side::kBuy;
  if (is_sold_word(word) || is_one_of(word, {"sell", "sld", "sale", "sellshort", "shortsell", "verkauf",
                                             "vente", "venta", "venda", "vendita", "verkoop", "sälj"}))
    return Side::kSell;
  if (is_one_of(word, {"short", "written", "leerverkauf"})) return Side::kShort;
  return word == "long" ? Side::kLong : Side::kUnknown;
}

bool closes_position(std::string_view cell) { return mentions(cell, {"close", "cover"}); }

/// Every word must be understood: "BUY - MARKET" is a side, and "Buy cancel" is none. To close a long is to
/// sell, and "Close Buy" could be either.
Side side_of(std::string_view cell) {
  Side trade = Side::kUnknown;
  Side position = Side::kUnknown;
  bool opens = false;
  bool closes = false;
  for (const std::string& word : words_of(cell)) {
    if (is_one_of(word,
                  {"market", "limit", "stop", "order", "to", "stock", "position", "call", "put", "–", "—"}))
      continue;
    if (word == "open" || closes_position(word)) {
      (word == "open" ? opens : closes) = true;
      continue;
    }
    const Side next = side_of_word(word);
    Side& part = next >= Side::kBuy ? trade : position;
    if (next == Side::kUnknown || part != Side::kUnknown || (closes && next >= Side::kBuy))
      return Side::kUnknown;
    part = next;
  }
  if (opens && closes) return Side::kUnknown;
  if (position == Side::kUnknown) return trade;
  const Side implied = (position == Side::kLong) != closes ? Side::kBuy : Side::kSell;
  if (trade != Side::kUnknown) return trade == implied ? trade : Side::kUnknown;
  return closes || (opens && !mentions(cell, {"position"})) ? implied : position;
}

/// A column that is known to hold sides may abbreviate them.
Side side_in_column(std::string_view cell) {
  const std::string word = squeezed(cell);
  if (word == "s" || cell == "-1") return Side::kShort;
  if (word == "l" || cell == "1" || cell == "+1") return Side::kLong;
  return word == "b" ? Side::kBuy : side_of(cell);
}

/// Columns where Short and Sell are about tax or advice.
bool is_no_side(const ColumnMap& layout, std::size_t column) {
  const std::string_view heading = layout.heading(column);
  for (const std::string_view part : {"term", "period", "tax", "gain", "rating", "recommend", "analyst"}) {
    if (heading.find(part) != std::string_view::npos) return true;
  }
  return column == layout.key || column == layout.side || layout.counts(column);
}

/// Whether a cell outside the column of sides speaks of a sale or a short. Free text must start with it.
bool hints_short(const Entry& entry, std::size_t column) {
  const ColumnMap& layout = *entry.layout;
  const std::vector<std::string> words = words_of(entry.cell(column));
  if (words.empty()) return false;
  if (column == layout.name || layout.meaning(column) == Meaning::kRemark) {
    if (side_of_word(words.front()) == Side::kSell && !is_one_of(words.front(), {"sell", "sale"}))
      return true;
    if (column == layout.name) return false;
    if (words.size() > 1)
      return labels_shorts(entry.cell(column)) ||
             mentions(entry.cell(column), {"sold", "closed", "exited", "owed", "unvested", "vesting"}) ||
             squeezed(entry.cell(column)).find("nolonger") != std::string::npos;
  }
  if (entry.cell(column).find_first_of("-(") == 0 && !is_zero(words.back() + words.front()) &&
      (mentions(layout.header.cell(column),
                {"weight", "weighting", "gewichtung", "allocation", "exposure", "notional"}) ||
       is_one_of(layout.heading(column),
                 {"ofportfolio%", "ofaccount%", "ofnetassets%", "ofnav%", "percentofaccount"})) &&
      !mentions(layout.header.cell(column), {"active", "change", "relative", "delta"}))
    return true;
  if (is_one_of(layout.heading(column), {"short", "isshort", "shortquantity", "shortqty"}))
    return !is_one_of(words.front(), {"no", "n", "false"}) && !is_zero(entry.cell(column));
  return side_of(entry.cell(column)) == Side::kShort ||
         ((words.size() <= 2 || layout.meaning(column) == Meaning::kHolder) &&
          labels_shorts(entry.cell(column)) && !mentions(layout.heading(column), {"sector", "industry"})) ||
         (column == layout.possible_side && is_one_of(words.front(), {"s", "cr"})) ||
         (std::ranges::count(words, Side::kSell, side_of_word) > 0 &&
          !mentions(entry.cell(column), {"for", "wash"}));
}

/// The time or the price of a position's end.
bool names_disposal(std::string_view heading) {
  const auto has = [&](Choices parts) {
    return std::ranges::any_of(
        parts, [&](std::string_view part) { return heading.find(part) != std::string_view::npos; });
  };
  return (has({"date", "time", "datum"}) && !has({"price", "last", "prev"}) &&
          has({"sold", "sale", "sell", "clos", "exit", "dispos", "verkauf", "schließ", "vente",
               "clôture"})) ||
         is_one_of(heading, {"closed", "closedon", "closedat", "soldon", "exitprice", "saleprice",
                             "sellprice", "soldprice", "exit", "exitvalue"}) ||
         has({"proceeds"});
}

/// A status must say that the line is held. Other columns must not say that it is gone.
bool hints_no_longer_held(const Entry& entry, std::size_t column) {
  const std::string_view heading = entry.layout->heading(column);
  const std::string word = squeezed(entry.cell(column));
  if (is_one_of(heading, {"status", "orderstatus", "positionstatus"})) {
    return !is_one_of(word, {"open", "active", "held", "hold", "ok", "long", "vested", "settled", "filled",
                             "executed", "complete", "completed", "offen", "ausgeführt"});
  }
  return (names_disposal(heading) && !(entry.layout->lists_trades && heading.ends_with("proceeds")) &&
          column != entry.layout->price_date && has_digit(word) && !is_zero(word)) ||
         (is_one_of(heading, {"closed", "sold"}) && !is_one_of(word, {"no", "n", "false", "0"})) ||
         (column != entry.layout->name &&
          is_one_of(word, {"closed",         "expired", "cancelled", "canceled", "rejected", "unvested",
                           "watchlist",      "working", "unfilled",  "wishlist", "watch",    "watching",
                           "watchonly",      "tobuy",   "notheld",   "notowned", "former",   "exited",
                           "transferredout", "void",    "deleted"}));
}

/// A list of holdings may say what to do with each. Its weights, or a market value with no cost, show that it
/// is no list of trades.
bool may_be_advice(const Entry& entry) {
  const ColumnMap& layout = *entry.layout;
  const std::string_view header = layout.header.cell(layout.side);
  if (layout.heading(*layout.side) == "action" && layout.has(Meaning::kMarket)) return true;
  if (mentions(header, {"side", "direction", "richtung", "long", "type"}) ||
      (entry.value && entry.value->sign() < 0))
    return false;
  const auto is_aim = [](const std::string& cell) {
    return mentions(cell, {"target"}) && (cell.find('%') != std::string::npos ||
                                          mentions(cell, {"weight", "allocation", "value", "shares"}));
  };
  return mentions(header, {"signal", "advice", "suggested", "suggestion"}) ||
         std::ranges::any_of(layout.header.cells, is_aim) ||
         std::ranges::any_of(layout.header.cells, names_weight) ||
         (layout.value && layout.meaning(*layout.value) == Meaning::kMarket && !layout.cost);
}

Side read_side_column(Entry& entry) {
  const std::string_view cell = entry.row->cell(entry.layout->side);
  const Side side = side_in_column(cell);
  valuation::Amount& quantity = *entry.quantity;
  entry.closes = closes_position(cell);
  if (side == Side::kSell && quantity.positive() && may_be_advice(entry)) {
    entry.doubt(
        fmt::format("beside a holding's figures, this action may be advice. Head the column Side, or give "
                    "--ignore-columns '{}'",
                    entry.layout->to_ignore({*entry.layout->side})));
  } else if (side == Side::kShort || side == Side::kSell) {
    if (quantity.positive()) quantity = -quantity;
  } else if (side != Side::kUnknown) {
    if (quantity.sign() < 0) entry.doubt("long, but the quantity is negative");
  } else if ((is_one_of(cell, {"-", "–", "?"}) || !is_one_of(entry.cell(entry.layout->side), {"", "+"})) &&
             quantity.sign() != 0 && entry.holding.kind != valuation::Holding::Kind::kCash) {
    entry.doubt("the side " + in_quotes(cell) + " is neither long nor short");
  }
  return side;
}

void read_other_columns(Entry& entry) {
  const ColumnMap& layout = *entry.layout;
  valuation::Amount& quantity = *entry.quantity;
  for (std::size_t column = 0; column < entry.row->cells.size(); ++column) {
    const std::string_view cell = entry.cell(column);
    const std::string_view heading = layout.heading(column);
    if (cell.empty() ||
        (is_no_side(layout, column) && !(layout.counts(column) && heading.starts_with("short"))))
      continue;
    const auto doubt = [&](std::string_view reason) {
      entry.doubt(fmt::format("{}, or give --ignore-columns '{}'", reason, layout.to_ignore({column})));
    };
    if (is_one_of(heading, {"unit", "uom", "quantitytype"}) &&
        (mentions(cell, {"lot", "lots", "thousands"}) ||
         (is_common_currency(cell) && !entry.value &&
          entry.holding.kind == valuation::Holding::Kind::kInstrument))) {
      entry.doubt("the quantity is not in single units");
    } else if (quantity.sign() != 0 && hints_no_longer_held(entry, column)) {
      doubt("it may not be held. Delete the row");
    } else if (quantity.positive() && (column == layout.type || heading == "position") &&
               side_of(cell) == Side::kShort) {
      quantity = -quantity;
    } else if (quantity.sign() >= 0 && (quantity.positive() || is_number(cell)) &&
               hints_short(entry, column)) {
      doubt("it may be short or sold. Write its quantity with a minus, head the column Side");
    }
  }
}

/// A closing date is that of the market's prices if all rows have the same, and none says when it was opened.
Column date_of_prices(Rows rows, const ColumnMap& layout) {
  const auto found = std::ranges::find_if(layout.headings, [](const std::string& heading) {
    return is_one_of(heading, {"closingdate", "closedate"});
  });
  if (found == layout.headings.end() || !layout.price || layout.has(Meaning::kPurchase) ||
      std::ranges::any_of(layout.header.cells, [](auto& cell) {
        return mentions(cell, {"open", "opening"});
      }))
    return {};
  const auto column = static_cast<std::size_t>(found - layout.headings.begin());
  std::set<std::string_view> dates;
  for (const csv::StoredRow& row : rows) {
    if (has_digit(row.cell(layout.quantity)) && has_digit(row.cell(layout.price)))
      dates.insert(row.cell(column));
  }
  return dates.size() == 1 ? Column(column) : Column();
}

}  // namespace

void find_sides(Rows rows, ColumnMap& layout) {
  layout.price_date = date_of_prices(rows, layout);
  for (std::size_t column = 0; column < layout.meanings.size() && !layout.side; ++column) {
    const auto is_trade = [&](const csv::StoredRow& row) { return side_of(row.cell(column)) >= Side::kBuy; };
    if (mentions(layout.header.cell(column),
                 {"type", "transaction", "trade", "order", "operation", "activity", "event", "kind", "typ",
                  "art", "transaktion", "opération", "sens", "tipo", "sell", "verkauf"}) &&
        !is_no_side(layout, column) && std::ranges::any_of(rows, is_trade))
      layout.side = column;
  }
  const auto is_buy = [&](const csv::StoredRow& row) {
    return side_in_column(row.cell(layout.side)) == Side::kBuy;
  };
  layout.lists_trades = layout.side && !layout.has(Meaning::kMarket) && std::ranges::any_of(rows, is_buy);
}

void apply_side(Entry& entry, std::string_view section) {
  const Side side = read_side_column(entry);
  read_other_columns(entry);
  if (!entry.quantity->positive() || !entry.takes_alias) return;
  if (labels_shorts(section)) {
    entry.doubt("it stands among short positions, but the quantity is positive");
  } else if (entry.value && entry.value->sign() < 0 && !(side == Side::kBuy && entry.layout->lists_trades)) {
    entry.doubt("the value is negative, but the quantity is positive");
  }
}

}  // namespace kestrel::holdings_file
